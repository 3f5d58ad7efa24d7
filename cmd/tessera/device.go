package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func init() {
	var user string
	// withUser resolves --user, which defaults to the caller.
	withUser := func(run func(ctx context.Context, sdk *client.Client, user string, arguments []string) error) func(*cobra.Command, []string) error {
		return withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
			if user == "" {
				identity, err := sdk.GetIdentity(command.Context())
				if err != nil {
					return err
				}
				user = identity.User
			}
			return run(command.Context(), sdk, user, arguments)
		})
	}
	var isBackup bool
	var namespace *string
	createCommand := &cobra.Command{
		Use: "create NAME", Short: "Create a device and print its token once", Args: cobra.ExactArgs(1),
		RunE: withUser(func(ctx context.Context, sdk *client.Client, user string, arguments []string) error {
			return createDevice(ctx, sdk, user, arguments[0], isBackup, namespace)
		}),
	}
	createCommand.Flags().BoolVar(&isBackup, "backup", false, "make a read-only token for \"tessera backup run\" (administrators only)")
	createCommand.Flags().Func("namespace", "make a token that can only read and edit the files of this `namespace`", func(text string) error {
		namespace = &text
		return nil
	})
	createCommand.MarkFlagsMutuallyExclusive("backup", "namespace")
	command := newParentCommand("device", "Issue, list and revoke device tokens", groupSharing,
		createCommand,
		&cobra.Command{Use: "list", Short: "List devices", Args: cobra.NoArgs, RunE: withUser(printDevices)},
		&cobra.Command{Use: "revoke ID", Short: "End a device's access within 5 seconds, with the links and devices that it created", Args: cobra.ExactArgs(1), RunE: withUser(revokeDevice)},
	)
	command.PersistentFlags().StringVar(&user, "user", "", "manage the devices of this `user` instead of your own (administrators only)")
	rootCommand.AddCommand(command)
}

func createDevice(ctx context.Context, sdk *client.Client, user, name string, isBackup bool, namespace *string) error {
	create := sdk.CreateDevice
	if isBackup {
		create = sdk.CreateBackupDevice
	} else if namespace != nil {
		id, err := findNamespaceID(ctx, sdk, *namespace)
		if err != nil {
			return err
		}
		create = func(ctx context.Context, user, name string) (api.Device, error) {
			return sdk.CreateLimitedDevice(ctx, user, name, id)
		}
	}
	device, err := create(ctx, user, name)
	if err != nil {
		return err
	}
	return printResult(device, "Created device %s of %s. Its token is not shown again: %s", device.ID, user, device.Token)
}

// findNamespaceID takes an ID as it is, because an administrator need not be a member.
func findNamespaceID(ctx context.Context, sdk *client.Client, nameOrID string) (api.NamespaceID, error) {
	if id, err := api.ParseNamespaceID(nameOrID); err == nil {
		return id, nil
	}
	namespace, err := sdk.ResolveNamespace(ctx, nameOrID)
	return namespace.ID, err
}

func printDevices(ctx context.Context, sdk *client.Client, user string, _ []string) error {
	devices, err := sdk.ListDevices(ctx, user)
	if err != nil {
		return err
	}
	return printReport(devices, func(output io.Writer) {
		writeRow(output, "ID", "CREATED", "LAST USED", "NAME")
		for _, device := range devices {
			var lastUse any = "-"
			if !device.LastUsedAt.IsZero() {
				lastUse = device.LastUsedAt
			}
			if device.Namespace != 0 {
				device.Name += " (only namespace " + device.Namespace.String() + ")"
			}
			writeRow(output, device.ID, device.CreatedAt, lastUse, device.Name)
		}
	})
}

func revokeDevice(ctx context.Context, sdk *client.Client, user string, arguments []string) error {
	if err := sdk.RevokeDevice(ctx, user, arguments[0]); err != nil {
		return err
	}
	return printResult(map[string]string{"id": arguments[0], "user": user}, "Revoked device %s of %s. Unless it is this device, that includes the links and devices that it created; `tessera audit` counts them.", arguments[0], user)
}
