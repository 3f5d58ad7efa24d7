package main

import "github.com/spf13/cobra"

func init() {
	rootCommand.AddCommand(&cobra.Command{
		Use:   "mv SOURCE DESTINATION",
		Short: "Move or rename a file or directory",
		Long: `Move SOURCE to DESTINATION, which is never overwritten.

Within a namespace the move is atomic and keeps the history. Between namespaces
the copy is committed first, and the history stays in the source. Repeat an
interrupted command to resume it.`,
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
	destination, err := resolveRemote(ctx, source.sdk, arguments[1])
	if err != nil {
		return err
	}
	current := source.getLocation(source.namespace.Seq)
	isUnfinished, err := source.sdk.IsMoveUnfinished(ctx, current, destination.getLocation(0))
	if err == nil && !isUnfinished {
		destination, err = completeDestination(ctx, source, file, destination)
	}
	if err != nil {
		return err
	}
	result, err := source.sdk.Move(showTreeProgress(ctx, "moving"), current, destination.getLocation(0))
	if err != nil {
		return err
	}
	return printResult(result, "Moved %s to %s in revision %d.", source.path, destination.path, result.Revision)
}
