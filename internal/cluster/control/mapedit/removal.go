package mapedit

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func (b *Builder) setDraining(nodeID string, isDraining bool) error {
	node := b.Nodes[nodeID]
	if node == nil || node.State == placement.Removed {
		return rpc.Errorf(rpc.NotFound, "node %q is not in the cluster", nodeID)
	}
	if isDraining {
		if err := b.checkDrain(node); err != nil {
			return err
		}
	}
	if err := b.checkServiceChange(node, isDraining); err != nil {
		return err
	}
	b.updateNode(nodeID, func(node *clustermap.Node) { node.IsDraining = isDraining })
	return nil
}

// checkDrain returns an error if a drain of node could not finish.
func (b *Builder) checkDrain(node *clustermap.Node) error {
	if err := b.checkReplaceable(node); err != nil || node.Role == clustermap.RoleGateway {
		return err
	}
	if node.Role == clustermap.RoleMetadata {
		return b.checkVoterDrain(node)
	}
	input := b.makePlacementInput()
	input.Nodes[slices.Index(input.Nodes, node.Node)].IsDraining = true
	if err := b.Table.CheckDrain(node.ID, input); err != nil {
		return rpc.Errorf(rpc.FailedPrecondition, "%v", err)
	}
	return nil
}

// checkVoterDrain returns an error unless nodes that are up can replace node in all its groups.
func (b *Builder) checkVoterDrain(node *clustermap.Node) error {
	nodes := b.ListPlacementNodes(node.Role)
	nodes[slices.Index(nodes, node.Node)].IsDraining = true
	for groupID, group := range placement.PlanGroups(b.Groups, nodes, nil) {
		if slices.Contains(group.Voters, node.ID) {
			return rpc.Errorf(rpc.FailedPrecondition,
				"no metadata node outside the other voters' failure domains is available to replace node %q in group %d; start or add a node first", node.ID, groupID)
		}
	}
	return nil
}

func (b *Builder) removeNode(request *controlpb.RemoveUpdate) error {
	nodeID := request.GetNodeId()
	node := b.Nodes[nodeID]
	if node == nil {
		return b.removeUnknownNode(nodeID, request.Force)
	}
	if node.State == placement.Removed {
		return nil
	}
	if count := b.CountAssignments()[nodeID]; count > 0 && node.IsUp() {
		return control.NewNotDrainedError(nodeID, count)
	}
	// A destroyed voter keeps its position, without answering, until a node joins that can take it.
	if err := b.checkReplaceable(node); err != nil && (node.Role != clustermap.RoleMetadata || !request.IsDestroyed) {
		return err
	}
	if err := b.checkServiceChange(node, true); err != nil && node.IsUp() {
		return err
	}
	if count := b.countPartitionsAtRisk(nodeID); count > 0 && !request.Force {
		return rpc.Errorf(rpc.FailedPrecondition,
			"node %q may hold the last copy of blocks in %d partitions; start it, wait for repair, or force the removal", nodeID, count)
	}
	if !b.Losses.IsEmpty() && b.mayHoldBlocks(node) && !request.Force {
		return rpc.Errorf(rpc.FailedPrecondition,
			"node %q may hold the last copy of lost or unchecked blocks; let it run until it is empty, wait for the check, or force the removal", nodeID)
	}
	b.updateNode(nodeID, func(node *clustermap.Node) { node.State, node.Fault = placement.Removed, "" })
	return nil
}

// removeUnknownNode invalidates the certificate of a node that only an earlier history has known. It counts as a gateway, which may still serve in a partition.
func (b *Builder) removeUnknownNode(nodeID string, force bool) error {
	switch {
	case b.GetHistoryNumber() == 0 || nodeID == "":
		return rpc.Errorf(rpc.NotFound, "node %q is not in the cluster", nodeID)
	case !force:
		return rpc.Errorf(rpc.NotFound, "node %q is not in the cluster; if a restore or a forced recovery has dropped it, force the removal to refuse its certificate", nodeID)
	}
	b.PutNode(clustermap.Node{Node: placement.Node{ID: nodeID, State: placement.Removed}, Role: clustermap.RoleGateway})
	return nil
}

// mayHoldBlocks does not consult the table, which lists no block of an imported disk, nor those that moved after a restored backup.
func (b *Builder) mayHoldBlocks(node *clustermap.Node) bool {
	stats := b.Reports[node.ID].GetStats()
	return node.Role == clustermap.RoleStorage && (!node.IsUp() || stats == nil || stats.IsOpening || stats.BlockCount > 0)
}

// importNode reverses the removal of a storage node. The node drains, so it only hands off its blocks.
func (b *Builder) importNode(nodeID string) error {
	node := b.Nodes[nodeID]
	switch {
	case node == nil || node.Role != clustermap.RoleStorage:
		return rpc.Errorf(rpc.NotFound, "node %q was never a storage node of the cluster", nodeID)
	case node.State != placement.Removed && node.IsDraining: // A retry.
		return nil
	case node.State != placement.Removed:
		return rpc.Errorf(rpc.FailedPrecondition, "node %q is %s, not removed; its blocks are merged whenever it runs", nodeID, node.State)
	}
	imported := *node
	// The disk may now be in another machine, whose name and site the registration checks.
	imported.State, imported.IsDraining, imported.Host, imported.Site = placement.Out, true, "", ""
	b.PutNode(imported)
	b.imported = append(b.imported, nodeID)
	return nil
}

// checkReplaceable returns an error if the other nodes of the role could not serve without node.
func (b *Builder) checkReplaceable(node *clustermap.Node) error {
	others := slices.DeleteFunc(b.ListPlacementNodes(node.Role), func(other placement.Node) bool { return other.ID == node.ID })
	if node.Role == clustermap.RoleGateway {
		if node.IsUp() && !slices.ContainsFunc(others, func(other placement.Node) bool { return other.IsUp() && !other.IsDraining }) {
			return rpc.Errorf(rpc.FailedPrecondition, "node %q is the last gateway in service; add a gateway first", node.ID)
		}
		return nil
	}
	if count, requiredCount := placement.CountDomains(others), b.countRequiredDomains(node.Role); count < requiredCount {
		return rpc.Errorf(rpc.FailedPrecondition, "without node %q the %s nodes span %d failure domains, but %d are required; add a node first",
			node.ID, node.Role, count, requiredCount)
	}
	return nil
}

func (b *Builder) countRequiredDomains(role string) int {
	if role == clustermap.RoleMetadata {
		return len(b.Groups[control.GroupID].Voters)
	}
	return placement.MemberCount
}

// countPartitionsAtRisk counts the partitions that have not merged nodeID, and either have no member whose
// copy is verified or at most one copy, which repair may yet find corrupt. It adds those of nodeID that may lack a block.
func (b *Builder) countPartitionsAtRisk(nodeID string) int {
	count := 0
	for _, partition := range b.Table {
		isUnmerged := slices.Contains(partition.ListUnreachable(b.getPlannedLiveness), nodeID)
		if (isUnmerged && (partition.CountCopies(b.getPlannedLiveness) <= 1 || b.CountUp(partition.Complete) == 0)) ||
			(partition.IsHolder(nodeID) && (b.Losses.Suspects[partition.ID] != 0 || partition.IsIncomplete(b.getPlannedLiveness))) {
			count++
		}
	}
	return count
}
