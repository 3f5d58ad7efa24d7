package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
)

func init() {
	var groupName string
	var change api.SetMemberRequest
	requireUserOrGroup := func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("group") {
			return cobra.ExactArgs(1)(command, arguments)
		}
		return cobra.ExactArgs(2)(command, arguments)
	}
	shareCommand := &cobra.Command{
		Use:     "share NAMESPACE (USER | --group GROUP)",
		Short:   "Give a user or a group access to a namespace, or change the role or its expiry",
		GroupID: groupSharing,
		Args:    requireUserOrGroup,
		RunE: withNamespace(func(command *cobra.Command, target remote, arguments []string) error {
			if len(arguments) == 1 {
				return shareWithGroup(command.Context(), target, groupName, change)
			}
			return shareWithUser(command.Context(), target, arguments[1], change)
		}),
	}
	shareCommand.Flags().Func("role", "owner, editor or viewer; without a `role`, a member keeps the current one and a new one is an editor", func(text string) error {
		change.Role = new(api.Role(text))
		return nil
	})
	shareCommand.Flags().Func("expires", "`duration` after which the membership ends, such as 12h or 30d, or \"never\"; without it, a member keeps the expiry", func(text string) error {
		seconds, err := parseMembershipLifetime(text)
		change.LifetimeSeconds = &seconds
		return err
	})
	unshareCommand := &cobra.Command{
		Use:     "unshare NAMESPACE (USER | --group GROUP)",
		Short:   "End the membership of a user or a group in a namespace",
		GroupID: groupSharing,
		Args:    requireUserOrGroup,
		RunE: withNamespace(func(command *cobra.Command, target remote, arguments []string) error {
			if len(arguments) == 1 {
				return unshareWithGroup(command.Context(), target, groupName)
			}
			return unshareWithUser(command.Context(), target, arguments[1])
		}),
	}
	for _, command := range []*cobra.Command{shareCommand, unshareCommand} {
		command.Flags().StringVar(&groupName, "group", "", "`name` of a group, in place of USER")
		rootCommand.AddCommand(command)
	}
}

// parseMembershipLifetime returns an api.SetMemberRequest.LifetimeSeconds. Only "never" gives 0.
func parseMembershipLifetime(text string) (seconds int64, err error) {
	if text == "never" {
		return 0, nil
	}
	lifetime, err := parseDuration(text)
	if err != nil || lifetime < time.Second {
		return 0, errors.New(`expected a duration of at least 1s, such as 12h or 30d, or "never"`)
	}
	return int64(lifetime.Seconds()), nil
}

func describeExpiry(expiresAt time.Time) string {
	if expiresAt.IsZero() {
		return ""
	}
	return " until " + expiresAt.Local().Format(time.DateTime)
}

func shareWithUser(ctx context.Context, target remote, user string, change api.SetMemberRequest) error {
	member, err := target.sdk.ShareWithUser(ctx, target.namespace.ID, user, change)
	if err != nil {
		return err
	}
	var remark string
	if groups, _ := listGrantingGroups(ctx, target, user); len(groups) > 0 { // The change has succeeded either way.
		remark = fmt.Sprintf(" They also have the access of these groups: %s.", strings.Join(groups, ", "))
	}
	return printResult(member, "%s has the role %s in %s%s.%s", member.User, member.Role, target.namespace.Name, describeExpiry(member.ExpiresAt), remark)
}

func shareWithGroup(ctx context.Context, target remote, name string, change api.SetMemberRequest) error {
	group, err := target.sdk.FindGroup(ctx, name)
	if err != nil {
		return err
	}
	member, err := target.sdk.ShareWithGroup(ctx, target.namespace.ID, group.ID, change)
	if err != nil {
		return err
	}
	return printResult(member, "Group %s has the role %s in %s%s.", member.Name, member.Role, target.namespace.Name, describeExpiry(member.ExpiresAt))
}

// listGrantingGroups returns the names of the groups through which user has access to target.
func listGrantingGroups(ctx context.Context, target remote, user string) (names []string, err error) {
	list, err := target.sdk.ListMembersAndGroups(ctx, target.namespace.ID)
	if api.GetCode(err) == api.CodeNamespaceNotFound { // The caller has left.
		return nil, nil
	}
	if err != nil || len(list.Groups) == 0 {
		return nil, err
	}
	userGroups, err := target.sdk.ListUserGroups(ctx, user)
	for _, member := range list.Groups {
		if slices.ContainsFunc(userGroups, func(group api.UserGroup) bool { return group.ID == member.ID }) {
			names = append(names, member.Name)
		}
	}
	return names, err
}

// unshareWithUser fails if user keeps access through a group, so that a script does not take the access for ended.
func unshareWithUser(ctx context.Context, target remote, user string) error {
	if err := target.sdk.RemoveMember(ctx, target.namespace.ID, user); err != nil {
		return err
	}
	groups, err := listGrantingGroups(ctx, target, user)
	if err != nil {
		return fmt.Errorf("%s has no membership of their own in %s, but may have access through a group: %w", user, target.namespace.Name, err)
	}
	if len(groups) > 0 {
		return fmt.Errorf("%s has no membership of their own in %s, but still has access through these groups: %s; use `tessera group remove` or `tessera unshare --group`",
			user, target.namespace.Name, strings.Join(groups, ", "))
	}
	return printResult(map[string]string{"user": user}, "%s has no access to %s.", user, target.namespace.Name)
}

func unshareWithGroup(ctx context.Context, target remote, name string) error {
	group, err := target.sdk.FindGroup(ctx, name)
	if err != nil {
		return err
	}
	if err := target.sdk.RemoveGroupMember(ctx, target.namespace.ID, group.ID); err != nil {
		return err
	}
	return printResult(map[string]string{"group": group.Name}, "Group %s has no access to %s.", group.Name, target.namespace.Name)
}

// memberRow is a user or a group in the output of "namespace members".
type memberRow struct {
	api.Member
	Group   string      `json:"group,omitempty"`
	GroupID api.GroupID `json:"group_id,omitzero"`
}

func printMembers(command *cobra.Command, target remote, _ []string) error {
	list, err := target.sdk.ListMembersAndGroups(command.Context(), target.namespace.ID)
	if err != nil {
		return err
	}
	var rows []memberRow
	for _, member := range list.Members {
		rows = append(rows, memberRow{Member: member})
	}
	for _, group := range list.Groups {
		rows = append(rows, memberRow{api.Member{Role: group.Role, ExpiresAt: group.ExpiresAt}, group.Name, group.ID})
	}
	return printReport(rows, func(output io.Writer) {
		writeRow(output, "USER", "ROLE")
		for _, row := range rows {
			if row.Group != "" {
				row.User = row.Group + " (group)"
			}
			writeRow(output, row.User+formatDisabledNote(row.IsDisabled), string(row.Role)+describeExpiry(row.ExpiresAt))
		}
	})
}
