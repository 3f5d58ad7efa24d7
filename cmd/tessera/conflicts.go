package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/syncer"
)

type namespaceConflict struct {
	Namespace     api.NamespaceID `json:"namespace"`
	NamespaceName string          `json:"namespace_name"`
	api.Conflict
}

func init() {
	rootCommand.AddCommand(&cobra.Command{
		Use:     "conflicts [NAMESPACE | DIRECTORY]",
		Short:   "List unresolved conflicts, by default of all your namespaces",
		GroupID: groupSync,
		Args:    cobra.MaximumNArgs(1),
		RunE:    withClient(runConflicts),
	})
}

func runConflicts(command *cobra.Command, sdk *client.Client, arguments []string) error {
	namespaces, err := selectNamespaces(command.Context(), sdk, arguments)
	if err != nil {
		return err
	}
	conflicts := []namespaceConflict{}
	for _, namespace := range namespaces {
		listed, err := sdk.ListConflicts(command.Context(), namespace.ID)
		if err != nil {
			return err
		}
		for _, conflict := range listed {
			conflicts = append(conflicts, namespaceConflict{namespace.ID, namespace.Name, conflict})
		}
	}
	return printReport(map[string]any{"conflicts": conflicts}, func(output io.Writer) {
		if len(conflicts) == 0 {
			writeRow(output, "No conflicts.")
			return
		}
		writeRow(output, "CONFLICT", "BY", "TIME", "OTHER VERSION", "BY")
		for _, conflict := range conflicts {
			other, otherUser := conflict.Original.Path, conflict.Original.User
			if !hasTwoVersions(conflict.Conflict) {
				other = "(a deletion)"
			}
			writeRow(output, conflict.NamespaceName+":"+conflict.Copy.Path, conflict.Copy.User, conflict.Copy.Time, other, otherUser)
		}
	})
}

// hasTwoVersions is false for a conflict between a change and a deletion.
func hasTwoVersions(conflict api.Conflict) bool {
	original := conflict.Original
	return original.FileID != conflict.Copy.FileID && original.Op != api.ChangeDelete && original.Op != api.ChangePurge
}

func selectNamespaces(ctx context.Context, sdk *client.Client, arguments []string) ([]api.Namespace, error) {
	if len(arguments) == 0 {
		return sdk.ListNamespaces(ctx)
	}
	target, err := resolveLocalOrRemote(ctx, sdk, arguments[0])
	return []api.Namespace{target.namespace}, err
}

// resolveLocalOrRemote accepts an existing path within a synced directory, or else NAMESPACE[:PATH].
func resolveLocalOrRemote(ctx context.Context, sdk *client.Client, argument string) (remote, error) {
	if remotePath, err := convertLocalPath(argument); err == nil {
		argument = remotePath
	}
	return resolveRemote(ctx, sdk, argument)
}

func convertLocalPath(localPath string) (remotePath string, err error) {
	info, err := os.Lstat(localPath)
	if err != nil {
		return "", err
	}
	directory, name := localPath, ""
	if !info.IsDir() {
		directory, name = filepath.Split(localPath) // A symlink stands for itself, not its target.
	}
	if directory, err = syncer.ResolvePath(directory); err != nil {
		return "", err
	}
	root, err := syncer.FindRoot(directory)
	if err != nil {
		return "", err
	}
	binding, err := syncer.ReadBinding(root)
	return fmt.Sprintf("%s:%s", binding.Namespace, filepath.ToSlash(filepath.Join(directory, name)[len(root):])), err
}
