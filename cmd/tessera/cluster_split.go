package main

import (
	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
)

func init() {
	clusterCommand.AddCommand(&cobra.Command{
		Use:   "split NAMESPACE",
		Short: "Give a namespace a Raft group of its own while saves continue, and wait for that",
		Long: `Move a namespace out of its shard into a new Raft group. Its saves pause once, for
less than a second. A split cannot be undone, and continues if this command is interrupted.

NAMESPACE is an ID, or the name of one of your own namespaces.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			sdk, err := connect()
			if err != nil {
				return err
			}
			defer sdk.Close()
			namespace, err := sdk.ResolveNamespace(command.Context(), arguments[0])
			if id, parseError := api.ParseNamespaceID(arguments[0]); parseError == nil && api.GetCode(err) == api.CodeNamespaceNotFound {
				namespace.ID = id // An administrator need not be a member.
			} else if err != nil {
				return err
			}
			result, err := sdk.SplitShard(command.Context(), namespace.ID)
			if err != nil {
				return err
			}
			return printResult(result, "Namespace %s is the only one in group %d, which was split from group %d.", result.Namespace, result.Group, result.ParentGroup)
		},
	})
}
