package main

import (
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
)

func init() {
	var credentials profile
	command := &cobra.Command{
		Use:     "login URL[,URL...]",
		Short:   "Sign in and save the profile that other commands use",
		GroupID: groupSharing,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			credentials.URL = arguments[0]
			if credentials.Token == "-" {
				token, err := io.ReadAll(os.Stdin)
				if err != nil {
					return err
				}
				credentials.Token = strings.TrimSpace(string(token))
			}
			sdk, err := credentials.newClient()
			if err != nil {
				return err
			}
			defer sdk.Close()
			identity, err := sdk.GetIdentity(command.Context())
			if err != nil {
				return err
			}
			if err := credentials.save(); err != nil {
				return err
			}
			return printResult(identity, "Signed in as %s on device %s.", identity.User, identity.DeviceName)
		},
	}
	command.Flags().StringVar(&credentials.Token, "token", "", "device token, or - to read it from standard input")
	command.Flags().StringVar(&credentials.CAFile, "ca-file", os.Getenv("TESSERA_CA_FILE"), "PEM `file` of the cluster's certificate authority")
	cobra.CheckErr(command.MarkFlagRequired("token"))
	rootCommand.AddCommand(command)
}
