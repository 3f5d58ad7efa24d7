package main

import (
	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
)

func init() {
	var role string
	shareCommand := &cobra.Command{
		Use:     "share NAMESPACE USER",
		Short:   "Give a user access to a namespace, or change the user's role",
		GroupID: groupSharing,
		Args:    cobra.ExactArgs(2),
		RunE: withNamespace(func(command *cobra.Command, target remote, arguments []string) error {
			member := api.Member{User: arguments[1], Role: api.Role(role)}
			var err error
			if command.Flags().Changed("role") {
				err = target.sdk.SetMember(command.Context(), target.namespace.ID, member.User, member.Role)
			} else {
				member, err = target.sdk.AddMember(command.Context(), target.namespace.ID, member.User)
			}
			if err != nil {
				return err
			}
			return printResult(member, "%s has the role %s in %s.", member.User, member.Role, target.namespace.Name)
		}),
	}
	shareCommand.Flags().StringVar(&role, "role", "", "owner, editor or viewer; without it, a member keeps the role and a new one is an editor")
	rootCommand.AddCommand(shareCommand, &cobra.Command{
		Use:     "unshare NAMESPACE USER",
		Short:   "End a user's access to a namespace",
		GroupID: groupSharing,
		Args:    cobra.ExactArgs(2),
		RunE: withNamespace(func(command *cobra.Command, target remote, arguments []string) error {
			if err := target.sdk.RemoveMember(command.Context(), target.namespace.ID, arguments[1]); err != nil {
				return err
			}
			return printResult(map[string]string{"user": arguments[1]}, "%s has no access to %s.", arguments[1], target.namespace.Name)
		}),
	})
}
