package main

import (
	"errors"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

// maxUserListBytes bounds the file of --from-file.
const maxUserListBytes = 4 << 20

func init() {
	var member string
	listCommand := &cobra.Command{
		Use: "list [GROUP]", Short: "List all groups, or the members of one", Args: cobra.MaximumNArgs(1),
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
			switch {
			case len(arguments) == 0:
				return printGroups(command, sdk, member)
			case member != "":
				return newUsageError("give either GROUP or --user")
			}
			return printGroupUsers(command, sdk, arguments[0])
		}),
	}
	listCommand.Flags().StringVar(&member, "user", "", "list only the groups of this `user`")
	rootCommand.AddCommand(newParentCommand("group", "Manage groups of users (only administrators change them)", groupSharing,
		&cobra.Command{Use: "create GROUP", Short: "Create an empty group", Args: cobra.ExactArgs(1), RunE: withClient(createGroup)},
		newGroupUsersCommand("add", "Add users to a group", true),
		newGroupUsersCommand("remove", "Remove users from a group, which ends their access through it within 5 seconds", false),
		listCommand,
		&cobra.Command{Use: "rename GROUP NEW_NAME", Short: "Rename a group, which keeps its members and roles", Args: cobra.ExactArgs(2), RunE: withGroup(renameGroup)},
		&cobra.Command{Use: "delete GROUP", Short: "Delete a group, and end all access through it", Args: cobra.ExactArgs(1), RunE: withGroup(deleteGroup)},
	))
}

// withGroup resolves the first argument, and passes the others to run.
func withGroup(run func(command *cobra.Command, sdk *client.Client, group api.UserGroup, arguments []string) error) func(*cobra.Command, []string) error {
	return withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
		group, err := sdk.FindGroup(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return run(command, sdk, group, arguments[1:])
	})
}

func createGroup(command *cobra.Command, sdk *client.Client, arguments []string) error {
	group, err := sdk.CreateGroup(command.Context(), arguments[0])
	if err != nil {
		return err
	}
	return printResult(group, "Created group %s. Add its members with: tessera group add %q USER...", group.Name, group.Name)
}

func newGroupUsersCommand(verb, short string, isAddition bool) *cobra.Command {
	var listPath string
	command := &cobra.Command{
		Use: verb + " GROUP [USER...]", Short: short, Args: cobra.MinimumNArgs(1),
		RunE: withGroup(func(command *cobra.Command, sdk *client.Client, group api.UserGroup, users []string) error {
			listed, err := readUserList(listPath)
			if err != nil {
				return err
			}
			if users = append(users, listed...); len(users) == 0 {
				return newUsageError("name at least one user, as an argument or in --from-file")
			}
			change := sdk.RemoveGroupUsers
			if isAddition {
				change = sdk.AddGroupUsers
			}
			changed, err := change(command.Context(), group.ID, users...)
			if err != nil {
				return err
			}
			return printResult(changed, "Members of group %s: %d, previously %d.", changed.Name, changed.MemberCount, group.MemberCount)
		}),
	}
	command.Flags().StringVar(&listPath, "from-file", "", "`file` with one user name on each line, or - for standard input")
	return command
}

// readUserList ignores a byte order mark, blank lines and surrounding spaces. An empty path has no users.
func readUserList(path string) (users []string, err error) {
	if path == "" {
		return nil, nil
	}
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return nil, err
		}
		defer file.Close()
	}
	content, err := io.ReadAll(io.LimitReader(file, maxUserListBytes+1))
	if len(content) > maxUserListBytes {
		return nil, errors.New("the list of users exceeds 4 MiB; split it")
	}
	for line := range strings.Lines(strings.TrimPrefix(string(content), "\ufeff")) {
		if user := strings.TrimSpace(line); user != "" {
			users = append(users, user)
		}
	}
	return users, err
}

func printGroups(command *cobra.Command, sdk *client.Client, member string) (err error) {
	var groups []api.UserGroup
	if member == "" {
		groups, err = sdk.ListGroups(command.Context())
	} else {
		groups, err = sdk.ListUserGroups(command.Context(), member)
	}
	if err != nil {
		return err
	}
	return printReport(groups, func(output io.Writer) {
		writeRow(output, "ID", "MEMBERS", "NAME")
		for _, group := range groups {
			writeRow(output, group.ID, group.MemberCount, group.Name)
		}
	})
}

func printGroupUsers(command *cobra.Command, sdk *client.Client, name string) error {
	group, err := sdk.FindGroup(command.Context(), name)
	if err != nil {
		return err
	}
	users, err := sdk.ListGroupUsers(command.Context(), group.ID)
	if err != nil {
		return err
	}
	return printReport(users, func(output io.Writer) {
		for _, user := range users {
			writeRow(output, user)
		}
	})
}

func renameGroup(command *cobra.Command, sdk *client.Client, group api.UserGroup, arguments []string) error {
	renamed, err := sdk.RenameGroup(command.Context(), group.ID, arguments[0])
	if err != nil {
		return err
	}
	return printResult(renamed, "Renamed group %s to %s.", group.Name, renamed.Name)
}

func deleteGroup(command *cobra.Command, sdk *client.Client, group api.UserGroup, _ []string) error {
	if err := sdk.DeleteGroup(command.Context(), group.ID); err != nil {
		return err
	}
	return printResult(group, "Deleted group %s.", group.Name)
}
