package core

import (
	"go.etcd.io/raft/v3"

	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// competitors summarizes the other candidates of the newest term that had any.
type competitors struct {
	term uint64
	// hasPrecedence is set if one of them has a more up-to-date log, or an equal log and a lower ID.
	hasPrecedence bool
}

// recordCompetitor notes a vote request, whether or not this replica may answer it.
func (r *replica) recordCompetitor(request *replicapb.Message) {
	r.processReady()
	known := &r.election.competitors
	if request.Term < max(known.term, r.log.term) {
		return
	}
	if request.Term > known.term {
		*known = competitors{term: request.Term}
	}
	local, remote := r.log.getLastID(), entryID{request.LogTerm, request.Index}
	known.hasPrecedence = known.hasPrecedence || remote.isAfter(local) || remote == local && request.From < r.id
	if r.election.state == raft.StateCandidate {
		r.scheduleCandidateRetry()
	} else {
		r.scheduleElection(electionTicks) // the retry of a lost PreVote would tie with the candidate's
	}
}

// scheduleCandidateRetry lets exactly one candidate of a split vote retry before
// the voters time out. Random timeouts have too few values: nodes that tick
// together would tie repeatedly (journal/split-votes.md).
func (r *replica) scheduleCandidateRetry() {
	switch known := r.election.competitors; {
	case known.term < r.log.term:
		r.scheduleElection(retryTicks)
	case known.hasPrecedence:
		r.scheduleElection(electionTicks)
	default:
		r.election.campaignTick = r.node.tick + retryTicks
	}
}
