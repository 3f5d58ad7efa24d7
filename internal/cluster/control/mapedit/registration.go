package mapedit

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// announcementClusterVersion is the first cluster version in which a new gateway must announce itself.
const announcementClusterVersion = 4

// ApplyHeartbeat returns n with the attributes that a node states about itself. The node becomes Up
// unless it has a fault, which only sustained service clears.
func ApplyHeartbeat(n clustermap.Node, heartbeat *controlpb.Heartbeat, clusterVersion uint32) clustermap.Node {
	sender := clustermap.DecodeNode(heartbeat.Node)
	// A process reaches its start generation only after it has registered. Later generations wait for a batch.
	disk := heartbeat.Stats.GetDisk()
	if disk != nil && (disk.Id != n.DiskID || sender.Incarnation != n.Incarnation || n.DiskGeneration < disk.StartGeneration) {
		n.DiskID, n.DiskGeneration = disk.Id, disk.Generation
	}
	n.ID, n.Role, n.Address, n.Domain, n.Host = sender.ID, sender.Role, sender.Address, sender.Domain, sender.Host
	if clusterVersion >= clustermap.SitesClusterVersion {
		n.Site = sender.Site
	}
	// Without --weight a node keeps its weight, in proportion to the size of its disk.
	n.Weight, n.DiskBytes = cmp.Or(sender.Weight, n.ScaleWeight(sender.DiskBytes)), sender.DiskBytes
	n.URL, n.Incarnation, n.IsFull = sender.URL, sender.Incarnation, sender.IsFull
	n.IsUnannounced = n.IsUnannounced && !heartbeat.IsAnnounced
	if n.Fault == "" {
		n.State, n.IsOverdue = placement.Up, false
	}
	return n
}

// RegisterNode records a node as it describes itself in a heartbeat.
func (b *Builder) RegisterNode(heartbeat *controlpb.Heartbeat) error {
	var node clustermap.Node
	previous := b.Nodes[heartbeat.Node.Id]
	if previous != nil {
		node = *previous
	}
	node = ApplyHeartbeat(node, heartbeat, b.GetClusterVersion())
	if previous == nil && node.Role == clustermap.RoleGateway {
		node.IsUnannounced = b.GetClusterVersion() >= announcementClusterVersion
	}
	if previous == nil && node.Weight == 0 {
		node.Weight = b.ComputeDefaultWeight(node.DiskBytes)
	}
	if previous != nil && previous.Incarnation == node.Incarnation && b.checkRegistration(previous, node) != nil {
		// The process started before the cluster version had sites. A refusal would make a finalization stop it.
		node.Site = previous.Site
	}
	if err := b.checkRegistration(previous, node); err != nil {
		return err
	}
	if previous == nil && (heartbeat.Stats.GetHadSegments() || heartbeat.Stats.GetBlockCount() > 0) {
		if err := b.admitUnknownDisk(node.ID); err != nil {
			return err
		}
	}
	if err := b.relabelHost(previous, node); err != nil {
		return err
	}
	if previous != nil && control.HasLostDisk(previous, heartbeat) {
		b.LostDisks[node.ID], b.ChangedRoles[node.Role] = true, true
	}
	if previous != nil && node.Role == clustermap.RoleStorage && previous.DiskID == 0 && node.DiskID != 0 {
		b.distrustUnrecordedDisk(node.ID)
	}
	b.PutNode(node)
	return nil
}

// distrustUnrecordedDisk applies to a node's first start after version 1. That version recorded neither
// disk IDs, so this disk may be another one, nor the removed node from which a member has yet to be repaired.
func (b *Builder) distrustUnrecordedDisk(nodeID string) {
	var suspects []uint32
	for index, partition := range b.Table {
		if partition.IsCurrent(nodeID) {
			suspects = append(suspects, uint32(index))
		}
		if partition.IsMember(nodeID) && !partition.IsComplete(nodeID) {
			b.Table[index] = partition.WithDamage(nodeID, b.Version, b.GCEpoch)
		}
	}
	b.addSuspects(suspects)
}

// checkRegistration returns an error if node cannot follow previous, which is nil for a new node.
func (b *Builder) checkRegistration(previous *clustermap.Node, node clustermap.Node) error {
	if node.ID == "" || node.Weight < 0 || math.IsNaN(node.Weight) || math.IsInf(node.Weight, 0) {
		return rpc.Errorf(rpc.FailedPrecondition, "node ID %q or weight %v is invalid", node.ID, node.Weight)
	}
	if previous != nil && previous.State == placement.Removed {
		return rpc.Errorf(rpc.FailedPrecondition,
			"node %q was removed from the cluster; use a new node ID, or `tessera node import` to copy the blocks from its disk", node.ID)
	}
	if previous != nil && previous.Role != node.Role {
		return rpc.Errorf(rpc.FailedPrecondition, "node %q is registered with role %s; use a new node ID to change it", node.ID, previous.Role)
	}
	if !changesTopology(previous, node) {
		return nil
	}
	current := b.ListPlacementNodes(node.Role)
	next := slices.DeleteFunc(slices.Clone(current), func(other placement.Node) bool {
		return other.ID == node.ID || isRelabeledWith(previous, node, other)
	})
	next = append(next, node.Node)
	if err := placement.CheckTopology(next); err != nil {
		return rpc.Errorf(rpc.FailedPrecondition, "%v", err)
	}
	if count := placement.CountDomains(next); count < placement.CountDomains(current) && count < b.countRequiredDomains(node.Role) {
		return rpc.Errorf(rpc.FailedPrecondition, "with node %q in domain %q the %s nodes span %d failure domains, but %d are required",
			node.ID, node.Domain, node.Role, count, b.countRequiredDomains(node.Role))
	}
	return b.checkSiteTolerance(node.Role, next, fmt.Sprintf("with node %q in domain %q of site %q", node.ID, node.Domain, node.Site))
}

func changesTopology(previous *clustermap.Node, node clustermap.Node) bool {
	return node.Role != clustermap.RoleGateway &&
		(previous == nil || previous.Host != node.Host || previous.Domain != node.Domain || previous.Site != node.Site)
}

// isRelabeledWith reports whether other, a node of the same role, stays on the host of node with labels that contradict its new ones.
func isRelabeledWith(previous *clustermap.Node, node clustermap.Node, other placement.Node) bool {
	isSibling := previous != nil && previous.Host == node.Host && node.Host != "" && other.Host == node.Host && other.ID != node.ID && other.State != placement.Removed
	return isSibling && (other.Domain != node.Domain || (other.Site != node.Site && other.Site != "" && node.Site != ""))
}

// relabelHost gives the corrected labels of node to the other nodes of its role and host, because a host is in one domain and one site.
func (b *Builder) relabelHost(previous *clustermap.Node, node clustermap.Node) error {
	if !changesTopology(previous, node) {
		return nil
	}
	siblings := slices.DeleteFunc(b.ListPlacementNodes(node.Role), func(other placement.Node) bool { return !isRelabeledWith(previous, node, other) })
	if index := slices.IndexFunc(siblings, func(other placement.Node) bool { return other.IsUp() }); index >= 0 {
		// The node repeats its heartbeat after this code, until the sibling is marked down.
		return rpc.Errorf(rpc.AlreadyExists, "node %q on host %q is up in domain %q; stop it before node %q changes the host's domain or site",
			siblings[index].ID, node.Host, siblings[index].Domain, node.ID)
	}
	for _, sibling := range siblings {
		b.updateNode(sibling.ID, func(other *clustermap.Node) { other.Domain, other.Site = node.Domain, node.Site })
	}
	return nil
}
