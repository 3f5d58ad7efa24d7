package leader

import (
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

const (
	// correlationWindow is the time within which nodes that failed together are all marked down.
	// No node goes out earlier, so that a mass failure is recognized first.
	correlationWindow = control.HeartbeatHoldTime + detectionInterval
	// A node is suspect after MinDownDelay without a heartbeat, or reconnectTimeout after its
	// heartbeat was aborted.
	reconnectTimeout = 2 * detectionInterval
	// rateWindow is the period over which a node's repair rate is averaged.
	rateWindow = 2 * time.Second
	// Disk generations and decreases of unavailability are committed in the last second of each batchPeriod.
	batchPeriod = 30 * time.Second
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
	age   time.Duration
}

type liveness struct {
	availability
	silentFor time.Duration
	// downFor is the time for which this leader has seen the node in state Down.
	downFor time.Duration
	// sender is the incarnation that reported stats.
	sender          uint64
	isDisconnected  bool
	disconnectedFor time.Duration
	stats           *control.NodeStats
	mapVersion      uint64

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
	if !heartbeat.Stats.GetIsUnusable() {
		node.silentFor, node.isDisconnected = 0, false
	}
	node.stats, node.sender, node.mapVersion = heartbeat.Stats, heartbeat.Node.Incarnation, heartbeat.Position.GetMapVersion()
}

func (d *detector) recordProbe(nodeID, failure string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.getLivenessLocked(nodeID).probeFailure = failure
}

// isRunning reports whether the process that record describes is presumed to exist.
func (d *detector) isRunning(record *clustermap.Node, policy failurePolicy) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return record.IsUp() || (record.Fault != "" && d.getLivenessLocked(record.ID).silentFor < policy.downDelay)
}

// recordDisconnect notes that the heartbeat with stats was aborted, unless a later one has arrived.
func (d *detector) recordDisconnect(nodeID string, stats *control.NodeStats) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if node := d.getLivenessLocked(nodeID); node.stats == stats {
		node.isDisconnected, node.disconnectedFor = true, 0
	}
}

func (d *detector) advance(current *clustermap.Map, policy failurePolicy, elapsed time.Duration) {
	hasMassFailure := current.HasMassFailure()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.age += elapsed
	for nodeID, record := range current.Nodes {
		node := d.getLivenessLocked(nodeID)
		if record.State == placement.Removed {
			*node = liveness{}
			continue
		}
		node.loadCheckpoint(record, policy)
		node.silentFor += elapsed
		node.disconnectedFor += elapsed
		node.windowAge += elapsed
		if record.Role == clustermap.RoleStorage {
			node.advanceProbation(record, policy, elapsed, node.silentFor >= control.MinDownDelay || node.isDisconnected)
			node.advanceOpening(policy, elapsed, node.stats.GetIsOpening(), node.silentFor >= policy.downDelay)
		}
		if record.State == placement.Down {
			if node.downFor += elapsed; node.downFor > 0 && node.openingGrace == 0 {
				node.addUnavailability(elapsed, policy)
			}
		}
		if record.State == placement.Out {
			node.limitUnavailability(policy)
		} else if record.IsUp() && node.probation == 0 && node.silentFor < control.MinDownDelay {
			node.addUnavailability(-elapsed/decayDivisor, policy)
		}
		if hasMassFailure && record.Role == clustermap.RoleStorage {
			node.replaceableFor = 0
		}
	}
}

// findChanges returns the new record of each node whose state has changed or whose counters are due.
func (d *detector) findChanges(current *clustermap.Map, policy failurePolicy) (changes []clustermap.Node) {
	isOpening := func(nodeID string) bool { return d.getLivenessLocked(nodeID).openingGrace > 0 }
	findUrgentNodes := sync.OnceValue(func() map[string]bool { return findLastCopyPeers(current, isOpening) })
	hasMassFailure := current.HasMassFailure()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	blockingNodes := d.findBlockingSuspectsLocked(current)
	for nodeID, record := range current.Nodes {
		if record.State == placement.Removed {
			continue
		}
		node, next := d.getLivenessLocked(nodeID), *record
		node.loadCheckpoint(record, policy)
		waitedFor := node.unavailableFor
		if policy.suspendOnMassFailure {
			waitedFor = node.replaceableFor
		}
		if next.Fault = node.fault; next.Fault != "" && isOpening(nodeID) {
			next.Fault = "it is opening its block store"
		}
		switch {
		case record.Fault != "" && next.Fault == "":
			next.State, next.IsOverdue = placement.Up, false
		case record.IsUp() && (node.silentFor >= policy.downDelay || next.Fault != ""):
			node.downFor, next.State = 0, placement.Down
		case blockingNodes[nodeID]:
			// The negative duration keeps the node from also going out early.
			node.downFor, next.State = node.silentFor-policy.downDelay, placement.Down
		case record.State != placement.Down || node.downFor < correlationWindow || isOpening(nodeID):
		case waitedFor < correlationWindow:
			isOverdue := hasMassFailure && record.Role == clustermap.RoleStorage && node.unavailableFor >= min(policy.outDelay, overdueDelay)
			next.IsOverdue = next.IsOverdue || isOverdue
		case waitedFor >= policy.outDelay || (record.Role == clustermap.RoleStorage && findUrgentNodes()[nodeID]):
			next.State = placement.Out
		}
		isBatchDue := d.age%batchPeriod >= batchPeriod-time.Second
		node.storeCheckpoint(&next, policy, isBatchDue)
		if disk := node.stats.GetDisk(); isBatchDue && node.sender == record.Incarnation && disk.GetId() == record.DiskID {
			next.DiskGeneration = max(next.DiskGeneration, disk.GetGeneration())
		}
		if next != *record {
			changes = append(changes, next)
		}
	}
	return changes
}

// findBlockingSuspectsLocked returns the suspect storage nodes without which some partition cannot
// be written, provided that the other nodes can provide standbys. They go down before downDelay.
func (d *detector) findBlockingSuspectsLocked(current *clustermap.Map) map[string]bool {
	suspects, otherDomains := make(map[string]bool), make(map[string]bool)
	for nodeID, record := range current.Nodes {
		switch node := d.getLivenessLocked(nodeID); {
		case record.Role != clustermap.RoleStorage || !record.IsUp() || record.IsFull:
		case node.silentFor >= control.MinDownDelay || (node.isDisconnected && node.disconnectedFor >= reconnectTimeout):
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
		if !current.IsWritable(partition, suspects) {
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

// findLastCopyPeers returns the members of the partitions that have one member up, or whose other
// members are still copying from one complete holder. It skips those with a member that is about to serve.
func findLastCopyPeers(m *clustermap.Map, isOpening func(nodeID string) bool) map[string]bool {
	peers := make(map[string]bool)
	for _, partition := range m.Table {
		if slices.ContainsFunc(partition.Members, func(nodeID string) bool { return !m.IsUp(nodeID) && isOpening(nodeID) }) {
			continue
		}
		upCount := m.CountUp(partition.Members)
		if upCount == 1 || (upCount == 2 && m.CountUp(partition.Complete) <= 1 && m.CountCopies(partition) == 1) {
			for _, nodeID := range partition.Members {
				peers[nodeID] = true
			}
		}
	}
	return peers
}
