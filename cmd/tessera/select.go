package main

import (
	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

func init() {
	var flags selectionFlags
	command := &cobra.Command{
		Use:     "select DIRECTORY",
		Short:   "Change what this device syncs in a directory, without a restart",
		Long:    "Change what this device syncs in DIRECTORY. Files that are no longer synced stay on the disk and on the server.",
		GroupID: groupSync,
		Args:    cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
			root, err := syncer.FindRoot(arguments[0])
			if err != nil {
				return err
			}
			directory, err := syncer.ResolvePath(arguments[0])
			if err != nil {
				return err
			}
			binding, err := syncer.ReadOwnBinding(root)
			if err != nil {
				return err
			}
			selection, err := flags.updateSelection(command.Context(), sdk, root, directory, binding)
			if err == nil {
				err = syncer.ChangeSelection(root, selection)
			}
			if err != nil {
				return err
			}
			report, err := syncer.GetStatus(command.Context(), root)
			if err != nil {
				return err
			}
			return printSyncStatus(report)
		}),
	}
	flags.registerFlags(command)
	command.MarkFlagsOneRequired("exclude", "include", "only", "all")
	rootCommand.AddCommand(command)
}
