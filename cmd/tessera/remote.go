package main

import (
	"cmp"
	"context"
	"fmt"
	"path"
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
	name, _, _ := strings.Cut(argument, ":")
	if name == "" {
		return remote{}, newUsageError("remote path %q does not have the form NAMESPACE:PATH", argument)
	}
	namespace, remotePath, err := splitRemote(ctx, sdk, argument)
	if api.GetCode(err) == api.CodeNamespaceNotFound && name == argument && strings.ContainsAny(name, "./") {
		err = fmt.Errorf("%w; a remote path has the form NAMESPACE:PATH", err)
	}
	if err != nil {
		return remote{}, err
	}
	return newRemote(sdk, namespace, remotePath)
}

func newRemote(sdk *client.Client, namespace api.Namespace, remotePath string) (target remote, err error) {
	target = remote{sdk: sdk, namespace: namespace, path: strings.Trim(remotePath, "/"), isDirectorySyntax: remotePath == "" || strings.HasSuffix(remotePath, "/")}
	if target.path != "" {
		err = api.ValidatePath(target.path)
	}
	return target, err
}

type remoteResolver func(ctx context.Context, sdk *client.Client, argument string) (remote, error)

// resolveAdministered is resolve that, for an administrator, also finds a namespace of other users.
func resolveAdministered(ctx context.Context, sdk *client.Client, argument string, resolve remoteResolver) (remote, error) {
	target, err := resolve(ctx, sdk, argument)
	if api.GetCode(err) != api.CodeNamespaceNotFound {
		return target, err
	}
	if target, anyError := resolveAmongAllNamespaces(ctx, sdk, argument); api.GetCode(anyError) != api.CodeNamespaceNotFound {
		return target, anyError
	}
	return target, err
}

// resolveAmongAllNamespaces is resolveRemote that, for an administrator, matches argument against every namespace
// of the cluster. A membership gives no namespace precedence, so several matches are an error.
func resolveAmongAllNamespaces(ctx context.Context, sdk *client.Client, argument string) (remote, error) {
	identity, err := sdk.GetIdentity(ctx)
	if err != nil {
		return remote{}, err
	}
	name, remotePath, _ := strings.Cut(argument, ":")
	if !identity.IsAdministrator || identity.ClusterVersion < api.AdministrationClusterVersion || name == "" || len(name) > api.MaxNameBytes {
		return resolveRemote(ctx, sdk, argument)
	}
	if _, parseError := api.ParseNamespaceID(name); parseError == nil {
		namespace, err := sdk.ResolveAnyNamespace(ctx, name)
		if err != nil {
			return remote{}, err
		}
		return newRemote(sdk, namespace, remotePath)
	}
	var matches []api.NamespaceSummary
	for candidate, err := range sdk.ListAllNamespaces(ctx, client.NamespaceQuery{Text: name}) {
		if err != nil {
			return remote{}, err
		}
		if strings.HasPrefix(argument+":", candidate.Name+":") {
			matches = append(matches, candidate)
		}
	}
	switch len(matches) {
	case 0:
		return remote{}, api.NewProblem(api.CodeNamespaceNotFound, "no namespace has the ID or name %q", name)
	case 1:
		namespace := api.Namespace{ID: matches[0].ID, Name: matches[0].Name, Seq: matches[0].Seq, IsArchived: matches[0].IsArchived}
		return newRemote(sdk, namespace, strings.TrimPrefix(argument[len(namespace.Name):], ":"))
	}
	return remote{}, api.NewProblem(api.CodeInvalidRequest, "%q is ambiguous, because it matches %d namespaces; use an ID, such as %s for %q or %s for %q",
		argument, len(matches), matches[0].ID, matches[0].Name, matches[1].ID, matches[1].Name)
}

// resolveWholeNamespace is resolveAdministered for an argument without a path.
func resolveWholeNamespace(ctx context.Context, sdk *client.Client, commandName, argument string) (remote, error) {
	target, err := resolveAdministered(ctx, sdk, argument, resolveRemote)
	if err == nil && target.path != "" {
		err = newUsageError("%s applies to a whole namespace, but %q has a path", commandName, argument)
	}
	return target, err
}

// splitRemote returns the namespace with which argument starts. Names and paths may contain colons, so
// several names can match. That is an error.
func splitRemote(ctx context.Context, sdk *client.Client, argument string) (namespace api.Namespace, remotePath string, err error) {
	name, remotePath, hasColon := strings.Cut(argument, ":")
	if _, parseError := api.ParseNamespaceID(name); parseError != nil && hasColon {
		list, err := sdk.ListAvailableNamespaces(ctx)
		if err != nil {
			return namespace, "", err
		}
		var match api.Namespace
		for _, candidate := range list.Namespaces {
			if !strings.HasPrefix(argument+":", candidate.Name+":") {
				continue
			}
			if match.Name != "" && match.Name != candidate.Name {
				return namespace, "", fmt.Errorf("%q is ambiguous; use the ID %s for namespace %q, or %s for %q", argument, match.ID, match.Name, candidate.ID, candidate.Name)
			}
			match, name, remotePath = candidate, candidate.Name, strings.TrimPrefix(argument[len(candidate.Name):], ":")
		}
		if namespace, err = list.SelectByName(name); err == nil {
			return namespace, remotePath, nil
		}
	}
	namespace, err = sdk.ResolveNamespace(ctx, name)
	return namespace, remotePath, err
}

// stat returns the entry at r as of seq, or as of now if seq is 0.
func (r remote) stat(ctx context.Context, seq api.Seq) (api.FileInfo, error) {
	return r.sdk.Stat(ctx, r.namespace.ID, client.Query{Path: r.path, Seq: seq})
}

// getLocation returns r as of seq.
func (r remote) getLocation(seq api.Seq) client.Location {
	return client.Location{Namespace: r.namespace.ID, Path: r.path, Seq: seq}
}

const wholeNamespaceFlag = "whole-namespace"

// withGuardedRemote is withRemote for the first argument of a command that publishes or changes a whole tree.
// It adds wholeNamespaceFlag to command, because an unset shell variable also gives an empty path.
func withGuardedRemote(command *cobra.Command, run func(command *cobra.Command, target remote, arguments []string) error) *cobra.Command {
	isWholeNamespace := command.Flags().Bool(wholeNamespaceFlag, false, "accept an empty path, which stands for the whole namespace")
	command.RunE = withRemote(0, func(command *cobra.Command, target remote, arguments []string) error {
		if target.path == "" && !*isWholeNamespace {
			return newUsageError("%q has no path; pass --%s to apply %q to the whole namespace", arguments[0], wholeNamespaceFlag, command.CommandPath())
		}
		if target.path != "" && *isWholeNamespace {
			return newUsageError("%q has a path, but --%s is set", arguments[0], wholeNamespaceFlag)
		}
		return run(command, target, arguments)
	})
	return command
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

// withLocalOrRemote is withRemote for a first argument that may also be a path in a synced directory.
// Commands such as rm and restore do not use it, because a local name could hide a namespace.
func withLocalOrRemote(run func(command *cobra.Command, target remote) error) func(*cobra.Command, []string) error {
	return withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
		target, err := resolveLocalOrRemote(command.Context(), sdk, arguments[0])
		if err != nil {
			return err
		}
		return run(command, target)
	})
}

// withNamespace passes the first argument to resolveWholeNamespace.
func withNamespace(run func(command *cobra.Command, target remote, arguments []string) error) func(*cobra.Command, []string) error {
	return withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
		target, err := resolveWholeNamespace(command.Context(), sdk, command.Name(), arguments[0])
		if err != nil {
			return err
		}
		return run(command, target, arguments)
	})
}

// completeDestination completes the destination of a move or copy. As in mv(1),
// a directory other than source receives an entry with the name of source.
func completeDestination(ctx context.Context, source remote, file api.FileInfo, destination remote) (remote, error) {
	directory, err := destination.findDirectory(ctx)
	if directory != nil && (destination.namespace.ID != source.namespace.ID || directory.FileID != file.FileID) {
		destination.path = path.Join(destination.path, path.Base(cmp.Or(file.Path, source.namespace.Name)))
	}
	return destination, err
}

// findDirectory returns nil unless r is a directory or is written as one. In the latter case it
// need not exist, and the result has no file ID.
func (r remote) findDirectory(ctx context.Context) (*api.FileInfo, error) {
	if r.isDirectorySyntax {
		return &api.FileInfo{}, nil
	}
	switch existing, err := r.stat(ctx, 0); {
	case err == nil && existing.Kind == api.KindDirectory:
		return &existing, nil
	case api.GetCode(err) == api.CodeNotFound || api.GetCode(err) == api.CodePurged:
		return nil, nil
	default:
		return nil, err
	}
}
