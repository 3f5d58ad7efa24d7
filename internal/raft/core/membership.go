package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// planNextVoters returns the next step toward the placement. A group with a failed voter has already used its
// margin for the loss of a site, so it takes the shortest way.
func (r *replica) planNextVoters() []group.Peer {
	if len(r.placement.Sites) == 0 {
		return r.placement.Nodes
	}
	var voters []group.Peer
	for _, voter := range r.membership.ListVoters() {
		if !r.isResponsive(voter) {
			return r.placement.Nodes
		}
		voters = append(voters, voter.GetPeer())
	}
	return r.placement.PlanNextVoters(voters)
}

// listDesiredNodes returns the next step toward the placement, or the current nodes if none is known,
// and the survivors of a forced recovery.
func (r *replica) listDesiredNodes() []group.Peer {
	nodes, additional := slices.Clip(r.planNextVoters()), r.membership.Survivors
	if len(nodes) == 0 {
		additional = slices.Concat(r.membership.Members, additional)
	}
	for _, member := range additional {
		if !containsNode(nodes, member.NodeId) {
			nodes = append(nodes, member.GetPeer())
		}
	}
	return nodes
}

func containsNode(nodes []group.Peer, nodeID string) bool {
	return slices.ContainsFunc(nodes, func(peer group.Peer) bool { return peer.NodeID == nodeID })
}

func (r *replica) isDesired(member *replicapb.Member) bool {
	return !r.getRemote(member).isLost && containsNode(r.listDesiredNodes(), member.NodeId)
}

func (r *replica) isResponsive(member *replicapb.Member) bool {
	other := r.getRemote(member)
	return other.id == r.id || !other.isLost && r.node.tick-other.heardTick < responseTimeoutTicks
}

// isCurrent reports, on the leader, that member responds and was recently caught up.
func (r *replica) isCurrent(member *replicapb.Member) bool {
	return r.isResponsive(member) && r.node.tick-r.getRemote(member).caughtUpTick < 2*responseTimeoutTicks
}

// knowsMembership reports, on the leader, that member has applied the last change. Until then it would count the previous voters in an election.
func (r *replica) knowsMembership(member *replicapb.Member) bool {
	return member.ReplicaId == r.id || r.getRemote(member).appliedIndex >= r.membershipIndex
}

func (r *replica) hasReplicaOn(nodeID string) bool {
	return slices.ContainsFunc(r.membership.Members, func(member *replicapb.Member) bool {
		return member.NodeId == nodeID && !r.getRemote(member).isLost
	})
}

func (r *replica) isConverged() bool {
	nodes := r.listDesiredNodes()
	return len(nodes) == len(r.membership.Members) &&
		!slices.ContainsFunc(nodes, func(peer group.Peer) bool { return !r.hasReplicaOn(peer.NodeID) }) &&
		!slices.ContainsFunc(r.membership.Members, func(member *replicapb.Member) bool {
			return !member.IsVoter || !r.isCurrent(member) || !r.knowsMembership(member)
		})
}

// recordProgress samples replication. A member is caught up when it reaches a
// commit index that is at most one response timeout old.
func (r *replica) recordProgress() {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		other := r.remotes[id]
		other.matchIndex = progress.Match
		isTargetRecent := r.node.tick-other.targetTick < responseTimeoutTicks
		if progress.Match >= r.log.commit || isTargetRecent && progress.Match >= other.targetIndex {
			other.caughtUpTick = r.node.tick
		} else if isTargetRecent {
			return
		}
		other.targetIndex, other.targetTick = r.log.commit, r.node.tick
	})
}

// convergeMembership takes one step toward the desired nodes. A voter is removed
// only once its replacement has caught up. The replacement is promoted first,
// unless both are on one node, whose next failure would then cost two votes.
func (r *replica) convergeMembership() {
	r.recordProgress()
	if r.node.isResigning {
		r.transferLeadership()
		return
	}
	if r.applied.term != r.log.term || r.log.hasChangeBetween(r.applied.index, r.log.getLastIndex()) || r.isConverged() {
		return
	}
	if r.node.tick%retryTicks == 0 {
		r.inviteMissingNodes()
	}
	var promotable, obsolete *replicapb.Member
	for _, member := range r.membership.Members {
		switch {
		case member.IsVoter:
		case !r.isDesired(member):
			obsolete = member
		case r.isResponsive(member) && r.getRemote(member).caughtUpTick == r.node.tick:
			if promotable == nil || r.findVoterOnSameNode(member) == nil {
				promotable = member
			}
		}
	}
	switch surplus, joiner, predecessor := r.findSurplusVoter(), r.findJoiner(), r.findVoterOnSameNode(promotable); {
	case obsolete != nil:
		r.proposeMembershipChange(raftpb.ConfChangeRemoveNode, obsolete)
	case surplus != nil && surplus.ReplicaId == r.id:
		r.transferLeadership()
	case surplus != nil:
		r.proposeMembershipChange(raftpb.ConfChangeRemoveNode, surplus)
	case joiner != nil:
		r.proposeMembershipChange(raftpb.ConfChangeAddLearnerNode, joiner)
	case predecessor != nil && r.getRemote(predecessor).isLost:
		r.proposeMembershipChange(raftpb.ConfChangeRemoveNode, predecessor)
	case predecessor == nil && promotable != nil:
		r.proposeMembershipChange(raftpb.ConfChangeAddNode, promotable)
	}
}

// findVoterOnSameNode returns the voter that learner replaces on its own node, or nil.
func (r *replica) findVoterOnSameNode(learner *replicapb.Member) *replicapb.Member {
	for _, voter := range r.membership.ListVoters() {
		if voter.NodeId == learner.GetNodeId() {
			return voter
		}
	}
	return nil
}

func (r *replica) inviteMissingNodes() {
	for _, peer := range r.listDesiredNodes() {
		if !r.hasReplicaOn(peer.NodeID) {
			r.sendMessage(&remote{outbox: r.node.getOutbox(peer)}, &replicapb.Message{Probe: &replicapb.Probe{IsInvitation: true}})
		}
	}
}

func (r *replica) recordJoiner(replicaID uint64, peer group.Peer) {
	r.joiners = slices.DeleteFunc(r.joiners, func(joiner *replicapb.Member) bool { return joiner.NodeId == peer.NodeID })
	r.joiners = append(r.joiners, &replicapb.Member{ReplicaId: replicaID, NodeId: peer.NodeID, Address: peer.Address})
}

func (r *replica) findJoiner() *replicapb.Member {
	r.joiners = slices.DeleteFunc(r.joiners, func(joiner *replicapb.Member) bool {
		return !r.isDesired(joiner) || r.hasReplicaOn(joiner.NodeId)
	})
	if len(r.joiners) == 0 {
		return nil
	}
	return r.joiners[0]
}

// findSurplusVoter returns an undesired voter whose removal leaves the desired
// number of voters and a current majority. Unresponsive voters go first and the
// leader goes last.
func (r *replica) findSurplusVoter() *replicapb.Member {
	voters := r.membership.ListVoters()
	if len(voters) <= len(r.listDesiredNodes()) {
		return nil
	}
	var surplus *replicapb.Member
	for _, voter := range voters {
		if !r.isDesired(voter) && (surplus == nil || surplus.ReplicaId == r.id || !r.isResponsive(voter)) {
			surplus = voter
		}
	}
	var currentCount int
	for _, voter := range voters {
		if voter != surplus && r.isCurrent(voter) {
			currentCount++
		}
	}
	if currentCount <= (len(voters)-1)/2 {
		return nil
	}
	return surplus
}

func (r *replica) proposeMembershipChange(kind raftpb.ConfChangeType, subject *replicapb.Member) {
	next := proto.CloneOf(r.membership)
	next.Version, next.Term = next.Version+1, r.log.term
	switch kind {
	case raftpb.ConfChangeAddLearnerNode:
		next.Members = append(next.Members, proto.CloneOf(subject))
	case raftpb.ConfChangeAddNode:
		next.FindMember(subject.ReplicaId).IsVoter = true
	default:
		next.Members = slices.DeleteFunc(next.Members, func(member *replicapb.Member) bool { return isSameReplica(member, subject) })
	}
	for _, member := range next.Members {
		member.Address = r.getRemote(member).outbox.Address
	}
	clearRejoinedSurvivors(next)
	if encoded, err := next.MarshalVT(); err == nil {
		// A dropped proposal is planned again at the next tick.
		_ = r.raft.ProposeConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &subject.ReplicaId, Context: encoded})
	}
}

func (r *replica) applyMembershipChange(change *raftpb.ConfChange, membership *replicapb.Membership) {
	r.setMembership(membership)
	r.raft.ApplyConfChange(change)
	if !r.isLeader() {
		return
	}
	subject := r.remotes[change.GetNodeId()]
	r.getLogger().Info("changed membership", "change", change.GetType().String(), "member", subject.outbox.NodeID)
	if change.GetType() == raftpb.ConfChangeRemoveNode {
		r.sendMessage(subject, &replicapb.Message{Report: r.buildReport()})
	}
}
