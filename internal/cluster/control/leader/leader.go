package control

import (
	"context"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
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
// failure detector's verdicts to one draft, plans, and commits the result as one entry.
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

	// These times are ages of the detector.
	planTime, sampleTime time.Duration
	// mutex guards the fields below, which status reads.
	mutex        sync.Mutex
	growth       growthHistory
	mapError     error
	mapErrorTime time.Time
}

type edit struct {
	// apply must leave the draft unchanged if it returns an error.
	apply func(*draft) error
	// auditEvents are committed with the draft if apply returns nil.
	auditEvents []*accounts.AuditEvent
	result      chan error
}

func newLeader(term context.Context, service *Service, recoveryEpoch uint64) *leader {
	return &leader{
		service: service, term: term, detector: newDetector(), recoveryEpoch: recoveryEpoch,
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
	storedBytes := measureSpace(current, l.detector.listReports().ByNode).PartitionBytes * float64(len(current.Table))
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
		downDelay: DownDelay.Get(store), outDelay: OutDelay.Get(store), suspendOnMassFailure: SuspendOnMassFailure.Get(store),
	}
}

// commitFailures commits the storage nodes that went down without the table, so that writers avoid them
// however long its change takes. It returns the draft that follows, with the detector's other changes.
// A node that comes up must instead share its entry with the new versions of its partitions.
func (l *leader) commitFailures(base *clustermap.Map) (*clustermap.Map, *draft, error) {
	changes, failures := l.detector.findChanges(base, l.getPolicy()), newDraft(base, l.service.Clock.Now())
	for _, node := range changes {
		if node.Role == clustermap.RoleStorage && node.State == placement.Down && base.IsUp(node.ID) {
			failures.putNode(node)
		}
	}
	if failures.changedRoles[clustermap.RoleStorage] && !l.needsNewHistory(base) {
		if err := l.proposeDelta(base, failures, nil); err != nil {
			return nil, nil, err
		}
		base = &failures.Map
	}
	next := newDraft(base, l.service.Clock.Now())
	next.changedRoles[clustermap.RoleStorage] = failures.changedRoles[clustermap.RoleStorage] || l.isPlanDue()
	next.reports = l.detector.listReports().ByNode
	next.space = measureSpace(base, next.reports)
	for _, node := range changes {
		next.putNode(node)
	}
	return base, next, nil
}

func (l *leader) commitEdits(batch []*edit) {
	refusals := make([]error, len(batch))
	var next *draft
	base, err := l.service.readMap(l.term)
	if err == nil {
		base, next, err = l.commitFailures(base)
	}
	if err == nil {
		err = next.adoptLineage(l.service.replica)
	}
	if err == nil {
		if l.needsNewHistory(base) {
			next.RecoveryEpoch = l.recoveryEpoch
			next.startNewHistory(generateID())
		}
		var auditEvents []*accounts.AuditEvent
		for index, queued := range batch {
			if refusals[index] = queued.apply(next); refusals[index] == nil {
				auditEvents = append(auditEvents, queued.auditEvents...)
			}
		}
		next.advanceVersions()
		if next.planAssignments(); next.changedRoles[clustermap.RoleStorage] {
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

func (l *leader) proposeDelta(base *clustermap.Map, next *draft, auditEvents []*accounts.AuditEvent) error {
	delta := next.ComputeDelta(base)
	if delta == nil && len(auditEvents) == 0 {
		return nil
	}
	err := executeInFragments(&controlpb.Command{MapDelta: delta, AuditEvents: auditEvents}, func(command *controlpb.Command) error {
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
		if previous == nil || previous.Node != node.Node || previous.Incarnation != node.Incarnation || next.lostDisks[node.ID] {
			l.service.runtime.Logger.Info("node changed", "node_id", node.ID, "state", node.State.String(), "draining", node.IsDraining,
				"full", node.IsFull, "fault", node.Fault, "lost_disk", next.lostDisks[node.ID],
				"map_version", delta.Version, "changed_partitions", len(delta.Partitions))
		}
	}
	return nil
}

// submitEdit returns once the effect of apply is committed.
func (l *leader) submitEdit(ctx context.Context, queue chan<- *edit, apply func(*draft) error, auditEvents ...*accounts.AuditEvent) error {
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
		if isUnusable || applyHeartbeat(*known, heartbeat) == *known {
			l.detector.recordHeartbeat(known.ID, heartbeat)
			return nil
		}
	} else if known == nil && isUnusable {
		return nil
	}
	return l.submitEdit(ctx, l.edits, func(next *draft) error {
		err := next.registerNode(heartbeat)
		if err == nil {
			l.detector.recordHeartbeat(clustermap.InternString(sender.Id), heartbeat)
		}
		return err
	})
}
