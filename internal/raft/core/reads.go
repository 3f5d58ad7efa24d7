package core

import (
	"bytes"
	"encoding/binary"

	"go.etcd.io/raft/v3"

	"github.com/tessera-drive/tessera/internal/raft/group"
)

// readBatch is the reads that share one ReadIndex round.
type readBatch struct {
	callbacks []func(error)
	context   []byte
	index     uint64
	startTick int
}

// readQueue has one round in progress. Reads that arrive meanwhile form the next.
type readQueue struct {
	queued    []func(error)
	requested *readBatch
	// requestTick is when requested was last sent, or zero to send it again.
	requestTick int
	// confirmed wait until their index is applied.
	confirmed []*readBatch
	count     int
}

// ReadIndex calls done with nil once the local state includes every entry that
// was committed before this call.
func (n *Node) ReadIndex(id group.ID, done func(error)) {
	switch local := n.getReplica(id); {
	case local.raft == nil || local.isLeaderlessFor(leaderlessQueueTicks):
		done(local.newNotLeaderError())
	case local.reads.count >= maxWaitingRequests:
		done(group.ErrOverloaded)
	default:
		local.reads.queued = append(local.reads.queued, done)
		local.reads.count++
	}
}

// canRequestReadIndex works around raft v3.7.0, in which a single voter answers
// before it has committed an entry of its term.
func (r *replica) canRequestReadIndex() bool {
	return r.election.leader != raft.None &&
		(!r.isLeader() || r.applied.term == r.log.term || len(r.membership.ListVoters()) > 1)
}

func (r *replica) requestReadIndex() {
	reads := &r.reads
	if reads.requested == nil && len(reads.queued) > 0 {
		// A random context cannot match a reply that was meant for an earlier process.
		context := binary.BigEndian.AppendUint64(nil, r.node.generateID())
		reads.requested = &readBatch{callbacks: reads.queued, context: context, startTick: r.node.tick}
		reads.queued, reads.requestTick = nil, 0
	}
	if reads.requested != nil && r.node.tick-reads.requestTick >= retryTicks && r.canRequestReadIndex() {
		reads.requestTick = r.node.tick
		r.raft.ReadIndex(reads.requested.context)
	}
}

func (r *replica) handleReadState(state raft.ReadState) {
	if batch := r.reads.requested; batch != nil && bytes.Equal(batch.context, state.RequestCtx) {
		batch.index = state.Index
		r.reads.requested, r.reads.confirmed = nil, append(r.reads.confirmed, batch)
		r.releaseReads()
	}
}

// releaseReads completes the confirmed reads that are applied or have timed out.
func (r *replica) releaseReads() {
	for ; len(r.reads.confirmed) > 0; r.reads.confirmed = r.reads.confirmed[1:] {
		switch batch := r.reads.confirmed[0]; {
		case batch.index <= r.applied.index:
			r.reads.complete(batch.callbacks, nil)
		case r.raft == nil || !r.isLeader() && r.node.tick-batch.startTick >= responseTimeoutTicks:
			r.reads.complete(batch.callbacks, r.newNotLeaderError())
		default:
			return
		}
	}
}

func (q *readQueue) complete(callbacks []func(error), err error) {
	q.count -= len(callbacks)
	for _, callback := range callbacks {
		callback(err)
	}
}

func (r *replica) expireReads() {
	batch := r.reads.requested
	if batch != nil && (r.isLeaderlessFor(leaderlessQueueTicks) || r.node.tick-batch.startTick >= responseTimeoutTicks) {
		r.failReads()
	}
	r.releaseReads()
}

func (r *replica) failReads() {
	if batch := r.reads.requested; batch != nil {
		r.reads.complete(batch.callbacks, r.newNotLeaderError())
	}
	r.reads.complete(r.reads.queued, r.newNotLeaderError())
	r.reads.requested, r.reads.queued = nil, nil
	r.releaseReads()
}
