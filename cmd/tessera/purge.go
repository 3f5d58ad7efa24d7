package main

import "github.com/spf13/cobra"

func init() {
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "purge REMOTE --yes",
		Short: "Irreversibly erase every revision of a file",
		Long: `Erase every revision of a file, leaving a tombstone at each seq. The next garbage
collection frees its blocks. It requires an administrator and the setting purge.enabled.`,
		GroupID: groupOperation,
		Args:    cobra.ExactArgs(1),
		RunE: withRemote(0, func(command *cobra.Command, target remote, _ []string) error {
			if !isConfirmed {
				return newUsageError("purging %q cannot be undone; pass --yes to confirm", target.path)
			}
			result, err := target.sdk.Purge(command.Context(), target.namespace.ID, target.path)
			if err != nil {
				return err
			}
			return printResult(result, "Purged %s at seq %d.", target.path, result.Revision)
		}),
	}
	command.Flags().BoolVar(&isConfirmed, "yes", false, "confirm the purge")
	rootCommand.AddCommand(command)
}
