package control

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/placement"
	"github.com/tessera-drive/tessera/internal/rpc"
)

func (d *draft) setDraining(nodeID string, isDraining bool) error {
	node := d.Nodes[nodeID]
	if node == nil || node.State == placement.Removed {
		return rpc.Errorf(rpc.NotFound, "node %q is not in the cluster", nodeID)
	}
	if isDraining {
		if err := d.checkReplaceable(node); err != nil {
			return err
		}
	}
	d.updateNode(nodeID, func(node *Node) { node.IsDraining = isDraining })
	return nil
}

func (d *draft) removeNode(nodeID string, force bool) error {
	node := d.Nodes[nodeID]
	if node == nil {
		return rpc.Errorf(rpc.NotFound, "node %q is not in the cluster", nodeID)
	}
	if node.State == placement.Removed {
		return nil
	}
	if count := d.countAssignments()[nodeID]; count > 0 && node.IsUp() {
		return newNotDrainedError(nodeID, count)
	}
	if err := d.checkReplaceable(node); err != nil {
		return err
	}
	if count := d.countPartitionsAtRisk(nodeID); count > 0 && !force {
		return rpc.Errorf(rpc.FailedPrecondition,
			"node %q may hold the last copy of blocks in %d partitions; start it, wait for repair, or force the removal", nodeID, count)
	}
	d.updateNode(nodeID, func(node *Node) { node.State = placement.Removed })
	return nil
}

func newNotDrainedError(nodeID string, count int) error {
	return rpc.Errorf(rpc.FailedPrecondition, "node %q is up and has %d partitions or groups; drain it first", nodeID, count)
}

// checkReplaceable returns an error if the other nodes of the role could not serve without node.
func (d *draft) checkReplaceable(node *Node) error {
	others := slices.DeleteFunc(d.listPlacementNodes(node.Role), func(other placement.Node) bool { return other.ID == node.ID })
	requiredCount := placement.MemberCount
	switch node.Role {
	case RoleGateway:
		if node.IsUp() && !slices.ContainsFunc(others, func(other placement.Node) bool { return other.IsUp() && !other.IsDraining }) {
			return rpc.Errorf(rpc.FailedPrecondition, "node %q is the last gateway in service; add a gateway first", node.ID)
		}
		return nil
	case RoleMetadata:
		requiredCount = len(d.Groups[GroupID].Voters)
	}
	if count := placement.CountDomains(others); count < requiredCount {
		return rpc.Errorf(rpc.FailedPrecondition, "without node %q the %s nodes span %d failure domains, but %d are required; add a node first",
			node.ID, node.Role, count, requiredCount)
	}
	return nil
}

// countPartitionsAtRisk counts the partitions in which all three copies of a block may be on nodes
// that are not up, nodeID among them.
func (d *draft) countPartitionsAtRisk(nodeID string) int {
	count := 0
	for _, partition := range d.Table {
		sources := slices.Concat(partition.Members, partition.Standbys, partition.Unmerged)
		if !slices.Contains(sources, nodeID) {
			continue
		}
		if len(sources)-d.CountUp(sources) >= placement.MemberCount || d.CountUp(partition.Complete) == 0 {
			count++
		}
	}
	return count
}
