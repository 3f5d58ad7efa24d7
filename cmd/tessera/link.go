package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/bytesize"
)

// linkLifetime is the --expires flag.
var linkLifetime time.Duration

// linkOptions and linkPasswordFile hold the other flags of link create.
var (
	linkOptions      client.LinkOptions
	linkPasswordFile string
)

func init() {
	inviteCommand := &cobra.Command{
		Use: "invite [USER]", Short: "Print a one-time sign-in link for yourself or, as an administrator, for USER",
		GroupID: groupSharing, Args: cobra.MaximumNArgs(1), RunE: withClient(createInvitation),
	}
	createCommand := withGuardedRemote(&cobra.Command{
		Use: "create REMOTE", Short: "Print a link with which anyone can read a file or directory, or add files to a directory",
		Args: cobra.ExactArgs(1),
	}, createShareLink)
	flags := createCommand.Flags()
	flags.BoolVar(&linkOptions.IsUpload, "upload", false, "let the link's holder add files to the directory, and read nothing")
	flags.StringVar(&linkOptions.Label, "label", "", "`text` that members and the link's holder see")
	flags.StringVar(&linkPasswordFile, "password-file", "", "`file` with the link's password, or - for standard input")
	flags.Func("max-size", "total `size` of the files that an upload link accepts (default 100GB)", func(text string) error {
		size, err := bytesize.Parse(text)
		if linkOptions.UploadLimitBytes = int64(size); err != nil || size == 0 || size > api.MaxUploadLimitBytes {
			return errors.New("expected a size from 1B to 1PiB, such as 500MB or 2TB")
		}
		return nil
	})
	for _, command := range []*cobra.Command{inviteCommand, createCommand} {
		command.Flags().Func("expires", "`duration` after which the link stops working, such as 12h (default 7d)", func(text string) (err error) {
			if linkLifetime, err = parseDuration(text); err != nil || linkLifetime <= 0 {
				return errors.New("expected a positive duration such as 12h or 7d")
			}
			return nil
		})
	}
	rootCommand.AddCommand(inviteCommand, newParentCommand("link", "Create, list and revoke share links and upload links", groupSharing,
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

// readPasswordFile returns the only line of the file at path, without a byte order mark and blank lines.
func readPasswordFile(path string, standardInput io.Reader) (string, error) {
	input := standardInput
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return "", err
		}
		defer file.Close()
		input = file
	}
	// A longer password exceeds the gateway's limit even when it is cut here.
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), 8*api.MaxLinkPasswordBytes))
	password := strings.Trim(string(content), "\r\n")
	if err == nil && (password == "" || strings.ContainsAny(password, "\r\n") || !utf8.ValidString(password)) {
		err = fmt.Errorf("password file %q must have exactly one line of UTF-8", path)
	}
	return password, err
}

func createShareLink(command *cobra.Command, target remote, _ []string) (err error) {
	options := linkOptions
	if options.Lifetime = linkLifetime; options.UploadLimitBytes != 0 && !options.IsUpload {
		return errors.New("--max-size requires --upload")
	}
	if command.Flags().Changed("password-file") {
		if options.Password, err = readPasswordFile(linkPasswordFile, command.InOrStdin()); err != nil {
			return err
		}
	}
	link, err := target.sdk.CreateLink(command.Context(), target.namespace.ID, target.path, options)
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
		writeRow(output, "ID", "CREATOR", "EXPIRES", "PATH", "STATE", "ACCESS", "LABEL")
		for _, link := range links {
			writeRow(output, link.ID, link.User, link.ExpiresAt, cmp.Or(link.Path, "/"), cmp.Or(link.InactiveReason, "working"), describeLinkAccess(link), link.Label)
		}
	})
}

func describeLinkAccess(link api.ShareLink) string {
	access := "read"
	if link.UploadLimitBytes != 0 {
		access = "upload " + humanize.Bytes(uint64(link.UploadLimitBytes))
	}
	if link.HasPassword {
		access += ", password"
	}
	return access
}

// describeAuthor returns user, or the upload link of user if device names one.
func describeAuthor(user, device string) string {
	origin, isLink := api.ParseLinkOrigin(device)
	if !isLink {
		return user
	}
	description := fmt.Sprintf("link %q of %s", cmp.Or(origin.Label, origin.LinkID), user)
	if origin.Sender != "" {
		description += fmt.Sprintf(", sent by %q", origin.Sender)
	}
	return description
}

func revokeShareLink(command *cobra.Command, target remote, arguments []string) error {
	if err := target.sdk.RevokeShareLink(command.Context(), target.namespace.ID, arguments[1]); err != nil {
		return err
	}
	return printResult(map[string]string{"id": arguments[1]}, "Revoked link %s.", arguments[1])
}
