package core

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// SetDemotedAddresses replaces the list of nodes that should not lead. Each node has its own
// list, which may be wrong: it shortens or lengthens timeouts, and changes no rule of Raft.
func (n *Node) SetDemotedAddresses(addresses []string) { n.demotedAddresses = addresses }

// Resign makes the node hand over every group that it leads, now or later.
func (n *Node) Resign() {
	n.isResigning = true
	for _, local := range n.replicas {
		if local.processReady(); local.isLeader() {
			local.markDirty()
			local.transferLeadership()
		}
	}
}

func (n *Node) isDemoted(address string) bool { return slices.Contains(n.demotedAddresses, address) }

// shouldAvoidLeadership reports that other voters should go first.
func (n *Node) shouldAvoidLeadership() bool { return n.isResigning || n.isDemoted(n.Self.Address) }

// requestLeadership runs on a follower. A demoted leader is replaced by an election, which needs nothing
// from it: it may not hear the complaints, and its messages may wait behind a slow link. The preferred
// node pulls leadership, because only it knows whether its state machine keeps up.
func (r *replica) requestLeadership() {
	rank := r.getSuccessorRank()
	if rank < 0 {
		r.election.demotionTick = r.node.tick
	}
	switch {
	case r.node.shouldAvoidLeadership() || r.getRole() != group.RoleFollower || r.applied.term != r.log.term:
	case rank >= 0:
		// The successors take turns, because one with a shorter log loses its PreVote.
		if waitTicks := r.node.tick - r.election.demotionTick - 1; waitTicks%(successorTicks*len(r.membership.ListVoters())) == rank*successorTicks {
			r.suspendLeader()
			r.startCampaign()
		}
	case r.placement.PreferredLeader == r.node.Self.NodeID && r.applied.index >= r.previousTickCommit &&
		r.node.tick-max(r.election.changeTick, r.election.transferTick) >= stableLeaderTicks:
		r.election.transferTick = r.node.tick
		r.raft.TransferLeader(r.id)
	}
}

// isLeaseWaivedFor reports whether this follower lets candidateID replace a leader that it still hears.
// A quorum must do so, so one node's wrong list deposes no leader.
func (r *replica) isLeaseWaivedFor(candidateID uint64) bool {
	candidate := r.remotes[candidateID]
	return candidate != nil && r.getSuccessorRank() >= 0 && !r.node.isDemoted(candidate.outbox.Address)
}

// suspendLeader drops the messages of the current leader for one campaign. Its entries would
// otherwise make the log of a candidate too short between its PreVote and its vote.
func (r *replica) suspendLeader() {
	r.election.suspendedTerm, r.election.suspensionTick = r.log.term, r.node.tick
}

func (r *replica) isLeaderSuspended(term uint64) bool {
	return term == r.log.term && term == r.election.suspendedTerm && r.node.tick-r.election.suspensionTick < successorTicks
}

// getSuccessorRank returns this replica's index among the successors of a demoted leader, or -1.
// There are none while most voters are demoted: the load, not the node, is then the likely cause.
func (r *replica) getSuccessorRank() int {
	if !r.node.isDemoted(r.getLeaderPeer().Address) {
		return -1
	}
	voters := r.membership.ListVoters()
	successors := slices.DeleteFunc(slices.Clone(voters), func(voter *replicapb.Member) bool {
		return r.node.isDemoted(r.getRemote(voter).outbox.Address)
	})
	index := slices.IndexFunc(successors, func(voter *replicapb.Member) bool { return voter.ReplicaId == r.id })
	if 2*len(successors) <= len(voters) || index < 0 {
		return -1
	}
	// The preferred node goes first. Otherwise the groups of one leader spread over the successors.
	first := slices.IndexFunc(successors, func(voter *replicapb.Member) bool { return voter.NodeId == r.placement.PreferredLeader })
	if first < 0 {
		first = int(r.group) % len(successors)
	}
	return (index - first + len(successors)) % len(successors)
}

// transferLeadership hands over to a desired voter that has every committed entry, if there is one. It
// prefers one that is not demoted, and then the longest log. A tie goes to the next voter in cyclic order.
func (r *replica) transferLeadership() {
	if r.raft.BasicStatus().LeadTransferee != 0 {
		return
	}
	r.recordProgress()
	var best *remote
	voters := r.membership.ListVoters()
	nextIndex := 1 + slices.IndexFunc(voters, func(voter *replicapb.Member) bool { return voter.ReplicaId == r.id })
	for _, voter := range slices.Concat(voters[nextIndex:], voters[:nextIndex]) {
		candidate := r.getRemote(voter)
		if candidate.id == r.id || !r.isDesired(voter) || !r.isResponsive(voter) || candidate.matchIndex < r.log.commit {
			continue
		}
		if best == nil || r.isBetterSuccessor(candidate, best) {
			best = candidate
		}
	}
	if best != nil {
		r.raft.TransferLeader(best.id)
	}
}

func (r *replica) isBetterSuccessor(a, b *remote) bool {
	if isDemoted := r.node.isDemoted(a.outbox.Address); isDemoted != r.node.isDemoted(b.outbox.Address) {
		return !isDemoted
	}
	return a.matchIndex > b.matchIndex
}
