package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/control/admin"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// addDestroyedFlags extends "node remove" with the variant that needs no quorum. force is that command's flag.
func addDestroyedFlags(command *cobra.Command, force *bool) {
	var access directAccess
	var isDestroyed, isConfirmed bool
	command.Long += `

With --destroyed it needs no quorum: groups whose restarted voters wait only for this
metadata node resume without it, and the history ID stays.`
	command.Flags().BoolVar(&isDestroyed, "destroyed", false, "the node is stopped and its disk is lost; stop waiting for it")
	command.Flags().BoolVar(&isConfirmed, "yes", false, "confirm --destroyed")
	access.addFlags(command)
	removeWithQuorum := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		switch {
		case !isDestroyed && len(access.seeds) > 0:
			return newUsageError("--seeds requires --destroyed")
		case !isDestroyed:
			return removeWithQuorum(command, arguments)
		case !isConfirmed:
			return newUsageError("--destroyed gives up the node's copy of the data; pass --yes to confirm")
		}
		nodeID := arguments[0]
		_, err := callCluster(command.Context(), &access,
			func(sdk *client.Client, ctx context.Context) (struct{}, error) {
				return struct{}{}, sdk.RemoveDestroyedNode(ctx, nodeID, api.RemoveDestroyedNodeRequest{Force: *force})
			},
			func(pool *rpc.Pool) (struct{}, error) {
				event := &accounts.AuditEvent{Action: "node.remove", Target: nodeID, Detail: fmt.Sprintf("force=%t destroyed=true", *force)}
				return struct{}{}, admin.RemoveDestroyedNode(command.Context(), pool, access.seeds, nodeID, *force, event)
			})
		if err != nil {
			return err
		}
		return printResult(map[string]string{"id": nodeID, "state": placement.Removed.String()}, "Removed node %s.", nodeID)
	}
}
