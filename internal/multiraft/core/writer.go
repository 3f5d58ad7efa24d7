package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/multiraft/replicapb"
)

// logBatch is the records of all groups that share one fsync.
type logBatch struct {
	records      []*replicapb.LogRecord
	callbacks    []func()
	size         int
	isCheckpoint bool
	isDurable    bool
}

// logWriter implements group commit and truncation of the shared log.
type logWriter struct {
	node                 *Node
	pending, inFlight    *logBatch
	startTick            int
	bytesSinceCheckpoint int
	isFlushingState      bool
}

// persist queues the replica's hard state and entries for the next write.
func (r *replica) persist(entries []*raftpb.Entry) *replicapb.LogRecord {
	record := &replicapb.LogRecord{
		Group: uint32(r.group), ReplicaId: r.log.replicaID,
		Term: r.log.term, Vote: r.log.vote, Commit: r.log.commit, Entries: encodeEntries(entries),
	}
	batch := r.node.writer.pending
	batch.records = append(batch.records, record)
	batch.size += record.SizeVT() + len(entries)*entryOverheadBytes
	r.lastBatch = batch
	return record
}

// persistWholeLog queues a record that supersedes the replica's earlier ones.
func (r *replica) persistWholeLog() {
	tailCount := min(checkpointTailEntries, r.log.flushedIndex-r.log.base.index)
	base := r.log.getID(r.log.flushedIndex - tailCount)
	record := r.persist(r.log.getEntriesAfter(base.index))
	record.BaseIndex, record.BaseTerm = base.index, base.term
}

func (r *replica) isLogDurable() bool { return r.lastBatch == nil || r.lastBatch.isDurable }

// runWhenDurable runs callback once everything that the replica has queued is on disk.
func (r *replica) runWhenDurable(callback func()) {
	if r.isLogDurable() {
		callback()
	} else {
		r.lastBatch.callbacks = append(r.lastBatch.callbacks, callback)
	}
}

func (w *logWriter) isFull() bool { return w.pending.size > maxUnwrittenBytes }

// isStalled reports that the disk is too slow for this node to lead.
func (w *logWriter) isStalled() bool {
	return w.inFlight != nil && (w.node.tick-w.startTick >= stalledWriteTicks || w.pending.size > maxUnwrittenBytes/2)
}

func (w *logWriter) startWrite() {
	batch := w.pending
	if w.inFlight != nil || len(batch.records) == 0 && !batch.isCheckpoint {
		return
	}
	w.inFlight, w.pending, w.startTick = batch, new(logBatch), w.node.tick
	w.node.Effects.WriteLog(batch.records, batch.isCheckpoint, func() {
		callbacks := batch.callbacks
		w.inFlight, batch.isDurable, batch.records, batch.callbacks = nil, true, nil, nil
		for _, callback := range callbacks {
			callback()
		}
	})
	if !batch.isCheckpoint {
		w.bytesSinceCheckpoint += batch.size
	}
	if !w.isFlushingState && w.bytesSinceCheckpoint >= w.node.GetCheckpointBytes() {
		w.startTruncation()
	}
}

// startTruncation flushes the state engine and then drops the entries that the
// flush covers from the disk. Memory keeps them for one more period, for
// followers that lag.
func (w *logWriter) startTruncation() {
	appliedIndexes := make(map[*replicaLog]uint64)
	for _, local := range w.node.replicas {
		if local.log != nil {
			appliedIndexes[local.log] = local.applied.index
		}
	}
	w.isFlushingState = true
	w.node.Effects.FlushState(func() {
		w.isFlushingState = false
		for _, local := range w.node.replicas {
			if index, found := appliedIndexes[local.log]; found {
				local.log.truncateThrough(local.getTruncationLimit())
				local.log.flushedIndex = max(local.log.flushedIndex, index)
			}
		}
		w.queueCheckpoint()
	})
}

func (w *logWriter) queueCheckpoint() {
	w.pending.records, w.pending.size, w.pending.isCheckpoint = nil, 0, true
	w.bytesSinceCheckpoint = 0
	for _, local := range w.node.replicas {
		if local.log != nil {
			local.persistWholeLog()
		}
	}
}

// getTruncationLimit returns the last index that may leave memory. A leader
// keeps a bounded number of older entries for members that lag: more for one
// that is catching up, which would otherwise need snapshot after snapshot.
func (r *replica) getTruncationLimit() uint64 {
	limit := r.log.flushedIndex
	if !r.isLeader() {
		return limit
	}
	for _, member := range r.membership.Members {
		budget := r.node.GetCheckpointBytes() / 4
		if !member.IsVoter || r.isResponsive(member) {
			budget = r.node.GetCheckpointBytes() * 4
		}
		index := r.log.flushedIndex
		for floor := max(r.log.base.index, r.getRemote(member).matchIndex); index > floor && budget > 0; index-- {
			budget -= getEntrySize(r.log.entries[index-r.log.base.index-1].Data)
		}
		limit = min(limit, index)
	}
	return limit
}
