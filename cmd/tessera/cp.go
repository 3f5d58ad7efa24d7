package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func init() {
	var revision, baseRevision uint64
	command := &cobra.Command{
		Use:     "cp SOURCE DESTINATION",
		Short:   "Copy a file or directory; within a namespace no data is transferred",
		GroupID: groupFiles,
		Args:    cobra.ExactArgs(2),
		RunE: withRemote(0, func(command *cobra.Command, source remote, arguments []string) error {
			seq := cmp.Or(api.Seq(revision), source.namespace.Seq)
			file, err := source.stat(command.Context(), seq)
			if err != nil {
				return err
			}
			destination, err := resolveDestination(command.Context(), source, file, arguments[1])
			if err != nil {
				return err
			}
			result, err := copyTree(command.Context(), source, seq, destination, api.Seq(baseRevision))
			if err != nil {
				return err
			}
			return printResult(result, "Copied %s to %s in revision %d.", source.path, destination.path, result.Revision)
		}),
	}
	command.Flags().Uint64Var(&revision, "revision", 0, "copy SOURCE as of this `seq` (default: current)")
	command.Flags().Uint64Var(&baseRevision, "base", 0, "`revision` of an existing DESTINATION file to replace")
	rootCommand.AddCommand(command)
}

func copyTree(ctx context.Context, source remote, seq api.Seq, destination remote, baseRevision api.Seq) (client.TreeResult, error) {
	return source.sdk.Copy(ctx,
		client.Location{Namespace: source.namespace.ID, Path: source.path, Seq: seq},
		client.Location{Namespace: destination.namespace.ID, Path: destination.path, Seq: baseRevision})
}
