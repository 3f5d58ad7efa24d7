package main

import (
	"cmp"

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
	}
	withGuardedRemote(command, func(command *cobra.Command, source remote, arguments []string) error {
		ctx, seq := command.Context(), cmp.Or(api.Seq(revision), source.namespace.Seq)
		file, err := source.stat(ctx, seq)
		if revision != 0 {
			file, err = source.sdk.StatRevision(ctx, source.getLocation(seq))
		}
		if err != nil {
			return err
		}
		past := client.Location{Namespace: source.namespace.ID, Path: file.Path, Seq: seq}
		if api.FoldName(file.Path) != api.FoldName(source.path) {
			file.Path = source.path // A destination directory receives the name in SOURCE.
		}
		destination, err := resolveRemote(ctx, source.sdk, arguments[1])
		if err == nil {
			destination, err = completeDestination(ctx, source, file, destination)
		}
		if err != nil {
			return err
		}
		result, err := source.sdk.Copy(showTreeProgress(ctx, "copying"), past, destination.getLocation(api.Seq(baseRevision)))
		if err != nil {
			return err
		}
		return printResult(result, "Copied %s to %s in revision %d.", source.path, destination.path, result.Revision)
	})
	command.Flags().Uint64Var(&revision, "revision", 0, "copy SOURCE as of this `seq` (default: current)")
	command.Flags().Uint64Var(&baseRevision, "base", 0, "`revision` of an existing DESTINATION file to replace")
	rootCommand.AddCommand(command)
}
