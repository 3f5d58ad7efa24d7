package leader

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/mapedit"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	detectionInterval = 250 * time.Millisecond
	// maxQueuedEdits exceeds one registration and one report batch for each of 4,000 nodes.
	maxQueuedEdits = 16384
	// Moves and disk usage change without a change of any node, so the table is also planned periodically.
	// The interval grows with the table, which keeps planning to a few percent of one core.
	minPlanInterval          = 2 * detectionInterval
	planIntervalPerPartition = 250 * time.Microsecond
	// mapErrorLifetime ends the alarm for a failed proposal that is never repeated.
	mapErrorLifetime = time.Minute
)

// leader is the only writer of the map during one Raft term. It applies all queued edits and the
// failure detector's verdicts to one mapedit.Builder, plans, and commits the result as one entry.
type leader struct {
	service *Service
	// term ends when this node stops leading.
	term  context.Context
	edits chan *edit
	// reports are committed only at ticks, because every map version is sent to every node.
	reports  chan *edit
	detector *detector
	// recoveryEpoch is constant during a term.
	recoveryEpoch uint64
	// administrationVersion starts at a random number in each term. Only edits use it.
	administrationVersion uint64

	// These times are ages of the detector.
	planTime, sampleTime time.Duration
	// mutex guards the fields below, which status reads.
	mutex        sync.Mutex
	growth       growthHistory
	mapError     error
	mapErrorTime time.Time
}

type edit struct {
	// apply must leave the builder unchanged if it returns an error.
	apply func(*mapedit.Builder) error
	// auditEvents are committed with the edit if apply returns nil.
	auditEvents []*accounts.AuditEvent
	result      chan error
}

func newLeader(term context.Context, service *Service, recoveryEpoch uint64) *leader {
	return &leader{
		administrationVersion: rand.Uint64()>>1 + 1,
		service:               service, term: term, detector: newDetector(), recoveryEpoch: recoveryEpoch,
		edits: make(chan *edit, maxQueuedEdits), reports: make(chan *edit, maxQueuedEdits),
	}
}

func (l *leader) run() {
	var probes sync.WaitGroup
	defer probes.Wait()
	probes.Go(func() {
		prober{pool: l.service.probePool, getMap: l.service.LocalMap, record: l.detector.recordProbe}.run(l.term)
	})
	ticker := time.NewTicker(detectionInterval)
	defer ticker.Stop()
	for {
		var batch []*edit
		select {
		case first := <-l.edits:
			batch = append(batch, first)
			for range len(l.edits) {
				batch = append(batch, <-l.edits)
			}
		case <-ticker.C:
			// A ticker drops ticks while this process is paused or starved, so that time does not
			// count against the nodes whose heartbeats were not read.
			l.detector.advance(l.service.LocalMap(), l.getPolicy(), detectionInterval)
			l.sampleGrowth()
			for range len(l.reports) {
				batch = append(batch, <-l.reports)
			}
		case <-l.term.Done():
			return
		}
		if len(batch) > 0 || l.isPlanDue() || l.isVersionChangeDue() || l.needsNewHistory(l.service.LocalMap()) || len(l.detector.findChanges(l.service.LocalMap(), l.getPolicy())) > 0 {
			l.commitEdits(batch)
		}
	}
}

func (l *leader) isPlanDue() bool {
	partitionCount := len(l.service.LocalMap().Table)
	return partitionCount > 0 && l.detector.age-l.planTime >= max(minPlanInterval, time.Duration(partitionCount)*planIntervalPerPartition)
}

func (l *leader) sampleGrowth() {
	if l.detector.age-l.sampleTime < growthSampleInterval {
		return
	}
	current := l.service.LocalMap()
	storedBytes := mapedit.MeasureSpace(current, l.detector.listReports().ByNode).PartitionBytes * float64(len(current.Table))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sampleTime = l.detector.age; storedBytes > 0 { // It is 0 until a storage node has reported to this leader.
		l.growth = l.growth.withSample(storedBytes)
	}
}

func (l *leader) listReports() *controlpb.NodeReports {
	reports := l.detector.listReports()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	reports.GrowthBytesPerSecond = l.growth.computeBytesPerSecond()
	if l.mapError != nil && time.Since(l.mapErrorTime) < mapErrorLifetime {
		reports.MapError = l.mapError.Error()
	}
	return reports
}

// needsNewHistory reports whether the group was force-recovered after current was committed. The leader
// then changes the history ID itself, because the node that forced the recovery may have crashed.
func (l *leader) needsNewHistory(current *clustermap.Map) bool {
	return current.Version > 0 && current.RecoveryEpoch != l.recoveryEpoch
}

func (l *leader) getPolicy() failurePolicy {
	store := l.service.runtime.Settings
	return failurePolicy{
		downDelay: control.DownDelay.Get(store), outDelay: control.OutDelay.Get(store), suspendOnMassFailure: control.SuspendOnMassFailure.Get(store),
	}
}

// commitFailures commits the storage nodes that went down without the table, so that writers avoid them
// however long its change takes. It returns the builder that follows, with the detector's other changes.
// A node that comes up must instead share its entry with the new versions of its partitions.
func (l *leader) commitFailures(base *clustermap.Map) (*clustermap.Map, *mapedit.Builder, error) {
	changes, failures := l.detector.findChanges(base, l.getPolicy()), mapedit.NewBuilder(base, l.service.Clock.Now())
	for _, node := range changes {
		if node.Role == clustermap.RoleStorage && node.State == placement.Down && base.IsUp(node.ID) {
			failures.PutNode(node)
		}
	}
	if failures.ChangedRoles[clustermap.RoleStorage] && !l.needsNewHistory(base) {
		if err := l.proposeDelta(base, failures, nil); err != nil {
			return nil, nil, err
		}
		base = &failures.Map
	}
	next := mapedit.NewBuilder(base, l.service.Clock.Now())
	next.ChangedRoles[clustermap.RoleStorage] = failures.ChangedRoles[clustermap.RoleStorage] || l.isPlanDue()
	next.Reports = l.detector.listReports().ByNode
	next.Space = mapedit.MeasureSpace(base, next.Reports)
	for _, node := range changes {
		next.PutNode(node)
	}
	return base, next, nil
}

func (l *leader) commitEdits(batch []*edit) {
	refusals := make([]error, len(batch))
	var next *mapedit.Builder
	base, err := l.service.readMap(l.term)
	if err == nil {
		base, next, err = l.commitFailures(base)
	}
	if err == nil {
		err = adoptLineage(next, l.service.replica)
	}
	if err == nil {
		if l.needsNewHistory(base) {
			next.RecoveryEpoch = l.recoveryEpoch
			next.StartNewHistory(control.GenerateHistoryID())
		}
		var auditEvents []*accounts.AuditEvent
		for index, queued := range batch {
			if refusals[index] = queued.apply(next); refusals[index] == nil {
				auditEvents = append(auditEvents, queued.auditEvents...)
			}
		}
		next.AdvanceVersions()
		if next.PlanAssignments(); next.ChangedRoles[clustermap.RoleStorage] {
			l.planTime = l.detector.age
		}
		err = l.proposeDelta(base, next, auditEvents)
	}
	for index, queued := range batch {
		if err != nil {
			refusals[index] = err
		}
		queued.result <- refusals[index]
	}
}

func (l *leader) proposeDelta(base *clustermap.Map, next *mapedit.Builder, auditEvents []*accounts.AuditEvent) error {
	delta := next.ComputeDelta(base)
	if delta == nil && len(auditEvents) == 0 {
		return nil
	}
	err := control.ExecuteInFragments(&controlpb.Command{MapDelta: delta, AuditEvents: auditEvents}, func(command *controlpb.Command) error {
		_, err := l.service.executeCommand(l.term, command)
		return err
	})
	l.mutex.Lock()
	l.mapError, l.mapErrorTime = err, time.Now()
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	for _, record := range delta.GetNodes() {
		node, previous := next.Nodes[record.Id], base.Nodes[record.Id]
		if previous == nil || previous.Node != node.Node || previous.Incarnation != node.Incarnation || next.LostDisks[node.ID] {
			l.service.runtime.Logger.Info("node changed", "node_id", node.ID, "state", node.State.String(), "draining", node.IsDraining,
				"full", node.IsFull, "fault", node.Fault, "lost_disk", next.LostDisks[node.ID],
				"map_version", delta.Version, "changed_partitions", len(delta.Partitions))
		}
	}
	return nil
}

// submitEdit returns once the effect of apply is committed.
func (l *leader) submitEdit(ctx context.Context, queue chan<- *edit, apply func(*mapedit.Builder) error, auditEvents ...*accounts.AuditEvent) error {
	queued := &edit{apply: apply, auditEvents: auditEvents, result: make(chan error, 1)}
	select {
	case queue <- queued:
	default:
		return rpc.Errorf(rpc.Overloaded, "%d changes of the cluster map are queued", maxQueuedEdits)
	}
	select {
	case err := <-queued.result:
		return err
	case <-l.term.Done():
		return l.service.newNotLeaderError()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// recordHeartbeat registers the sender if the map does not describe it, and resets its timeout.
func (l *leader) recordHeartbeat(ctx context.Context, heartbeat *controlpb.Heartbeat) error {
	if err := checkNodeVersion(l.service.LocalMap(), heartbeat.Stats); err != nil {
		return err
	}
	sender, isUnusable := heartbeat.Node, heartbeat.Stats.GetIsUnusable()
	if known := l.service.LocalMap().Nodes[sender.Id]; known != nil && known.State != placement.Removed {
		if known.Address != sender.Address && l.detector.isRunning(known, l.getPolicy()) {
			return rpc.Errorf(rpc.AlreadyExists, "node ID %q is in use by the process at %s", sender.Id, known.Address)
		}
		if isUnusable || mapedit.ApplyHeartbeat(*known, heartbeat, l.service.LocalMap().GetClusterVersion()) == *known {
			l.detector.recordHeartbeat(known.ID, heartbeat)
			return nil
		}
	} else if known == nil && isUnusable {
		return nil
	}
	return l.submitEdit(ctx, l.edits, func(next *mapedit.Builder) error {
		err := next.RegisterNode(heartbeat)
		if err == nil {
			l.detector.recordHeartbeat(clustermap.InternString(sender.Id), heartbeat)
		}
		return err
	})
}

// adoptLineage records the lineage that the replicas of a restore of format version 1 have derived. That restore
// only incremented the backup's history number, which the forced recoveries of the replaced cluster may have exceeded.
func adoptLineage(next *mapedit.Builder, replica Replica) error {
	lineage := replica.Status().Lineage
	if next.Lineage != 0 || lineage == 0 {
		return nil
	}
	next.Lineage, next.Version = uint64(lineage), max(next.Version, next.GetClockVersion())
	return replica.View(func(stored kv.Reader) error {
		for _, historyID := range accounts.ListHistoriesSinceRestore(stored) {
			next.AncestorLineages = append(next.AncestorLineages, uint64(group.NewDerivedLineage(historyID)))
		}
		return stored.Err()
	})
}

func (l *leader) isVersionChangeDue() bool {
	current := l.service.LocalMap()
	if current.Version == 0 || current.FinalizedVersion == api.LatestClusterVersion {
		return false
	}
	targetVersion, finalizedVersion := mapedit.NodeVersions{Map: current, Reports: l.detector.listReports().ByNode}.PlanVersions()
	return targetVersion != current.TargetVersion || finalizedVersion != current.FinalizedVersion
}

// checkNodeVersion refuses a release below the target. The code makes the node exit.
func checkNodeVersion(current *clustermap.Map, stats *control.NodeStats) error {
	if version := max(stats.GetSupportedVersion(), api.BaseClusterVersion); version < current.TargetVersion {
		return rpc.Errorf(rpc.FailedPrecondition, "the cluster was finalized at version %d, and this node's release supports up to version %d; upgrade it",
			current.TargetVersion, version)
	}
	return nil
}
