// Package clustermap defines the cluster map, which says what nodes exist and what each holds, and the deltas between its versions.
package clustermap

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
)

// ControlGroupID is the Raft group of the control service. Journal shards are groups 1 to ShardCount.
const ControlGroupID = 0

// Node roles, as stored in the map.
const (
	RoleStorage  = "storage"
	RoleMetadata = "metadata"
	RoleGateway  = "gateway"
)

// SitesClusterVersion is the first cluster version in which the map has the sites of nodes.
const SitesClusterVersion = 4

// GCSuspended is the setting that Map.GCSuspended holds.
var GCSuspended = settings.Bool("gc.suspended", false,
	"Start no garbage collection cycle. Set automatically when the history ID changes.")

// Node is a registered process of any role.
type Node struct {
	placement.Node
	Role string
	// Address is the advertised RPC address.
	Address string
	// URL is the base URL at which devices reach a gateway.
	URL string
	// Incarnation is a random number that changes each time the process starts. A restore sets it to 0.
	Incarnation uint64
	// DiskID and DiskGeneration are those of controlpb.DiskState. DiskID is 0 if unknown.
	DiskID, DiskGeneration uint64
	// DiskBytes is the size of a storage node's filesystem when the process started, or 0 if unknown.
	DiskBytes uint64
	// UnavailableFor is the time spent Down, less a share of the sustained service since. ReplaceableFor
	// excludes the time up to the end of the last mass failure. Both lag the leader's values.
	UnavailableFor, ReplaceableFor time.Duration
	// Fault is the reason for which heartbeats do not bring the node up, or empty.
	Fault string
	// IsUnannounced marks a new gateway that does not serve yet, because a forced recovery could overlook it.
	IsUnannounced bool
}

// Group is the desired membership of one Raft group.
type Group = placement.Group

// Map is one immutable version of the cluster map.
type Map struct {
	// Version increases with every change. It is 0 until a node has received its first map.
	Version uint64
	// FinalizedVersion is 0 at api.BaseClusterVersion; see GetClusterVersion. TargetVersion is the version of the last
	// finalization that has started, or 0. No node of a release below it may run.
	FinalizedVersion, TargetVersion uint32
	// HistoryID changes when committed metadata may have been lost.
	HistoryID string
	// HistoryUnixMs is when a restore or forced recovery assigned HistoryID, or 0.
	HistoryUnixMs int64
	// RecoveryEpoch identifies the last forced recovery of the control group that HistoryID accounts for.
	RecoveryEpoch uint64
	// GroupEpochs holds, by group ID, the highest recovery epoch in which a shard has had a leader. It may be empty.
	GroupEpochs []uint64
	// Lineage is the group.Lineage of the cluster's replicas.
	Lineage uint64
	// AncestorLineages are those that a node derives if it missed a forced recovery between a restore of format version 1 and the upgrade.
	AncestorLineages []uint64
	// RetainedGrants holds, by digest, the grants whose revocation a history has refused to repeat. Each value is that history's number plus 1.
	RetainedGrants map[uint64]uint64
	// GCEpoch starts at 1.
	GCEpoch uint64
	// GCEpochTime is the leader's wall time when GCEpoch was assigned.
	GCEpochTime time.Time
	// PinExpiryCount is the number of epochs, up to GCEpoch, since a GC cycle last ended one that had lasted GCGracePeriod.
	PinExpiryCount uint64
	// GCSuspended is the value of the setting gc.suspended in this version.
	GCSuspended bool
	// Secret is empty on storage nodes.
	Secret Secret
	// Settings holds the values that the operator has set.
	Settings map[string]string
	// Nodes holds every node that has ever registered, by ID, including removed ones.
	Nodes map[string]*Node
	Table placement.Table
	// Losses is immutable like the rest of the map.
	Losses Losses
	// Groups is indexed by group ID.
	Groups []Group
	// BaseShardCount is 0 until the first split starts. It and Splits form the result of GetRoutes.
	BaseShardCount int
	Splits         []routing.Split
	// PendingSplits are started and not finished, whether published or not.
	PendingSplits []routing.Split
	// ExpectedStorageNodes must register before the first table of PartitionCount entries is made.
	ExpectedStorageNodes int
	PartitionCount       int
	// PartitionsPerCopyset is that of placement.Input. It is 0 in a cluster that version 1 created.
	PartitionsPerCopyset int
}

// GetClusterVersion returns the version of the formats that nodes write. Every node supports it.
func (m *Map) GetClusterVersion() uint32 { return max(m.FinalizedVersion, api.BaseClusterVersion) }

// ShardCount returns the number of groups for journal shards. GetRoutes tells which of them hold namespaces.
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

// GetLiveness is the placement.Liveness of the map.
func (m *Map) GetLiveness(nodeID string) (domain string, isLive bool) {
	node := m.Nodes[nodeID]
	return node.Domain, node.IsUp()
}

// CountCopies returns the number of copies on nodes that are up that every block of partition is known to have.
func (m *Map) CountCopies(partition *placement.Partition) int {
	return partition.CountCopies(m.GetLiveness)
}

// NeedsVerification reports whether partition awaits agent.Client.ReportVerified, and its members can be checked.
func (m *Map) NeedsVerification(partition *placement.Partition) bool {
	return partition.NeedsVerification() && m.CountUp(partition.Members) == placement.MemberCount
}

// IsWritable reports whether the members and standbys of partition that are up, not full and not in
// excluded span three domains.
func (m *Map) IsWritable(partition *placement.Partition, excluded map[string]bool) bool {
	domains := make(map[string]bool)
	for _, nodeID := range slices.Concat(partition.Members, partition.Standbys) {
		if node := m.Nodes[nodeID]; node.IsUp() && !node.IsFull && !excluded[nodeID] {
			domains[node.Domain] = true
		}
	}
	return len(domains) >= placement.MemberCount
}

// ListPlacementNodes returns the nodes of role, removed ones included, ordered by ID.
func (m *Map) ListPlacementNodes(role string) []placement.Node {
	var nodes []placement.Node
	for _, node := range m.Nodes {
		if node.Role == role {
			nodes = append(nodes, node.Node)
		}
	}
	slices.SortFunc(nodes, func(a, b placement.Node) int { return cmp.Compare(a.ID, b.ID) })
	return nodes
}

// IsDraining is false for a node that m lacks.
func (m *Map) IsDraining(nodeID string) bool {
	node := m.Nodes[nodeID]
	return node != nil && node.IsDraining
}

// CountAssignments returns, by node ID, the number of partitions held and groups assigned.
func (m *Map) CountAssignments() map[string]int {
	counts := make(map[string]int)
	for _, partition := range m.Table {
		for _, nodeID := range partition.ListStoringNodes() {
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

// ListGatewayURLs returns the distinct URLs at which devices reach gateways, without those that are out.
func (m *Map) ListGatewayURLs() []string {
	urls := []string{}
	for _, gateway := range m.Nodes {
		if gateway.URL != "" && (gateway.State == placement.Up || gateway.State == placement.Down) {
			urls = append(urls, strings.TrimRight(gateway.URL, "/"))
		}
	}
	slices.Sort(urls)
	return slices.Compact(urls)
}

// ListAddresses returns the RPC addresses of the nodes with role, up or not. The caller owns the result.
func (m *Map) ListAddresses(role string) (addresses []string) {
	for _, node := range m.ListNodes(role) {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

// minMassFailureNodes keeps the two failures that the block store tolerates from counting as a
// mass failure in a small cluster.
const minMassFailureNodes = 3

// HasMassFailure reports whether at least three storage nodes are down, and they are a third of the
// nodes in service or they make up whole domains with a twentieth of them. Such a failure is more
// likely a power or network outage than lost disks, and its repair could fill the remaining nodes.
func (m *Map) HasMassFailure() bool {
	downCounts, hasNodeUp := make(map[string]int), make(map[string]bool)
	nodeCount, downCount, downInWholeDomains := 0, 0, 0
	ignoresUnregistered := m.hasRestartedAfterRestore()
	for _, node := range m.Nodes {
		if ignoresUnregistered && node.Incarnation == 0 {
			continue // It may have been removed after the backup.
		}
		if node.Role == RoleStorage && node.IsUp() {
			nodeCount++
			hasNodeUp[node.Domain] = true
		} else if node.Role == RoleStorage && node.State == placement.Down {
			nodeCount++
			downCounts[node.Domain]++
		}
	}
	for domain, count := range downCounts {
		downCount += count
		if !hasNodeUp[domain] {
			downInWholeDomains += count
		}
	}
	return (downCount >= minMassFailureNodes && 3*downCount >= nodeCount) ||
		(downInWholeDomains >= minMassFailureNodes && 20*downInWholeDomains >= nodeCount)
}
