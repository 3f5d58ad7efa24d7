package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// An incarnation orders the processes that have run under one replica ID, such
// as a paused node and a copy of its disk. Recovery registers a higher one with
// its quorum. Every message carries the incarnations that its sender knows, so a
// leader or candidate learns of a newer one from some member of each quorum before
// it counts that quorum (journal/replica-incarnations.md).
const (
	// incarnationRandomBits separate two recoveries in one term. The higher bits hold that term.
	incarnationRandomBits = 28
	// maxIncarnationCount bounds a vector. The oldest entries of non-members are dropped.
	maxIncarnationCount = 12
)

// incarnationVector holds pairs of replica ID and incarnation, ordered by replica ID.
// Messages and log records share it, so it is never modified.
type incarnationVector []uint64

func (v incarnationVector) get(replicaID uint64) uint64 {
	for index := 0; index+1 < len(v); index += 2 {
		if v[index] == replicaID {
			return v[index+1]
		}
	}
	return 0
}

// with returns a copy in which replicaID has incarnation.
func (v incarnationVector) with(replicaID, incarnation uint64, membership *replicapb.Membership) incarnationVector {
	start := 0
	for start < len(v) && v[start] < replicaID {
		start += 2
	}
	end := start
	if start < len(v) && v[start] == replicaID {
		end += 2
	}
	next := slices.Concat(v[:start], incarnationVector{replicaID, incarnation}, v[end:])
	oldest := -1
	for index := 0; index < len(next); index += 2 {
		if membership.FindMember(next[index]) == nil && (oldest < 0 || next[index+1] < next[oldest+1]) {
			oldest = index
		}
	}
	if len(next) > 2*maxIncarnationCount && oldest >= 0 {
		return slices.Delete(next, oldest, oldest+2)
	}
	return next
}

// chooseIncarnation exceeds every incarnation that the first round of recovery has reported.
func (r *replica) chooseIncarnation(fenceTerm uint64) {
	if r.node.IgnoreIncarnations {
		return
	}
	term := max(fenceTerm, r.log.incarnations.get(r.id)>>incarnationRandomBits+1)
	r.incarnation = term<<incarnationRandomBits | r.node.Random.Uint64N(1<<incarnationRandomBits)
	r.learnIncarnations(incarnationVector{r.id, r.incarnation})
}

// learnIncarnations persists the newer entries of received, and withdraws whatever
// this replica has counted from the processes that they supersede.
func (r *replica) learnIncarnations(received incarnationVector) {
	known := r.log.incarnations
	if slices.Equal(known, received) {
		return
	}
	var countedTerm uint64
	for index := 0; index+1 < len(received); index += 2 {
		if replicaID, incarnation := received[index], received[index+1]; incarnation > known.get(replicaID) {
			known = known.with(replicaID, incarnation, r.membership)
			if other := r.remotes[replicaID]; other != nil && known.get(replicaID) == incarnation {
				countedTerm, other.countedTerm = max(countedTerm, other.countedTerm), 0
			}
		}
	}
	if slices.Equal(known, r.log.incarnations) {
		return
	}
	r.processReady()
	r.log.incarnations = known
	r.persist(nil).Incarnations = known
	switch isChoosing := r.recovery != nil && r.incarnation == 0; {
	case known.get(r.id) > r.incarnation && !isChoosing:
		r.restartSupersededReplica()
	case countedTerm >= r.log.term && (r.isLeader() || r.election.state == raft.StateCandidate):
		r.fenceOlderTerms(r.log.term + 1) // Raft cannot forget one vote or acknowledgement
	}
}

// hasStaleIncarnation reports that a Raft message is from a superseded process, or is a
// heartbeat whose commit index may rest on the acknowledgements of this replica's predecessor.
func (r *replica) hasStaleIncarnation(message *replicapb.Message) bool {
	return message.SenderIncarnation < r.log.incarnations.get(message.From) ||
		raftpb.MessageType(message.Type) == raftpb.MsgHeartbeat && incarnationVector(message.Incarnations).get(r.id) < r.incarnation
}

// restartSupersededReplica recovers as after a restart, because another process may have voted
// or acknowledged under this replica ID. Peers admit the recovery once that process is silent.
func (r *replica) restartSupersededReplica() {
	r.getLogger().Warn("another process has recovered under this replica ID; recovering again")
	r.stopRaft()
	r.drainTasks(r.startRecovery)
}
