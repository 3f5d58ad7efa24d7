package main

import (
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
)

func init() {
	clusterCommand.AddCommand(
		&cobra.Command{Use: "settings", Short: "List the cluster settings", Args: cobra.NoArgs, RunE: withClient(listSettings)},
		&cobra.Command{
			Use: "set KEY=VALUE...", Short: "Change cluster settings; an empty value restores the default",
			Example: "  tessera cluster set repair.out_delay=30m purge.enabled=", Args: cobra.MinimumNArgs(1), RunE: withClient(updateSettings),
		},
	)
}

func listSettings(command *cobra.Command, sdk *client.Client, _ []string) error {
	list, err := sdk.ListSettings(command.Context())
	if err != nil {
		return err
	}
	return printSettings(list)
}

func updateSettings(command *cobra.Command, sdk *client.Client, assignments []string) error {
	values := make(map[string]string)
	for _, assignment := range assignments {
		key, value, hasValue := strings.Cut(assignment, "=")
		if !hasValue {
			return newUsageError("argument %q does not have the form KEY=VALUE", assignment)
		}
		values[key] = value
	}
	if err := settings.CheckTypedSizes(values); err != nil {
		return err
	}
	list, err := sdk.UpdateSettings(command.Context(), values)
	if err != nil {
		return err
	}
	return printSettings(slices.DeleteFunc(list, func(setting api.Setting) bool {
		_, isAssigned := values[setting.Key]
		return !isAssigned
	}))
}

func printSettings(list []api.Setting) error {
	return printReport(list, func(output io.Writer) {
		writeRow(output, "KEY", "VALUE", "DEFAULT", "DESCRIPTION")
		for _, setting := range list {
			writeRow(output, setting.Key, setting.Value, setting.Default, setting.Description)
		}
	})
}
