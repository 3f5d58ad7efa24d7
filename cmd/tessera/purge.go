package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
)

func init() {
	var isConfirmed bool
	var fileID uint64
	command := &cobra.Command{
		Use:   "purge (REMOTE | NAMESPACE: --file-id ID) --yes",
		Short: "Irreversibly erase every revision of a file",
		Long: `Erase every revision of a file, leaving a tombstone at each seq. Garbage collection erases
its blocks after gc.grace_period and gc.trash_period, by default within five days.
It requires an administrator and the setting purge.enabled.

If several files have had the path, the command lists their IDs and erases nothing.
"tessera log NAMESPACE: --file-id ID" shows the history of each.`,
		GroupID: groupOperation,
		Args:    cobra.ExactArgs(1),
		RunE: withRemote(0, func(command *cobra.Command, target remote, arguments []string) error {
			if (target.path == "") == (fileID == 0) {
				return newUsageError("REMOTE is %q and --file-id is %d; expected either a path or a file ID", arguments[0], fileID)
			}
			if !isConfirmed {
				return newUsageError("a purge cannot be undone; pass --yes to confirm")
			}
			if fileID == 0 {
				return purgePath(command.Context(), target)
			}
			result, err := target.sdk.PurgeByID(command.Context(), target.namespace.ID, api.FileID(fileID))
			if err != nil {
				return err
			}
			return printResult(result, "Purged file ID %d at seq %d.", fileID, result.Revision)
		}),
	}
	command.Flags().BoolVar(&isConfirmed, "yes", false, "confirm the purge")
	command.Flags().Uint64Var(&fileID, "file-id", 0, "purge the file with this `ID`, even if it is deleted")
	rootCommand.AddCommand(command)
}

func purgePath(ctx context.Context, target remote) error {
	result, err := target.sdk.Purge(ctx, target.namespace.ID, target.path)
	if api.GetCode(err) == api.CodeInvalidState {
		return fmt.Errorf("%w\nTo select a file by its ID, run: tessera purge %s: --file-id ID --yes", err, target.namespace.ID)
	}
	if err != nil {
		return err
	}
	return printResult(result, "Purged %s at seq %d.", target.path, result.Revision)
}
