package main

import (
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

// linkLifetime is the --expires flag.
var linkLifetime time.Duration

func init() {
	inviteCommand := &cobra.Command{
		Use: "invite [USER]", Short: "Print a one-time sign-in link for yourself or, as an administrator, for USER",
		GroupID: groupSharing, Args: cobra.MaximumNArgs(1), RunE: withClient(createInvitation),
	}
	createCommand := withGuardedRemote(&cobra.Command{
		Use: "create REMOTE", Short: "Print a link with which anyone can read a file or directory",
		Args: cobra.ExactArgs(1),
	}, createShareLink)
	for _, command := range []*cobra.Command{inviteCommand, createCommand} {
		command.Flags().Func("expires", "`duration` after which the link stops working, such as 12h (default 7d)", func(text string) (err error) {
			if linkLifetime, err = parseDuration(text); err != nil || linkLifetime <= 0 {
				return errors.New("expected a positive duration such as 12h or 7d")
			}
			return nil
		})
	}
	rootCommand.AddCommand(inviteCommand, newParentCommand("link", "Create, list and revoke read-only share links", groupSharing,
		createCommand,
		&cobra.Command{Use: "list NAMESPACE", Short: "List unexpired links", Args: cobra.ExactArgs(1), RunE: withNamespace(printShareLinks)},
		&cobra.Command{Use: "revoke NAMESPACE ID", Short: "Invalidate a link", Args: cobra.ExactArgs(2), RunE: withNamespace(revokeShareLink)},
	))
}

func createInvitation(command *cobra.Command, sdk *client.Client, arguments []string) error {
	if len(arguments) == 0 {
		identity, err := sdk.GetIdentity(command.Context())
		if err != nil {
			return err
		}
		arguments = []string{identity.User}
	}
	invitation, err := sdk.CreateInvitation(command.Context(), arguments[0], linkLifetime)
	if err != nil {
		return err
	}
	result := struct {
		api.Invitation
		URL string `json:"url"`
	}{invitation, sdk.FormatInvitationURL(invitation)}
	return printResult(result, "%s", result.URL)
}

func createShareLink(command *cobra.Command, target remote, _ []string) error {
	link, err := target.sdk.CreateShareLink(command.Context(), target.namespace.ID, target.path, linkLifetime)
	if err != nil {
		return err
	}
	result := struct {
		api.ShareLink
		URL string `json:"url"`
	}{link, target.sdk.FormatShareURL(link)}
	return printResult(result, "%s", result.URL)
}

func printShareLinks(command *cobra.Command, target remote, _ []string) error {
	links, err := target.sdk.ListShareLinks(command.Context(), target.namespace.ID)
	if err != nil {
		return err
	}
	return printReport(links, func(output io.Writer) {
		writeRow(output, "ID", "CREATOR", "EXPIRES", "PATH", "STATE")
		for _, link := range links {
			writeRow(output, link.ID, link.User, link.ExpiresAt, cmp.Or(link.Path, "/"), cmp.Or(link.InactiveReason, "working"))
		}
	})
}

func revokeShareLink(command *cobra.Command, target remote, arguments []string) error {
	if err := target.sdk.RevokeShareLink(command.Context(), target.namespace.ID, arguments[1]); err != nil {
		return err
	}
	return printResult(map[string]string{"id": arguments[1]}, "Revoked link %s.", arguments[1])
}
