package control

import (
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/control/controlpb"
	"github.com/tessera-drive/tessera/internal/placement"
)

const (
	// correlationWindow is the time within which nodes that failed together are all marked down.
	// No node goes out earlier, so that a mass failure is recognized first.
	correlationWindow = heartbeatHoldTime + detectionInterval
	// minMassFailureNodes keeps the two failures that the block store tolerates from counting as a
	// mass failure in a small cluster.
	minMassFailureNodes = 3
	// A node is suspect after minDownDelay without a heartbeat, or reconnectTimeout after its
	// heartbeat was aborted.
	reconnectTimeout = 2 * detectionInterval
	// rateWindow is the period over which a node's repair rate is averaged.
	rateWindow = 2 * time.Second
)

type failurePolicy struct {
	downDelay, outDelay  time.Duration
	suspendOnMassFailure bool
}

// detector tracks heartbeats during one leader's term. It has no clock: time passes only in advance,
// and starts at zero, so a new leader gives every node the full timeout.
type detector struct {
	mutex sync.Mutex
	nodes map[string]*liveness
}

type liveness struct {
	silentFor time.Duration
	// downFor is the time in state Down; replaceableFor excludes the time up to the end of the
	// last mass failure.
	downFor, replaceableFor time.Duration
	isDisconnected          bool
	disconnectedFor         time.Duration
	stats                   *NodeStats
	mapVersion              uint64

	windowAge            time.Duration
	windowStartBytes     uint64
	repairBytesPerSecond float64
}

func newDetector() *detector { return &detector{nodes: make(map[string]*liveness)} }

func (d *detector) getLivenessLocked(nodeID string) *liveness {
	if d.nodes[nodeID] == nil {
		d.nodes[nodeID] = &liveness{}
	}
	return d.nodes[nodeID]
}

func (d *detector) recordHeartbeat(nodeID string, heartbeat *controlpb.Heartbeat) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node, repairedBytes := d.getLivenessLocked(nodeID), heartbeat.Stats.GetRepairedBytes()
	if node.stats == nil || repairedBytes < node.windowStartBytes {
		node.windowAge, node.windowStartBytes = 0, repairedBytes
	} else if node.windowAge >= rateWindow {
		node.repairBytesPerSecond = float64(repairedBytes-node.windowStartBytes) / node.windowAge.Seconds()
		node.windowAge, node.windowStartBytes = 0, repairedBytes
	}
	node.silentFor, node.downFor, node.replaceableFor, node.isDisconnected = 0, 0, 0, false
	node.stats, node.mapVersion = heartbeat.Stats, heartbeat.Position.GetMapVersion()
}

// recordDisconnect notes that the heartbeat with stats was aborted, unless a later one has arrived.
func (d *detector) recordDisconnect(nodeID string, stats *NodeStats) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if node := d.getLivenessLocked(nodeID); node.stats == stats {
		node.isDisconnected, node.disconnectedFor = true, 0
	}
}

func (d *detector) advance(current *Map, elapsed time.Duration) {
	hasMassFailure := current.HasMassFailure()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for nodeID, record := range current.Nodes {
		node := d.getLivenessLocked(nodeID)
		node.silentFor += elapsed
		node.disconnectedFor += elapsed
		node.windowAge += elapsed
		if record.State == placement.Down {
			node.downFor += elapsed
			node.replaceableFor += elapsed
		}
		if hasMassFailure && record.Role == RoleStorage {
			node.replaceableFor = 0
		}
	}
}

// findFailures returns the new state of each node that has become Down or Out.
func (d *detector) findFailures(current *Map, policy failurePolicy) map[string]placement.NodeState {
	failures := make(map[string]placement.NodeState)
	findUrgentNodes := sync.OnceValue(current.findLastCopyPeers)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	blockingNodes := d.findBlockingSuspectsLocked(current)
	for nodeID, record := range current.Nodes {
		node := d.getLivenessLocked(nodeID)
		downFor := node.downFor
		if policy.suspendOnMassFailure {
			downFor = node.replaceableFor
		}
		switch {
		case record.IsUp() && node.silentFor >= policy.downDelay:
			failures[nodeID] = placement.Down
		case blockingNodes[nodeID]:
			// The negative durations keep the node from also going out early.
			node.downFor, node.replaceableFor = node.silentFor-policy.downDelay, node.silentFor-policy.downDelay
			failures[nodeID] = placement.Down
		case record.State != placement.Down || downFor < correlationWindow:
		case downFor >= policy.outDelay || (record.Role == RoleStorage && findUrgentNodes()[nodeID]):
			failures[nodeID] = placement.Out
		}
	}
	return failures
}

// findBlockingSuspectsLocked returns the suspect storage nodes without which some partition cannot
// be written, provided that the other nodes can provide standbys. They go down before downDelay.
func (d *detector) findBlockingSuspectsLocked(current *Map) map[string]bool {
	suspects, otherDomains := make(map[string]bool), make(map[string]bool)
	for nodeID, record := range current.Nodes {
		switch node := d.getLivenessLocked(nodeID); {
		case record.Role != RoleStorage || !record.IsUp() || record.IsFull:
		case node.silentFor >= minDownDelay || (node.isDisconnected && node.disconnectedFor >= reconnectTimeout):
			suspects[nodeID] = true
		case !record.IsDraining:
			otherDomains[record.Domain] = true
		}
	}
	if len(suspects) == 0 || len(otherDomains) < placement.MemberCount {
		return nil
	}
	blocking := make(map[string]bool)
	for _, partition := range current.Table {
		if !current.isWritable(partition, suspects) {
			for _, nodeID := range slices.Concat(partition.Members, partition.Standbys) {
				blocking[nodeID] = suspects[nodeID]
			}
		}
	}
	return blocking
}

func (d *detector) listReports() *controlpb.NodeReports {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	reports := &controlpb.NodeReports{ByNode: make(map[string]*controlpb.NodeReport, len(d.nodes))}
	for nodeID, node := range d.nodes {
		reports.ByNode[nodeID] = &controlpb.NodeReport{
			Stats: node.stats, RepairBytesPerSecond: node.repairBytesPerSecond,
			MapVersion: node.mapVersion, IsDisconnected: node.isDisconnected,
		}
	}
	return reports
}

// findLastCopyPeers returns the members of the partitions that have exactly one member up.
func (m *Map) findLastCopyPeers() map[string]bool {
	peers := make(map[string]bool)
	for _, partition := range m.Table {
		if m.CountUp(partition.Members) == 1 {
			for _, nodeID := range partition.Members {
				peers[nodeID] = true
			}
		}
	}
	return peers
}

// HasMassFailure reports whether at least three storage nodes are down, and they are a third of the
// nodes in service or they make up whole domains with a twentieth of them. Such a failure is more
// likely a power or network outage than lost disks, and its repair could fill the remaining nodes.
func (m *Map) HasMassFailure() bool {
	downCounts, hasNodeUp := make(map[string]int), make(map[string]bool)
	nodeCount, downCount, downInWholeDomains := 0, 0, 0
	for _, node := range m.Nodes {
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
