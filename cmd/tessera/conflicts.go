package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/drive"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

const parallelListingCount = 32

type namespaceConflict struct {
	Namespace     api.NamespaceID `json:"namespace"`
	NamespaceName string          `json:"namespace_name"`
	api.Conflict
}

func init() {
	rootCommand.AddCommand(&cobra.Command{
		Use:     "conflicts [NAMESPACE | DIRECTORY]",
		Short:   "List unresolved conflicts and superseded revisions, by default of all your namespaces",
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
	listings := make([][]api.Conflict, len(namespaces))
	requests, ctx := errgroup.WithContext(command.Context())
	requests.SetLimit(parallelListingCount)
	for index, namespace := range namespaces {
		requests.Go(func() (err error) {
			listings[index], err = sdk.ListConflictsAndMarks(ctx, namespace.ID)
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return err
	}
	conflicts := []namespaceConflict{}
	for index, namespace := range namespaces {
		for _, conflict := range listings[index] {
			conflicts = append(conflicts, namespaceConflict{namespace.ID, namespace.Name, conflict})
		}
	}
	return printReport(map[string]any{"conflicts": conflicts}, func(output io.Writer) { writeConflicts(output, conflicts) })
}

func writeConflicts(output io.Writer, conflicts []namespaceConflict) {
	var copies, marks []namespaceConflict
	for _, conflict := range conflicts {
		if isMark(conflict.Conflict) {
			marks = append(marks, conflict)
		} else {
			copies = append(copies, conflict)
		}
	}
	if len(conflicts) == 0 {
		writeRow(output, "No conflicts.")
	} else if len(copies) > 0 {
		writeRow(output, "CONFLICT", "BY", "TIME", "OTHER VERSION", "BY")
	}
	for _, conflict := range copies {
		other, otherUser := conflict.Original.Path, conflict.Original.User
		if !hasTwoVersions(conflict.Conflict) {
			other = "(a deletion)"
		}
		writeRow(output, conflict.NamespaceName+":"+conflict.Copy.Path, conflict.Copy.User, conflict.Copy.Time, other, otherUser)
	}
	if len(marks) > 0 {
		writeMarks(output, marks)
	}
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
	if location, isOnDrive := drive.FindLocation(arguments[0]); isOnDrive && location.Path == "" {
		return sdk.ListNamespaces(ctx)
	}
	target, err := resolveLocalOrRemote(ctx, sdk, arguments[0])
	return []api.Namespace{target.namespace}, err
}

// resolveLocalOrRemote accepts an existing path within a synced directory, or else NAMESPACE[:PATH].
func resolveLocalOrRemote(ctx context.Context, sdk *client.Client, argument string) (remote, error) {
	if binding, relativePath, err := convertLocalPath(argument); err == nil {
		rootPath, err := binding.FindRemoteRoot(ctx, sdk)
		if err != nil {
			return remote{}, err
		}
		argument = fmt.Sprintf("%s:%s%s", binding.Namespace, rootPath, relativePath)
	} else if errors.Is(err, syncer.ErrCopiedBinding) {
		return remote{}, err
	}
	return resolveRemote(ctx, sdk, argument)
}

// convertLocalPath returns a relativePath that is empty or starts with a slash.
func convertLocalPath(localPath string) (binding syncer.Binding, relativePath string, err error) {
	info, err := os.Lstat(localPath)
	if err != nil {
		return binding, "", err
	}
	directory, name := localPath, ""
	if !info.IsDir() {
		directory, name = filepath.Split(localPath) // A symlink stands for itself, not its target.
	}
	if directory, err = syncer.ResolvePath(directory); err != nil {
		return binding, "", err
	}
	if location, isOnDrive := drive.FindLocation(directory); isOnDrive && location.Path != "" {
		report, err := location.SendRequest(ipc.GetStatus)
		return syncer.Binding{Namespace: report.Namespace}, filepath.Join(directory, name)[len(report.Directory):], err
	}
	root, err := syncer.FindRoot(directory)
	if err != nil {
		return binding, "", err
	}
	binding, err = syncer.ReadOwnBinding(root)
	return binding, filepath.ToSlash(filepath.Join(directory, name)[len(root):]), err
}
