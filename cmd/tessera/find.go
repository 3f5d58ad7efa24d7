package main

import (
	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func init() {
	rootCommand.AddCommand(&cobra.Command{
		Use:   "find TEXT [NAMESPACE]",
		Short: "Find files and directories by name",
		Long: "Find the files and directories whose names contain every word of TEXT, in all of your namespaces or in one.\n" +
			"Case and accents are ignored. Quote a TEXT that has several words.",
		Example: "  tessera find c003\n  tessera find \"poster final\" campaign",
		GroupID: groupFiles,
		Args:    cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			query := client.SearchQuery{Text: arguments[0]}
			if len(arguments) == 1 {
				return withClient(func(_ *cobra.Command, sdk *client.Client, _ []string) error {
					return printMatches(command, sdk, query)
				})(command, nil)
			}
			return withNamespace(func(_ *cobra.Command, target remote, _ []string) error {
				query.Namespace = &target.namespace.ID
				return printMatches(command, target.sdk, query)
			})(command, arguments[1:])
		},
	})
}

func printMatches(command *cobra.Command, sdk *client.Client, query client.SearchQuery) error {
	return printFileStream(sdk.Search(command.Context(), query), func(match api.SearchMatch) (api.FileInfo, string) {
		return match.FileInfo, match.NamespaceName + ":" + match.Path
	})
}
