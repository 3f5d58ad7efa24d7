package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func init() {
	rootCommand.AddCommand(newParentCommand("node", "Drain, remove and import nodes (administrators only)", groupOperation,
		newNodeDrainCommand(), newNodeRemoveCommand(), newNodeImportCommand()))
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
				readNode = waitUntilEmpty
			}
			node, err := readNode(ctx, sdk, nodeID)
			switch {
			case err != nil:
				return err
			case shouldCancel:
				return printResult(node, "Node %s is back in service.", nodeID)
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
A node that is down is declared destroyed. Its ID can be used again only to import its disk.`,
		Args: cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
			repairCount, err := removeNode(command.Context(), sdk, arguments[0], force)
			if err != nil {
				return err
			}
			result := map[string]string{"id": arguments[0], "state": placement.Removed.String()}
			if repairCount > 0 {
				return printResult(result, "Removed node %s without a drain. `tessera cluster status` shows the repair of its %d partitions or groups.",
					arguments[0], repairCount)
			}
			return printResult(result, "Removed node %s.", arguments[0])
		}),
	}
	command.Flags().BoolVar(&force, "force", false, "remove a node that is down even if it may hold the last copy of a block, or a group waits for it")
	addDestroyedFlags(command, &force)
	return command
}

// removeNode returns the number of partitions or groups that the node leaves to repair.
func removeNode(ctx context.Context, sdk *client.Client, nodeID string, force bool) (repairCount int, err error) {
	node, err := getNode(ctx, sdk, nodeID)
	if errors.Is(err, errNotInCluster) && force { // A restore may have dropped it.
		return 0, sdk.RemoveNode(ctx, nodeID, force)
	} else if errors.Is(err, errNotInCluster) {
		return 0, fmt.Errorf("%w; if a restore or a forced recovery has dropped it, add --force to refuse its certificate", err)
	} else if err != nil {
		return 0, err
	}
	if !isUp(node) || countRemainingAssignments(node) == 0 {
		return node.AssignmentCount, sdk.RemoveNode(ctx, nodeID, force)
	}
	if err := sdk.SetNodeDraining(ctx, nodeID, true); err != nil {
		return 0, err
	}
	for {
		if node, err = waitUntilReplaced(ctx, sdk, nodeID); err != nil {
			return 0, err
		}
		if err = sdk.RemoveNode(ctx, nodeID, force); err == nil || isUp(node) {
			return 0, err
		}
		// A node that has just returned is refused until it has handed off its blocks.
		if current, readError := getNode(ctx, sdk, nodeID); readError != nil || !isUp(current) {
			return 0, err
		}
	}
}

func newNodeImportCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "import NODE",
		Short: "Copy the blocks on a removed storage node's disk into the cluster",
		Long: `Copy the blocks on a removed storage node's disk into the cluster. Start the node afterwards, with its
ID and data directory. It hands off its blocks and gets no new ones. Then remove it again.`,
		Args: cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, sdk *client.Client, arguments []string) error {
			if err := sdk.ImportNode(command.Context(), arguments[0]); err != nil {
				return err
			}
			node, err := getNode(command.Context(), sdk, arguments[0])
			if err != nil {
				return err
			}
			return printResult(node, "Start node %s. Once it is up, `tessera node remove %s` waits for its blocks and removes it again.", node.ID, node.ID)
		}),
	}
}
