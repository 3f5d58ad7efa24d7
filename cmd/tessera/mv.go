package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
)

func init() {
	rootCommand.AddCommand(&cobra.Command{
		Use:   "mv SOURCE DESTINATION",
		Short: "Move or rename a file or directory",
		Long: `Move SOURCE to DESTINATION, which is never overwritten.

Within a namespace the move is atomic and keeps the history. Between namespaces
the copy is committed first, and the history stays in the source.`,
		GroupID: groupFiles,
		Args:    cobra.ExactArgs(2),
		RunE:    withRemote(0, runMove),
	})
}

func runMove(command *cobra.Command, source remote, arguments []string) error {
	if source.path == "" {
		return newUsageError("SOURCE %q is a whole namespace, which can only be copied", arguments[0])
	}
	ctx := command.Context()
	file, err := source.stat(ctx, source.namespace.Seq)
	if err != nil {
		return err
	}
	destination, err := resolveDestination(ctx, source, file, arguments[1])
	if err != nil {
		return err
	}
	operation := api.Operation{Op: api.OpMove, FileID: file.FileID, BaseRevision: file.Revision, Destination: destination.path}
	isBetweenNamespaces := destination.namespace.ID != source.namespace.ID
	if isBetweenNamespaces {
		if _, err := copyTree(ctx, source, source.namespace.Seq, destination, 0); err != nil {
			return fmt.Errorf("copy to the destination namespace: %w", err)
		}
		operation = api.NewDeleteOperation(file, source.namespace.Seq)
	}
	result, err := source.sdk.Apply(ctx, source.namespace.ID, operation)
	if err != nil && isBetweenNamespaces {
		return fmt.Errorf("%s was copied to %s:%s, but its deletion failed: %w", source.path, destination.namespace.Name, destination.path, err)
	} else if err != nil {
		return err
	}
	return printResult(result.Files[0], "Moved %s to %s in revision %d.", source.path, destination.path, result.Seq)
}
