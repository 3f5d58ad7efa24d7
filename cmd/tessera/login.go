package main

import (
	"cmp"
	"context"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

type loginOptions struct {
	profile
	deviceName        string
	isBrowserDisabled bool
}

func init() {
	var options loginOptions
	command := &cobra.Command{
		Use:   "login URL[,URL...] | INVITATION_LINK",
		Short: "Sign in and save the profile that other commands use",
		Long: `Sign in and save the profile that other commands use.

An invitation link or --token signs in directly. With only the gateways' URLs, you
sign in with a browser on this machine, for example by OpenID Connect.`,
		GroupID: groupSharing,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.URL = arguments[0]
			if err := options.obtainToken(command.Context()); err != nil {
				return err
			}
			options.onGatewaysChanged = func(gateways []string) { options.URL = strings.Join(gateways, ",") }
			identity, err := options.getIdentity(command.Context())
			if err != nil {
				return err
			}
			if err := options.save(); err != nil {
				return err
			}
			return printResult(identity, "Signed in as %s on device %s.", identity.User, identity.DeviceName)
		},
	}
	hostname, _ := os.Hostname() // On failure the default below applies.
	flags := command.Flags()
	flags.StringVar(&options.Token, "token", "", "device token, or - to read it from standard input")
	flags.StringVar(&options.CAFile, "ca-file", os.Getenv("TESSERA_CA_FILE"), "PEM `file` of the cluster's certificate authority")
	flags.StringVar(&options.deviceName, "device", cmp.Or(hostname, "computer"), "`name` of the new device")
	flags.BoolVar(&options.isBrowserDisabled, "no-browser", false, "print the sign-in URL without starting a browser")
	command.MarkFlagsMutuallyExclusive("token", "device")
	rootCommand.AddCommand(command)
}

func (o *loginOptions) getIdentity(ctx context.Context) (api.Identity, error) {
	sdk, err := o.newClient()
	if err != nil {
		return api.Identity{}, err
	}
	defer sdk.Close()
	return sdk.GetIdentity(ctx)
}

// obtainToken sets o.Token.
func (o *loginOptions) obtainToken(ctx context.Context) error {
	if o.Token == "-" {
		var token strings.Builder
		if _, err := copyInput(ctx, &token, os.Stdin); err != nil {
			return err
		}
		o.Token = trimToken(token.String())
		return nil
	}
	if o.Token != "" {
		return nil
	}
	invitation, err := o.obtainInvitation(ctx)
	if err != nil {
		return err
	}
	sdk, err := o.newClient()
	if err != nil {
		return err
	}
	defer sdk.Close()
	device, err := sdk.RedeemInvitation(ctx, invitation, o.deviceName)
	o.Token = device.Token
	return err
}

// obtainInvitation removes the invitation from o.URL, or else requests one through a browser.
func (o *loginOptions) obtainInvitation(ctx context.Context) (invitation api.Invitation, err error) {
	if strings.Contains(o.URL, "#") {
		o.URL, invitation, err = client.ParseInvitationURL(o.URL)
		return invitation, err
	}
	// Report a wrong URL or certificate before the user signs in.
	if _, err := o.getIdentity(ctx); err != nil && api.GetCode(err) != api.CodeUnauthenticated {
		return invitation, err
	}
	return o.authorizeInBrowser(ctx)
}
