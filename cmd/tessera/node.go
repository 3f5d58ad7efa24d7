package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/placement"
)

const drainPollInterval = 500 * time.Millisecond

func init() {
	rootCommand.AddCommand(newParentCommand("node", "Drain and remove nodes (administrators only)", groupOperation,
		newNodeDrainCommand(), newNodeRemoveCommand()))
}

func newNodeDrainCommand() *cobra.Command {
	var shouldCancel, shouldWait bool
	command := &cobra.Command{
		Use: "drain NODE", Short: "Move a node's partitions and groups to other nodes", Args: cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
			ctx, nodeID := command.Context(), arguments[0]
			if err := sdk.SetNodeDraining(ctx, nodeID, !shouldCancel); err != nil {
				return err
			}
			readNode := getNode
			if shouldWait {
				readNode = waitForDrain
			}
			node, err := readNode(ctx, sdk, nodeID)
			switch {
			case err != nil:
				return err
			case shouldCancel:
				return printResult(node, "Node %s is back in service.", nodeID)
			case shouldWait && node.AssignmentCount > 0:
				return fmt.Errorf("node %s is %s with %d partitions or groups left; start it or remove it", nodeID, node.State, node.AssignmentCount)
			}
			return printResult(node, "Node %s is draining and has %d partitions or groups left.", nodeID, node.AssignmentCount)
		}),
	}
	command.Flags().BoolVar(&shouldWait, "wait", false, "wait until the node holds nothing")
	command.Flags().BoolVar(&shouldCancel, "cancel", false, "return a draining node to service")
	command.MarkFlagsMutuallyExclusive("wait", "cancel")
	return command
}

func newNodeRemoveCommand() *cobra.Command {
	var force bool
	command := &cobra.Command{
		Use:   "remove NODE",
		Short: "Remove a node permanently",
		Long: `Remove a node permanently. A node that is up is drained first, and its process exits.
A node that is down is declared destroyed. The node ID cannot be used again.`,
		Args: cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
			if err := removeNode(command.Context(), sdk, arguments[0], force); err != nil {
				return err
			}
			return printResult(map[string]string{"id": arguments[0], "state": placement.Removed.String()}, "Removed node %s.", arguments[0])
		}),
	}
	command.Flags().BoolVar(&force, "force", false, "remove a node that is down even if it may hold the last copy of a block")
	return command
}

func removeNode(ctx context.Context, sdk *client.Client, nodeID string, force bool) error {
	node, err := getNode(ctx, sdk, nodeID)
	if err != nil {
		return err
	}
	if needsDrain(node) {
		if err := sdk.SetNodeDraining(ctx, nodeID, true); err != nil {
			return err
		}
		if _, err := waitForDrain(ctx, sdk, nodeID); err != nil {
			return err
		}
	}
	return sdk.RemoveNode(ctx, nodeID, force)
}

func needsDrain(node api.Node) bool {
	return node.State == placement.Up.String() && node.AssignmentCount > 0
}

func getNode(ctx context.Context, sdk *client.Client, nodeID string) (api.Node, error) {
	cluster, err := sdk.GetCluster(ctx)
	if err != nil {
		return api.Node{}, err
	}
	index := slices.IndexFunc(cluster.Nodes, func(node api.Node) bool { return node.ID == nodeID })
	if index < 0 {
		return api.Node{}, fmt.Errorf("node %q is not in the cluster", nodeID)
	}
	return cluster.Nodes[index], nil
}

// waitForDrain reports progress until the node holds nothing or is no longer up.
func waitForDrain(ctx context.Context, sdk *client.Client, nodeID string) (api.Node, error) {
	for reportedCount := 0; ; {
		node, err := getNode(ctx, sdk, nodeID)
		if err != nil || !needsDrain(node) {
			return node, err
		}
		if !node.IsDraining {
			return node, fmt.Errorf("the drain of node %s was cancelled", nodeID)
		}
		if node.AssignmentCount != reportedCount {
			reportedCount = node.AssignmentCount
			fmt.Fprintf(os.Stderr, "Draining %s: %d partitions or groups left\n", nodeID, reportedCount)
		}
		time.Sleep(drainPollInterval)
	}
}
