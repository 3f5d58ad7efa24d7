package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/client"
)

func init() {
	lockCommand := &cobra.Command{
		Use:     "lock REMOTE | SYNCED_PATH",
		Short:   "Prevent other users from changing a file",
		GroupID: groupFiles,
		Args:    cobra.ExactArgs(1),
		RunE: withLocalOrRemote(func(command *cobra.Command, target remote) error {
			lock, err := target.sdk.Lock(command.Context(), target.namespace.ID, target.path)
			if err != nil {
				return err
			}
			return printResult(lock, "Locked %s for %s.", lock.Path, lock.User)
		}),
	}
	var isForced bool
	unlockCommand := &cobra.Command{
		Use:     "unlock REMOTE | SYNCED_PATH",
		Short:   "Release a lock",
		GroupID: groupFiles,
		Args:    cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
			target, err := resolveAdministered(command.Context(), sdk, arguments[0], resolveLocalOrRemote)
			if err != nil {
				return err
			}
			if err := target.sdk.Unlock(command.Context(), target.namespace.ID, target.path, isForced); err != nil {
				return err
			}
			return printResult(map[string]string{"path": target.path}, "Unlocked %s.", target.path)
		}),
	}
	unlockCommand.Flags().BoolVar(&isForced, "force", false, "as an owner or administrator, break another user's lock; this is recorded")
	rootCommand.AddCommand(lockCommand, unlockCommand, &cobra.Command{
		Use:     "locks NAMESPACE",
		Short:   "List locked files and their holders",
		GroupID: groupFiles,
		Args:    cobra.ExactArgs(1),
		RunE:    withNamespace(printLocks),
	})
}

func printLocks(command *cobra.Command, target remote, _ []string) error {
	locks, err := target.sdk.ListLocks(command.Context(), target.namespace.ID)
	if err != nil {
		return err
	}
	return printReport(locks, func(output io.Writer) {
		writeRow(output, "HOLDER", "SINCE", "PATH")
		for _, lock := range locks {
			writeRow(output, lock.User, lock.Time, lock.Path)
		}
	})
}
