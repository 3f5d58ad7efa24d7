package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// election holds the election timer. Only a leader's RawNode is ticked: Raft's
// own timer draws from an unseeded random source and cannot be shortened.
type election struct {
	// incarnation differs for every RawNode.
	incarnation uint64
	state       raft.StateType
	leader      uint64
	// changeTick is when leader last changed.
	changeTick int
	// contactTick is when a leader was last heard.
	contactTick  int
	campaignTick int
	backoffTicks int
	competitors  competitors
	// transferTick is when this replica last requested leadership.
	transferTick int
	// demotionTick is when this replica last was no successor of a demoted leader.
	demotionTick int
	// The leader of suspendedTerm is ignored from suspensionTick on; see suspendLeader.
	suspendedTerm  uint64
	suspensionTick int
}

func (r *replica) isLeader() bool { return r.election.state == raft.StateLeader }

func (r *replica) getLeaderPeer() group.Peer {
	if leader := r.remotes[r.election.leader]; leader != nil {
		return leader.outbox.Peer
	}
	return group.Peer{}
}

func (r *replica) newNotLeaderError() error {
	return &group.NotLeaderError{Group: r.group, Leader: r.getLeaderPeer()}
}

func (r *replica) isLeaderlessFor(ticks int) bool {
	return r.election.leader == raft.None && r.node.tick-r.election.changeTick >= ticks
}

func (r *replica) scheduleElection(minimumTicks int) {
	r.election.campaignTick = r.node.tick + minimumTicks + r.node.Random.IntN(electionJitterTicks+r.election.backoffTicks)
}

// scheduleEarlyElection is used when the group is likely to have no leader. One
// designated replica goes first, which avoids split votes and spreads leaders.
func (r *replica) scheduleEarlyElection() {
	designated := r.placement.PreferredLeader
	if voters := r.membership.ListVoters(); designated == "" {
		designated = voters[int(r.group)%len(voters)].NodeId
	}
	if designated == r.node.Self.NodeID && r.election.backoffTicks == 0 {
		r.election.campaignTick = r.node.tick + 1
	} else {
		r.scheduleElection(retryTicks)
	}
}

func (r *replica) recordLeaderContact(term uint64) {
	if term >= r.log.term {
		r.election.contactTick, r.election.backoffTicks = r.node.tick, 0
		r.scheduleElection(electionTicks)
	}
}

func (r *replica) startCampaign() {
	// Neither call fails. A learner only forgets its leader, and then starts to probe.
	_, _ = r.raft.ForgetLeader(), r.raft.Campaign()
	r.scheduleEarlyElection()
	if r.isLeaderlessFor(responseTimeoutTicks) {
		r.scheduleElection(electionTicks) // allows for slow disks and networks
	}
}

func (r *replica) observeElection(soft *raft.SoftState, previousTerm, previousVote uint64) {
	isNewTerm := r.log.term != previousTerm
	if r.log.vote != raft.None && (isNewTerm || r.log.vote != previousVote) {
		if r.log.vote == r.id {
			r.scheduleCandidateRetry()
		} else {
			r.scheduleElection(electionTicks)
		}
		r.election.backoffTicks = min(r.election.backoffTicks+2, maxElectionBackoffTicks)
	}
	r.isStatusStale = r.isStatusStale || isNewTerm || soft != nil
	if soft == nil {
		return
	}
	previousState := r.election.state
	r.election.state = soft.RaftState
	if soft.Lead != r.election.leader {
		r.election.leader, r.election.changeTick = soft.Lead, r.node.tick
		r.reads.requestTick = 0
	}
	switch {
	case r.isLeader():
		r.election.backoffTicks, r.joiners = 0, nil
		r.getLogger().Info("became leader", "term", r.log.term)
	case soft.RaftState != raft.StateFollower || soft.Lead != raft.None || isNewTerm:
	case previousState == raft.StateLeader:
		r.startCampaign() // tells the followers that still hear this replica that it stepped down
	case previousState == raft.StateCandidate:
		r.scheduleEarlyElection()
	}
}

func (r *replica) advanceElectionTimers() {
	r.processReady()
	switch {
	case r.isLeader():
		r.raft.Tick()
	case r.election.leader == raft.None && !r.isLogDurable():
		r.election.campaignTick++ // time spent on a slow disk does not count toward the timeout
	case r.node.tick >= r.election.campaignTick+r.getBacklogDelayTicks() && r.isLogDurable():
		r.startCampaign()
	case r.election.leader != raft.None:
		r.requestLeadership()
	}
	r.processReady()
	if r.isLeaderlessFor(electionTicks) && r.node.tick%retryTicks == 0 {
		r.probeVoters() // a removed replica learns of its removal from the reports
	}
}

// getBacklogDelayTicks lets other replicas campaign first while this one still
// applies old entries, as after a restart, because it could answer no proposal yet. The same
// holds while it is demoted.
func (r *replica) getBacklogDelayTicks() int {
	if r.applied.index < r.log.commit || r.node.shouldAvoidLeadership() {
		return electionTicks
	}
	return 0
}

// recordPreVote reports whether a grant belongs to the current round. Raft would
// also count one from an earlier round, whose sender may be two terms behind.
func (r *replica) recordPreVote(voter *remote, grant *replicapb.Message) bool {
	r.processReady()
	if grant.Term != r.log.term+1 {
		return false
	}
	voter.preVoteTerm, voter.preVoteIncarnation = grant.Term, grant.VoterIncarnation
	return true
}

// canAnswerVoteRequest admits a request only if its candidate had this
// incarnation's PreVote when it started the election. Every member of a winning
// quorum is then at T-1 or above from before the first vote until its own, so a
// voter that recovers in between finds that term (journal/restart-recovery.md).
// A leadership transfer has no PreVote, but a quorum has already voted in T-1.
func (r *replica) canAnswerVoteRequest(request *replicapb.Message) bool {
	isTransfer := len(request.Context) > 0
	return raftpb.MessageType(request.Type) == raftpb.MsgPreVote || isTransfer || request.VoterIncarnation == r.election.incarnation
}

// prepareForVoteRequest ends an expired lease, and raises the term to T-1 before
// a PreVote for T can be granted. A candidate at T thus has a quorum at T-1,
// which lets recovery bound the terms in which it may have voted. A replica that
// still hears its leader does neither, so an isolated one cannot depose it.
func (r *replica) prepareForVoteRequest(request *replicapb.Message) {
	r.processReady()
	if r.isLeader() || request.Term <= r.log.term {
		return
	}
	if leader := r.election.leader; leader != raft.None {
		if request.From == leader {
			r.scheduleElection(retryTicks)
		} else if r.isLeaseWaivedFor(request.From) {
			r.suspendLeader()
			// The candidate may lose to this log, and without a leader the successors no longer take turns.
			if r.log.getLastID().isAfter(entryID{request.LogTerm, request.Index}) {
				r.election.campaignTick = r.node.tick + 1
			}
		} else if r.node.tick-r.election.contactTick < leaseTicks {
			return
		}
		_ = r.raft.ForgetLeader() // never fails on a follower
	}
	if raftpb.MessageType(request.Type) == raftpb.MsgPreVote {
		r.raiseTerm(request.Term - 1)
	}
}

// raiseTerm queues a write of at least term, without a vote.
func (r *replica) raiseTerm(term uint64) {
	r.processReady()
	if term <= r.log.term {
		return
	}
	if r.raft == nil {
		r.log.term, r.log.vote = term, raft.None
		r.persist(nil)
		return
	}
	r.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(syntheticSenderID), Term: &term})
	r.processReady()
}
