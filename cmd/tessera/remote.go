package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

// remote is a resolved NAMESPACE:PATH argument.
type remote struct {
	sdk       *client.Client
	namespace api.Namespace
	// path is empty for the root.
	path string
	// isDirectorySyntax is true for the root and for a path written with a trailing slash.
	isDirectorySyntax bool
}

// resolveRemote parses NAMESPACE[:PATH], where NAMESPACE is an ID or a name.
func resolveRemote(ctx context.Context, sdk *client.Client, argument string) (remote, error) {
	name, path, _ := strings.Cut(argument, ":")
	target := remote{sdk: sdk, path: strings.Trim(path, "/"), isDirectorySyntax: path == "" || strings.HasSuffix(path, "/")}
	if name == "" {
		return target, newUsageError("remote path %q does not have the form NAMESPACE:PATH", argument)
	}
	var err error
	if target.path != "" {
		err = api.ValidatePath(target.path)
	}
	if err == nil {
		target.namespace, err = sdk.ResolveNamespace(ctx, name)
	}
	return target, err
}

// stat returns the entry at r as of seq, or as of now if seq is 0.
func (r remote) stat(ctx context.Context, seq api.Seq) (api.FileInfo, error) {
	return r.sdk.Stat(ctx, r.namespace.ID, client.Query{Path: r.path, Seq: seq})
}

// withRemote adapts run to cobra's RunE, resolving the argument at argumentIndex.
func withRemote(argumentIndex int, run func(command *cobra.Command, target remote, arguments []string) error) func(*cobra.Command, []string) error {
	return withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
		target, err := resolveRemote(command.Context(), sdk, arguments[argumentIndex])
		if err != nil {
			return err
		}
		return run(command, target, arguments)
	})
}
