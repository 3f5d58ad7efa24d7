package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

const (
	drainPollInterval = 500 * time.Millisecond
	// outageTimeout is how long a command waits for the control group or a draining node to return.
	outageTimeout = time.Minute
)

func isUp(node api.Node) bool { return node.State == placement.Up.String() }

// countRemainingAssignments counts the blocks of a live node without assignments as one. After a
// restore, a node can hold blocks of partitions that the table does not assign to it.
func countRemainingAssignments(node api.Node) int {
	if isUp(node) && node.BlockCount > 0 {
		return max(node.AssignmentCount, 1)
	}
	return node.AssignmentCount
}

var errNotInCluster = errors.New("not in the cluster")

// getNode returns the current state of a node. A status that the control group did not confirm can
// predate this command's own change, so it is read again.
func getNode(ctx context.Context, sdk *client.Client, nodeID string) (api.Node, error) {
	for deadline := time.Now().Add(outageTimeout); time.Now().Before(deadline); {
		cluster, err := sdk.GetCluster(ctx)
		if err != nil {
			return api.Node{}, err
		}
		if !cluster.IsStale {
			if index := slices.IndexFunc(cluster.Nodes, func(node api.Node) bool { return node.ID == nodeID }); index >= 0 {
				return cluster.Nodes[index], nil
			}
			return api.Node{}, fmt.Errorf("node %q is %w", nodeID, errNotInCluster)
		}
		if err := wait.Sleep(ctx, drainPollInterval); err != nil {
			return api.Node{}, err
		}
	}
	return api.Node{}, fmt.Errorf("the control group has not answered for %s, so the state of node %s is unknown", outageTimeout, nodeID)
}

// watchDrain reports progress until countRemaining returns 0 or an error.
func watchDrain(ctx context.Context, sdk *client.Client, nodeID string, countRemaining func(api.Node) (int, error)) (api.Node, error) {
	for reported := ""; ; {
		node, err := getNode(ctx, sdk, nodeID)
		if err != nil {
			return node, err
		}
		if !node.IsDraining {
			return node, fmt.Errorf("the drain of node %s was cancelled", nodeID)
		}
		count, err := countRemaining(node)
		if err != nil || count == 0 {
			return node, err
		}
		if progress := fmt.Sprintf("Draining %s (%s): %d partitions or groups left", nodeID, node.State, count); progress != reported {
			reported = progress
			fmt.Fprintln(os.Stderr, progress)
		}
		if err := wait.Sleep(ctx, drainPollInterval); err != nil {
			return node, err
		}
	}
}

// isBlockCountKnown is false while a storage node opens its store, and until it has reported to a new control leader.
func isBlockCountKnown(node api.Node) bool {
	return node.Role != clustermap.RoleStorage || node.CapacityBytes > 0 || node.IsFull && !node.IsOpening
}

// waitUntilEmpty waits until a draining node holds nothing. It fails if the node stays down.
func waitUntilEmpty(ctx context.Context, sdk *client.Client, nodeID string) (api.Node, error) {
	upTime := time.Now()
	return watchDrain(ctx, sdk, nodeID, func(node api.Node) (int, error) {
		switch {
		case node.AssignmentCount == 0 && node.BlockCount == 0 && isBlockCountKnown(node):
			return 0, nil
		case isUp(node) && (isBlockCountKnown(node) || node.IsOpening || node.AssignmentCount > 0):
			upTime = time.Now()
		case time.Since(upTime) < outageTimeout:
		case node.AssignmentCount > 0:
			return 0, fmt.Errorf("node %s is %s with %d partitions or groups left; start it or remove it", nodeID, node.State, node.AssignmentCount)
		default:
			return 0, fmt.Errorf("node %s is %s and has not reported that it holds no block; start it or remove it", nodeID, node.State)
		}
		return max(node.AssignmentCount, 1), nil
	})
}

// waitUntilReplaced waits until a draining node holds nothing or, if it fails meanwhile, until
// each of its partitions has three reconciled members without it.
func waitUntilReplaced(ctx context.Context, sdk *client.Client, nodeID string) (api.Node, error) {
	return watchDrain(ctx, sdk, nodeID, func(node api.Node) (int, error) {
		if isUp(node) || node.Role != clustermap.RoleStorage {
			return countRemainingAssignments(node), nil
		}
		partitions, err := sdk.ListPartitions(ctx)
		count := 0
		for _, partition := range partitions {
			isCurrent := slices.Contains(partition.Members, nodeID) || slices.Contains(partition.Standbys, nodeID)
			if isCurrent || (slices.Contains(partition.FormerMembers, nodeID) && len(partition.Reconciled) < placement.MemberCount) {
				count++
			}
		}
		return count, err
	})
}
