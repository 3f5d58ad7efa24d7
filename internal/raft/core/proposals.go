package core

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// proposal is a command and the callback that receives its outcome exactly once.
type proposal struct {
	data []byte
	done func(result any, err error)
	term uint64
}

// EncodeCommand copies command into the data of an entry.
func EncodeCommand(command []byte) []byte {
	return slices.Concat([]byte{replicapb.KindCommand}, command)
}

type proposalQueue struct {
	queued      []proposal
	queuedBytes int
	// appended holds the proposals that are in the log, by index.
	appended map[uint64]proposal
	// leaderTick is the last tick at which this replica led.
	leaderTick int
}

// Propose queues the result of EncodeCommand. Commands that are applied keep their order.
func (n *Node) Propose(id group.ID, data []byte, done func(result any, err error)) {
	local := n.getReplica(id)
	queue := &local.proposals
	switch {
	case local.raft == nil || len(local.membership.Survivors) > 0:
		done(nil, &group.NotLeaderError{Group: id})
	case len(queue.queued)+len(queue.appended) >= maxWaitingRequests || queue.queuedBytes > maxUnappliedBytes || n.writer.isFull():
		done(nil, group.ErrOverloaded)
	default:
		queue.queued = append(queue.queued, proposal{data: data, done: done})
		queue.queuedBytes += len(data)
	}
}

// appendQueuedProposals steps all queued commands as one message. They stay
// queued during a leadership transfer, at the start of an election and under flow control.
func (r *replica) appendQueuedProposals() {
	queue := &r.proposals
	if len(queue.queued) == 0 {
		return
	}
	if !r.isLeader() {
		if r.election.leader != raft.None || r.isLeaderlessFor(leaderlessQueueTicks) {
			r.refuseQueuedProposals(r.newNotLeaderError())
		}
		return
	}
	if r.flowControl.isDelaying {
		return
	}
	values, entries := make([]raftpb.Entry, len(queue.queued)), make([]*raftpb.Entry, len(queue.queued))
	for index, proposal := range queue.queued {
		values[index].Data = proposal.data
		entries[index] = &values[index]
	}
	if err := r.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: entries}); err != nil {
		if r.raft.BasicStatus().LeadTransferee == raft.None {
			r.refuseQueuedProposals(group.ErrOverloaded)
		}
		return
	}
	if queue.appended == nil {
		queue.appended = make(map[uint64]proposal)
	}
	index := r.log.getLastIndex()
	for _, proposal := range queue.queued {
		index++
		if overwritten, found := queue.appended[index]; found {
			overwritten.done(nil, group.ErrOutcomeUnknown)
		}
		proposal.data, proposal.term = nil, r.log.term
		queue.appended[index] = proposal
	}
	queue.leaderTick = r.node.tick
	queue.clearQueued()
}

func (q *proposalQueue) clearQueued() {
	clear(q.queued)
	q.queued, q.queuedBytes = q.queued[:0], 0
}

func (r *replica) refuseQueuedProposals(err error) {
	for _, proposal := range r.proposals.queued {
		proposal.done(nil, err)
	}
	r.proposals.clearQueued()
}

// takeProposalCallback returns the callback of the proposer of a committed entry, or nil.
func (r *replica) takeProposalCallback(entry *raftpb.Entry) func(any, error) {
	proposal, found := r.proposals.appended[entry.GetIndex()]
	if !found {
		return nil
	}
	delete(r.proposals.appended, entry.GetIndex())
	if proposal.term != entry.GetTerm() {
		proposal.done(nil, r.newNotLeaderError())
		return nil
	}
	return proposal.done
}

// expireProposals gives up on entries that a former leader cannot resolve soon.
func (r *replica) expireProposals() {
	switch {
	case !r.isLeader():
		if r.node.tick-r.proposals.leaderTick > electionTicks {
			r.abandonProposalsAfter(0)
		}
	case r.node.tick-r.election.changeTick <= 1:
		r.abandonProposalsAfter(r.log.getLastIndex()) // truncated while another replica led
		fallthrough
	default:
		r.proposals.leaderTick = r.node.tick
	}
}

func (r *replica) abandonProposalsAfter(lastKeptIndex uint64) {
	for _, index := range slices.Sorted(maps.Keys(r.proposals.appended)) {
		if index > lastKeptIndex {
			r.proposals.appended[index].done(nil, group.ErrOutcomeUnknown)
			delete(r.proposals.appended, index)
		}
	}
}
