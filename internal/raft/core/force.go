package core

import (
	"fmt"
	"math"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/raft/state"
)

// forcedVoterCount is the number of voters at which a group accepts proposals
// again after a forced recovery, unless fewer nodes survived.
const forcedVoterCount = 3

// PlanForcedRecovery chooses the survivor with the most up-to-date log, given
// one report per survivor, and returns the request to send to it. The request is
// nil if the group has a leader that accepts proposals. The new epoch is at least minimumEpoch.
func PlanForcedRecovery(id group.ID, survivors []group.Peer, reports []*replicapb.Report, minimumEpoch uint64) (group.Peer, *replicapb.ForceRecoverRequest, error) {
	request := &replicapb.ForceRecoverRequest{Group: uint32(id), Epoch: minimumEpoch}
	var chosen group.Peer
	var chosenEpoch uint64
	var chosenLast entryID
	for index, report := range reports {
		if report.HasLeader && len(report.CommittedMembership.GetSurvivors()) == 0 {
			return group.Peer{}, nil, nil
		}
		survivor, epoch, last := survivors[index], report.CommittedMembership.GetEpoch(), entryID{report.LastTerm, report.LastIndex}
		request.Epoch = max(request.Epoch, epoch+1)
		for _, pending := range report.PendingMemberships {
			request.Epoch = max(request.Epoch, pending.Epoch+1)
		}
		if last.index == 0 {
			continue
		}
		request.Survivors = append(request.Survivors, &replicapb.Member{NodeId: survivor.NodeID, Address: survivor.Address})
		if epoch > chosenEpoch || epoch == chosenEpoch && last.isAfter(chosenLast) {
			chosen, chosenEpoch, chosenLast, request.ReplicaId = survivor, epoch, last, report.ReplicaId
		}
	}
	if request.ReplicaId == 0 {
		return group.Peer{}, nil, fmt.Errorf("none of the %d surviving nodes has a replica of group %d", len(survivors), id)
	}
	return chosen, request, nil
}

// ForceRecover commits the local replica's whole log and makes it the only voter
// of a new epoch, under a new replica ID. Other replicas leave the group when
// they see that epoch, and rejoin as learners. Entries that only unreachable
// replicas hold are left out; see isDisplacedBy.
func (n *Node) ForceRecover(request *replicapb.ForceRecoverRequest, done func(error)) {
	local := n.getReplica(group.ID(request.Group))
	if local.retainedMembership != nil && local.log.replicaID == request.ReplicaId && !local.isReplacingState && request.Epoch > local.membership.Epoch {
		local.id, local.isJoining, local.membership = local.log.replicaID, false, local.retainedMembership
	}
	if !local.hasState() || local.id != request.ReplicaId || local.isReplacingState || request.Epoch <= local.membership.Epoch {
		done(fmt.Errorf("the replica of group %d on %s changed during the forced recovery; run it again", request.Group, n.Self.NodeID))
		return
	}
	local.stopRaft()
	local.recovery = nil
	self := &replicapb.Member{ReplicaId: n.generateID(), NodeId: n.Self.NodeID, Address: n.Self.Address, IsVoter: true}
	last := local.log.getLastID()
	membership := &replicapb.Membership{
		Epoch: request.Epoch, Version: 1, Members: []*replicapb.Member{self}, Survivors: request.Survivors,
		Lineage: local.membership.Lineage, SourceEpoch: local.membership.Epoch, SourceTerm: last.term, SourceIndex: last.index,
	}
	clearRejoinedSurvivors(membership)

	// Routers follow the leader with the highest term, which must not be one that this recovery leaves out.
	term := max(local.log.term, min(request.Epoch, math.MaxUint32))
	task := state.Task{ForcedMembership: membership, ForcedCommands: request.Commands, ObservedTerm: term}
	for _, entry := range local.log.getEntriesAfter(local.tasks.lastIndex) {
		task.Entries = append(task.Entries, state.CommittedEntry{Entry: entry})
	}
	local.getLogger().Warn("forcing recovery", "epoch", request.Epoch, "last_index", last.index)
	applied := &replicapb.AppliedState{
		ReplicaId: self.ReplicaId, Index: last.index, Term: last.term, ObservedTerm: term, Membership: membership,
	}
	local.queueTransition(task, applied, func() {
		local.startRaft()
		local.startCampaign()
		done(nil)
	})
}

func clearRejoinedSurvivors(membership *replicapb.Membership) {
	if len(membership.ListVoters()) >= min(len(membership.Survivors), forcedVoterCount) {
		membership.Survivors = nil
	}
}
