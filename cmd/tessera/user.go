package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

var userCommand = newParentCommand("user", "Manage users (administrators only)", groupSharing,
	newUserCreateCommand(),
	&cobra.Command{Use: "list", Short: "List all users", Args: cobra.NoArgs, RunE: withClient(printUsers)},
	newUserUpdateCommand("disable", "End the access of all of a user's devices", api.UpdateUserRequest{IsDisabled: new(true)}),
	newUserUpdateCommand("enable", "Restore the access of a disabled user's devices, but not sessions or links", api.UpdateUserRequest{IsDisabled: new(false)}),
	newUserUpdateCommand("promote", "Make a user an administrator", api.UpdateUserRequest{IsAdministrator: new(true)}),
	newUserUpdateCommand("demote", "Make an administrator an ordinary user", api.UpdateUserRequest{IsAdministrator: new(false)}),
	newUserUpdateCommand("unlink", "Forget a user's OpenID Connect subject, so that the next sign-in links a new one", api.UpdateUserRequest{UnlinkOIDC: true}),
)

func init() { rootCommand.AddCommand(userCommand) }

func newUserCreateCommand() *cobra.Command {
	var isAdministrator bool
	command := &cobra.Command{
		Use: "create NAME", Short: "Create a user with a home namespace", Args: cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
			create := sdk.CreateUser
			if isAdministrator {
				create = sdk.CreateAdministrator
			}
			user, err := create(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			return printResult(user, "Created user %s. Create a sign-in link with: tessera invite %q", user.Name, user.Name)
		}),
	}
	command.Flags().BoolVar(&isAdministrator, "admin", false, "make the user an administrator")
	return command
}

func newUserUpdateCommand(verb, short string, update api.UpdateUserRequest) *cobra.Command {
	return &cobra.Command{
		Use: verb + " NAME", Short: short, Args: cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
			user, err := sdk.UpdateUser(command.Context(), arguments[0], update)
			if err != nil {
				return err
			}
			return printReport(user, func(output io.Writer) { writeUsers(output, user) })
		}),
	}
}

func printUsers(command *cobra.Command, sdk *client.Client, _ []string) error {
	users, err := sdk.ListUsers(command.Context())
	if err != nil {
		return err
	}
	return printReport(users, func(output io.Writer) { writeUsers(output, users...) })
}

func writeUsers(output io.Writer, users ...api.User) {
	writeRow(output, "NAME", "ADMINISTRATOR", "DISABLED", "CREATED")
	for _, user := range users {
		writeRow(output, user.Name, user.IsAdministrator, user.IsDisabled, user.CreatedAt)
	}
}
