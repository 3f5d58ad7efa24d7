package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
)

func init() {
	var baseRevision uint64
	var isRecursive bool
	command := &cobra.Command{
		Use:     "rm REMOTE",
		Short:   "Delete a file or directory, keeping its history",
		GroupID: groupFiles,
		Args:    cobra.ExactArgs(1),
		RunE: withRemote(0, func(command *cobra.Command, target remote, _ []string) error {
			file, err := target.stat(command.Context(), target.namespace.Seq)
			if err != nil {
				return err
			}
			if file.Kind == api.KindDirectory && !isRecursive {
				return fmt.Errorf("%q is a directory; pass --recursive to delete it", target.path)
			}
			operation := api.NewDeleteOperation(file, target.namespace.Seq)
			if command.Flags().Changed("base") {
				// The base refers to the path, which may have held another file of the same commit.
				operation = api.Operation{Op: api.OpDelete, Path: target.path, BaseRevision: api.Seq(baseRevision)}
			}
			result, err := target.sdk.Apply(command.Context(), target.namespace.ID, operation)
			if err != nil {
				return err
			}
			return printResult(result.Files[0], "Deleted %s in revision %d.", target.path, result.Seq)
		}),
	}
	command.Flags().Uint64Var(&baseRevision, "base", 0, "delete only if this is still the current `revision`")
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "delete a directory and everything beneath it")
	rootCommand.AddCommand(command)
}
