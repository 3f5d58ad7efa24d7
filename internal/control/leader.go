package control

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/internal/control/controlpb"
	"github.com/tessera-drive/tessera/internal/rpc"
)

const (
	detectionInterval = 250 * time.Millisecond
	// maxQueuedEdits exceeds one registration and one report batch for each of 4,000 nodes.
	maxQueuedEdits = 16384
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
}

type edit struct {
	// apply must leave the draft unchanged if it returns an error.
	apply func(*draft) error
	// auditEvents are committed with the draft if apply returns nil.
	auditEvents []*AuditEvent
	result      chan error
}

func newLeader(term context.Context, service *Service, recoveryEpoch uint64) *leader {
	return &leader{
		service: service, term: term, detector: newDetector(), recoveryEpoch: recoveryEpoch,
		edits: make(chan *edit, maxQueuedEdits), reports: make(chan *edit, maxQueuedEdits),
	}
}

func (l *leader) run() {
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
			l.detector.advance(l.service.LocalMap(), detectionInterval)
			for range len(l.reports) {
				batch = append(batch, <-l.reports)
			}
		case <-l.term.Done():
			return
		}
		if len(batch) > 0 || l.needsNewHistory(l.service.LocalMap()) || len(l.detector.findFailures(l.service.LocalMap(), l.getPolicy())) > 0 {
			l.commitEdits(batch)
		}
	}
}

// needsNewHistory reports whether the group was force-recovered after current was committed. The leader
// then changes the history ID itself, because the node that forced the recovery may have crashed.
func (l *leader) needsNewHistory(current *Map) bool {
	return current.Version > 0 && current.RecoveryEpoch != l.recoveryEpoch
}

func (l *leader) getPolicy() failurePolicy {
	store := l.service.runtime.Settings
	return failurePolicy{
		downDelay: DownDelay.Get(store), outDelay: OutDelay.Get(store), suspendOnMassFailure: SuspendOnMassFailure.Get(store),
	}
}

func (l *leader) commitEdits(batch []*edit) {
	refusals := make([]error, len(batch))
	base, err := l.service.readMap(l.term)
	if err == nil {
		next := newDraft(base, time.Now())
		if l.needsNewHistory(base) {
			next.RecoveryEpoch = l.recoveryEpoch
			next.startNewHistory(generateID())
		}
		for nodeID, state := range l.detector.findFailures(base, l.getPolicy()) {
			next.updateNode(nodeID, func(node *Node) { node.State = state })
		}
		var auditEvents []*AuditEvent
		for index, queued := range batch {
			if refusals[index] = queued.apply(next); refusals[index] == nil {
				auditEvents = append(auditEvents, queued.auditEvents...)
			}
		}
		next.planAssignments()
		err = l.proposeDelta(next.computeDelta(base), auditEvents)
	}
	for index, queued := range batch {
		if err != nil {
			refusals[index] = err
		}
		queued.result <- refusals[index]
	}
}

func (l *leader) proposeDelta(delta *controlpb.MapDelta, auditEvents []*AuditEvent) error {
	if delta == nil && len(auditEvents) == 0 {
		return nil
	}
	if _, err := l.service.executeCommand(l.term, &controlpb.Command{MapDelta: delta, AuditEvents: auditEvents}); err != nil {
		return err
	}
	for _, record := range delta.GetNodes() {
		node := decodeNode(record)
		l.service.runtime.Logger.Info("node changed", "node_id", node.ID, "state", node.State.String(), "draining", node.IsDraining,
			"full", node.IsFull, "map_version", delta.Version, "changed_partitions", len(delta.Partitions))
	}
	return nil
}

// submitEdit returns once the effect of apply is committed.
func (l *leader) submitEdit(ctx context.Context, queue chan<- *edit, apply func(*draft) error, auditEvents ...*AuditEvent) error {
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
	sender := decodeNode(heartbeat.Node)
	if known := l.service.LocalMap().Nodes[sender.ID]; known != nil {
		if sender.IsDraining = known.IsDraining; *sender == *known {
			l.detector.recordHeartbeat(sender.ID, heartbeat)
			return nil
		}
		if known.IsUp() && known.Address != sender.Address {
			return rpc.Errorf(rpc.AlreadyExists, "node ID %q is in use by the process at %s", sender.ID, known.Address)
		}
	}
	return l.submitEdit(ctx, l.edits, func(next *draft) error {
		err := next.registerNode(*sender)
		if err == nil {
			l.detector.recordHeartbeat(sender.ID, heartbeat)
		}
		return err
	})
}
