package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

var clusterCommand = newParentCommand("cluster", "Inspect, configure and recover the cluster (administrators only)", groupOperation)

func init() { rootCommand.AddCommand(clusterCommand) }

// directAccess holds the flags that make a command call metadata nodes instead of a gateway,
// because a gateway cannot start while the control group has no quorum.
type directAccess struct {
	credentialsDirectory string
	seeds                []string
	isPlaintext          bool
}

func (d *directAccess) addFlags(command *cobra.Command) {
	command.Flags().StringSliceVar(&d.seeds, "seeds", nil, "call the metadata nodes at these HOST:PORT `addresses` instead of a gateway")
	command.Flags().StringVar(&d.credentialsDirectory, "credentials", "", "with --seeds: the `directory` that init created")
	command.Flags().BoolVar(&d.isPlaintext, "plaintext", false, "with --seeds: the nodes run with --plaintext")
	command.MarkFlagsRequiredTogether("seeds", "credentials")
}

// callCluster runs callNodes if --seeds is given, and callGateway otherwise.
func callCluster[Result any](ctx context.Context, access *directAccess,
	callGateway func(*client.Client, context.Context) (Result, error), callNodes func(*rpc.Pool) (Result, error)) (result Result, err error) {
	if len(access.seeds) == 0 {
		sdk, err := connect()
		if err != nil {
			return result, err
		}
		defer sdk.Close()
		return callGateway(sdk, ctx)
	}
	pool, err := node.OpenAdministrativePool(access.credentialsDirectory, access.isPlaintext)
	if err != nil {
		return result, err
	}
	defer pool.Close()
	return callNodes(pool)
}
