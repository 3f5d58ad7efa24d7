package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/replicapb"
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
	base := r.log.getID(r.log.flushedIndex)
	record := r.persist(r.log.getEntriesAfter(base.index))
	record.BaseIndex, record.BaseTerm, record.Incarnations = base.index, base.term, r.log.incarnations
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

func (w *logWriter) startWrite() {
	batch := w.pending
	if w.inFlight != nil || len(batch.records) == 0 && !batch.isCheckpoint {
		return
	}
	w.inFlight, w.pending = batch, new(logBatch)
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

// startTruncation flushes the state engine and then moves the entries that the
// flush covers to the archive. Memory keeps them for one more period, for
// followers that lag.
func (w *logWriter) startTruncation() {
	appliedIndexes := make(map[*replicaLog]uint64)
	var pages []*replicapb.LogRecord
	for _, local := range w.node.replicas {
		if local.log != nil {
			appliedIndexes[local.log] = local.applied.index
			pages = append(pages, local.listUnarchivedPages()...)
		}
	}
	w.isFlushingState = true
	w.node.Effects.FlushState(pages, w.node.listHolds(), func() {
		w.isFlushingState = false
		for _, local := range w.node.replicas {
			if index, found := appliedIndexes[local.log]; found {
				local.log.truncateThrough(local.log.flushedIndex)
				local.log.flushedIndex = index
			}
		}
		w.queueCheckpoint()
	})
}

func (r *replica) listUnarchivedPages() (pages []*replicapb.LogRecord) {
	for index := r.log.flushedIndex; index < r.applied.index; {
		entries := limitEntries(r.log.getEntriesAfter(index)[:r.applied.index-index], r.node.getPageBytes())
		pages = append(pages, &replicapb.LogRecord{
			Group: uint32(r.group), ReplicaId: r.log.replicaID, BaseIndex: index, BaseTerm: r.log.getID(index).term, Entries: encodeEntries(entries),
		})
		index += uint64(len(entries))
	}
	return pages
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
