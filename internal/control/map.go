// Package control implements the control group (Raft group 0) and the client that every node runs.
//
// The group stores the cluster map, the users and devices, and the audit log. Its leader plans each
// change of the map and proposes the result as a delta against the version that it read; the state
// machine only applies deltas whose base version is current. Nodes receive the same deltas in the
// replies to their heartbeats.
package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/placement"
)

// GroupID is the Raft group of the control service. Journal shards are groups 1 to ShardCount.
const GroupID = 0

// Node roles, as stored in the map.
const (
	RoleStorage  = "storage"
	RoleMetadata = "metadata"
	RoleGateway  = "gateway"
)

// Node is a registered process of any role.
type Node struct {
	placement.Node
	Role string
	// Address is the advertised RPC address.
	Address string
	// Incarnation is a random number that changes each time the process starts.
	Incarnation uint64
}

// Group is the desired membership of one Raft group.
type Group = placement.Group

// Map is one immutable version of the cluster map.
type Map struct {
	// Version increases with every change. It is 0 until a node has received its first map.
	Version uint64
	// HistoryID changes when committed metadata may have been lost.
	HistoryID string
	// RecoveryEpoch identifies the last forced recovery of the control group that HistoryID accounts for.
	RecoveryEpoch uint64
	// GCEpoch starts at 1.
	GCEpoch uint64
	// GCEpochTime is the leader's wall time when GCEpoch was assigned.
	GCEpochTime time.Time
	// GCSuspended is the value of the setting gc.suspended in this version.
	GCSuspended bool
	// UploadTokenKey is the 32-byte secret with which gateways sign upload tokens.
	UploadTokenKey []byte
	// Settings holds the values that the operator has set.
	Settings map[string]string
	// Nodes holds every node that has ever registered, by ID, including removed ones.
	Nodes map[string]*Node
	Table placement.Table
	// Groups is indexed by group ID.
	Groups []Group
	// ExpectedStorageNodes must register before the first table of PartitionCount entries is made.
	ExpectedStorageNodes int
	PartitionCount       int
}

// ShardCount returns the number of journal shards.
func (m *Map) ShardCount() int { return max(len(m.Groups)-1, 0) }

// IsUp reports whether nodeID is registered and sends heartbeats.
func (m *Map) IsUp(nodeID string) bool {
	node := m.Nodes[nodeID]
	return node != nil && node.IsUp()
}

// ListNodes returns the nodes of role that are not removed, ordered by ID.
func (m *Map) ListNodes(role string) []*Node {
	var nodes []*Node
	for _, node := range m.Nodes {
		if node.Role == role && node.State != placement.Removed {
			nodes = append(nodes, node)
		}
	}
	// Shorter IDs sort first so that storage-2 precedes storage-10.
	slices.SortFunc(nodes, func(a, b *Node) int {
		return cmp.Or(cmp.Compare(len(a.ID), len(b.ID)), cmp.Compare(a.ID, b.ID))
	})
	return nodes
}

// CountUp returns how many of nodeIDs are up.
func (m *Map) CountUp(nodeIDs []string) int {
	count := 0
	for _, nodeID := range nodeIDs {
		if m.IsUp(nodeID) {
			count++
		}
	}
	return count
}

// isWritable reports whether the members and standbys of partition that are up, not full and not in
// excluded span three domains.
func (m *Map) isWritable(partition *placement.Partition, excluded map[string]bool) bool {
	domains := make(map[string]bool)
	for _, nodeID := range slices.Concat(partition.Members, partition.Standbys) {
		if node := m.Nodes[nodeID]; node.IsUp() && !node.IsFull && !excluded[nodeID] {
			domains[node.Domain] = true
		}
	}
	return len(domains) >= placement.MemberCount
}

// listPlacementNodes returns the nodes of role, removed ones included, ordered by ID.
func (m *Map) listPlacementNodes(role string) []placement.Node {
	var nodes []placement.Node
	for _, node := range m.Nodes {
		if node.Role == role {
			nodes = append(nodes, node.Node)
		}
	}
	slices.SortFunc(nodes, func(a, b placement.Node) int { return cmp.Compare(a.ID, b.ID) })
	return nodes
}

// countAssignments returns, by node ID, the number of partitions held and groups assigned.
func (m *Map) countAssignments() map[string]int {
	counts := make(map[string]int)
	for _, partition := range m.Table {
		for _, nodeID := range partition.Holders() {
			counts[nodeID]++
		}
	}
	for _, group := range m.Groups {
		for _, nodeID := range group.Voters {
			counts[nodeID]++
		}
	}
	return counts
}
