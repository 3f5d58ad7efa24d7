package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// GetReport describes the local replica of a group, if any. That includes one that has left
// for an unfinished forced recovery, because the source of that recovery may be lost.
func (n *Node) GetReport(id group.ID) *replicapb.Report {
	local := n.getReplica(id)
	if local.retainedMembership == nil {
		return local.buildReport()
	}
	last := local.log.getLastID()
	return &replicapb.Report{
		ReplicaId: local.log.replicaID, LastTerm: last.term, LastIndex: last.index,
		CommittedMembership: local.retainedMembership, PendingMemberships: []*replicapb.Membership{local.membership},
	}
}

func (r *replica) buildReport() *replicapb.Report {
	r.processReady()
	report := &replicapb.Report{
		AddressedReplicaId: r.id, ReplicaId: r.id, IsJoining: r.isJoining, CommittedMembership: r.membership, Term: r.tombstoneTerm,
	}
	if !r.hasState() {
		return report
	}
	last := r.log.getLastID()
	report.Term, report.LastTerm, report.LastIndex = r.log.term, last.term, last.index
	report.IsTrusted, report.HasLeader = r.raft != nil, r.election.leader != raft.None
	report.HashIndex, report.Hash, report.Incarnation = r.hashCheck.index, r.hashCheck.hashes[r.id], r.incarnation
	for _, change := range r.log.changes {
		if change.index <= r.log.commit {
			report.CommittedMembership = change.membership
		} else {
			report.PendingMemberships = append(report.PendingMemberships, change.membership)
		}
	}
	return report
}

func (r *replica) probeVoters() {
	for _, voter := range r.membership.ListVoters() {
		if voter.ReplicaId != r.id {
			r.sendMessage(r.getRemote(voter), &replicapb.Message{Probe: new(replicapb.Probe)})
		}
	}
}

func (r *replica) handleProbe(sender *remote, addressedID uint64, probe *replicapb.Probe) {
	if probe.IsInvitation && r.id == 0 {
		// The ID is chosen here and not stored until a snapshot arrives, so no
		// delayed message can revive an ID whose promises were lost.
		r.id, r.isJoining, r.isStatusStale = r.node.generateID(), true, true
	}
	if addressedID == r.id && r.hasState() {
		r.fenceOlderTerms(probe.MinimumTerm)
		if probe.HoldAfterIndex != 0 {
			sender.holdIndex, sender.holdTick = probe.HoldAfterIndex, r.node.tick
		}
	}
	report := r.buildReport()
	report.Nonce, report.AddressedReplicaId = probe.Nonce, addressedID
	r.runWhenDurable(func() { r.sendMessage(sender, &replicapb.Message{Report: report}) })
}

// fenceOlderTerms raises the term for a recovering replica. That deposes the
// leader, so the next election starts at once.
func (r *replica) fenceOlderTerms(term uint64) {
	r.processReady()
	if term <= r.log.term {
		return
	}
	wasLeading := r.isLeader() || r.election.state == raft.StateCandidate
	r.raiseTerm(term)
	if wasLeading {
		r.startCampaign()
	} else if r.raft != nil {
		r.scheduleEarlyElection()
	}
}

func (r *replica) handleReport(sender *remote, report *replicapb.Report) {
	r.processReady()
	if r.isRemovedBy(report.CommittedMembership) {
		r.leaveGroup(report.CommittedMembership, report.Term)
		return
	}
	if r.raft != nil && r.election.leader == raft.None {
		r.learnCommittedMembership(report)
	}
	if addressed := r.remotes[report.AddressedReplicaId]; addressed != nil && report.ReplicaId != addressed.id {
		addressed.isLost = true
	}
	switch {
	case r.recovery != nil:
		r.recordRecoveryReport(report)
	case report.IsJoining:
		r.recordJoiner(report.ReplicaId, sender.outbox.Peer)
	case r.isLeader() && report.AddressedReplicaId == 0 && report.ReplicaId != 0 && r.membership.IsNewerThan(report.CommittedMembership):
		// An invited node still has a former replica, which may know no current member to learn that from.
		r.sendMessage(sender, &replicapb.Message{Report: r.buildReport()})
	default:
		r.recordHash(report.ReplicaId, report.HashIndex, report.Hash)
	}
}

// learnCommittedMembership advances the commit index to a pending membership
// change that another replica knows to be committed. A removed replica deletes
// itself, so the previous membership may no longer have a quorum to commit it.
func (r *replica) learnCommittedMembership(report *replicapb.Report) {
	position := slices.IndexFunc(r.log.changes, func(change membershipChange) bool {
		return change.index > r.log.commit && proto.Equal(change.membership, report.CommittedMembership)
	})
	if position < 0 {
		return
	}
	r.raiseTerm(report.Term) // no leader that lacks the entry may be told of this commit index
	r.step(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(syntheticSenderID), Term: new(r.log.term), Commit: new(r.log.changes[position].index),
	})
	_ = r.raft.ForgetLeader() // never fails on a follower
}

// isRemovedBy reports whether a committed membership proves this replica's removal.
func (r *replica) isRemovedBy(committed *replicapb.Membership) bool {
	if committed.FindMember(r.id) != nil || r.membership.IsNewerThan(committed) {
		return false
	}
	return !slices.ContainsFunc(r.log.changes, func(change membershipChange) bool {
		return change.membership.IsNewerThan(committed) && change.membership.FindMember(r.id) != nil
	})
}

// leaveGroup deletes the replica and keeps membership as a tombstone, which
// redirects replicas that return with an old disk. membership was committed no
// later than in term.
func (r *replica) leaveGroup(membership *replicapb.Membership, term uint64) {
	r.getLogger().Info("leaving group", "epoch", membership.Epoch, "membership_version", membership.Version)
	r.stopRaft()
	if !r.isDisplacedBy(membership) {
		r.deleteReplica(membership, term)
		return
	}
	r.recovery, r.isReplacingState = nil, true
	r.runWhenCopied(func() {
		r.isReplacingState = false
		r.markDirty()
		r.deleteReplica(membership, term)
	})
}

func (r *replica) deleteReplica(membership *replicapb.Membership, term uint64) {
	if len(membership.Survivors) > 0 && membership.Epoch != r.membership.Epoch {
		r.retainedMembership = r.membership
	}
	r.id, r.recovery, r.tombstoneTerm = 0, nil, term
	r.setMembership(membership)
	// While a forced recovery has few copies, this one stays on disk until a
	// snapshot replaces it.
	if len(membership.Survivors) == 0 {
		r.replaceState(&replicapb.AppliedState{Membership: membership, ObservedTerm: term, Lineage: *r.node.lineage}, func() {})
	}
}

// listAwaitedNodes returns the nodes whose silence keeps the group from serving.
func (r *replica) listAwaitedNodes() []string {
	var awaited []*replicapb.Member
	if r.recovery != nil && r.recovery.copy == nil {
		awaited = slices.DeleteFunc(r.recovery.listOtherVoters(r.id), func(voter *replicapb.Member) bool {
			return r.recovery.reports[voter.ReplicaId] != nil
		})
	} else if r.raft != nil && r.isLeaderlessFor(responseTimeoutTicks) {
		awaited = slices.DeleteFunc(r.membership.ListVoters(), r.isResponsive)
	} else if r.isLeader() {
		awaited = slices.DeleteFunc(slices.Clone(r.membership.Survivors), func(survivor *replicapb.Member) bool {
			return r.findVoterOnSameNode(survivor) != nil
		})
	}
	var nodeIDs []string
	for _, member := range awaited {
		nodeIDs = append(nodeIDs, member.NodeId)
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}
