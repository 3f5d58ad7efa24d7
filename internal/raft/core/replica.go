package core

import (
	"fmt"
	"io"
	"log"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// replica is this node's part in one group. It is in one of these phases:
//
//	absent      id is zero
//	joining     isJoining: a new id, but no state yet
//	recovering  recovery is set
//	running     raft is set
//
// isReplacingState covers the durable transitions between them.
type replica struct {
	node      *Node
	group     group.ID
	placement group.Placement

	id uint64
	// incarnation is chosen by recovery. It is zero before that, and in the process that created id.
	incarnation uint64
	log         *replicaLog
	lastBatch   *logBatch
	applied     entryID
	membership  *replicapb.Membership // as of applied; the last one known when absent
	// membershipIndex is an applied index at which the group had membership.
	membershipIndex uint64
	// retainedMembership belongs to log and the stored state, if the replica has left the group but kept them. Otherwise it is nil.
	retainedMembership *replicapb.Membership
	// tombstoneTerm is reported with membership while the replica has no state.
	tombstoneTerm uint64
	remotes       map[uint64]*remote
	// The last copy of the storage holds copiedLog up to copiedLastID.
	copiedLog    *replicaLog
	copiedLastID entryID

	isJoining          bool
	isReplacingState   bool
	isFetchingSnapshot bool
	// snapshotView is the position of the snapshot that is arriving, or nil.
	snapshotView *replicapb.AppliedState
	// isDraining is set while drainTasks waits.
	isDraining  bool
	pageRequest pageRequest
	catchUp     catchUp
	flowControl flowControl
	recovery    *recovery
	raft        *raft.RawNode

	election  election
	proposals proposalQueue
	reads     readQueue
	tasks     taskQueue
	hashCheck hashCheck
	// joiners are the answers to this leader's invitations.
	joiners []*replicapb.Member
	// previousTickCommit is the index that a caught-up replica has reached.
	previousTickCommit uint64

	isDirty       bool
	isStatusStale bool
}

// remote is what a replica knows about another replica of its group.
type remote struct {
	id        uint64
	outbox    *outbox
	heardTick int
	// isLost is set when the replica's node reports that it no longer has it.
	isLost                     bool
	lastSent, lastAcknowledged entryID
	// announcement is the last deferred empty append, which was queued at announcementIndex of outbox.
	announcement      *replicapb.Message
	announcementIndex int
	// countedTerm is the last term in which Raft received a vote or an acknowledgement from the replica.
	countedTerm uint64
	// The replica needed the entries after holdIndex at holdTick.
	holdIndex        uint64
	holdTick         int
	isReadingArchive bool
	// The replica reported appliedIndex at appliedTick.
	appliedIndex uint64
	appliedTick  int
	// currentTick is when appliedIndex was last within maxVoterLagTicks of this replica's.
	currentTick int
	// The last PreVote that the replica granted to this one.
	preVoteTerm, preVoteIncarnation uint64
	// The leader maintains the remaining fields in recordProgress.
	targetIndex  uint64
	targetTick   int
	matchIndex   uint64
	caughtUpTick int
}

// raftLogger discards Raft's narration and keeps its panics.
var raftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

func (r *replica) getLogger() *slog.Logger { return r.node.Logger.With("group", r.group) }

func (r *replica) getRemote(member *replicapb.Member) *remote {
	if r.remotes[member.ReplicaId] == nil {
		r.remotes[member.ReplicaId] = &remote{id: member.ReplicaId, outbox: r.node.getOutbox(member.GetPeer())}
	}
	return r.remotes[member.ReplicaId]
}

func (r *replica) setMembership(membership *replicapb.Membership) {
	r.membership, r.membershipIndex, r.isStatusStale = membership, r.applied.index, true
	for _, member := range membership.GetMembers() {
		r.getRemote(member)
	}
}

func (r *replica) markDirty() {
	if !r.isDirty {
		r.isDirty = true
		r.node.dirtyReplicas = append(r.node.dirtyReplicas, r)
	}
}

// adoptState aligns the replica with a durable state. The state is authoritative:
// a log that does not contain its last entry cannot hold a later committed one.
func (r *replica) adoptState(applied *replicapb.AppliedState) {
	r.id, r.applied, r.isJoining = applied.ReplicaId, entryID{applied.Term, applied.Index}, false
	r.tasks.lastIndex, r.retainedMembership = applied.Index, nil
	r.setMembership(applied.Membership)
	r.hashCheck = hashCheck{startTick: r.node.tick, alarm: r.hashCheck.alarm}
	if r.id == 0 {
		r.log, r.tombstoneTerm = nil, applied.ObservedTerm
		return
	}
	if r.log == nil || r.log.replicaID != r.id {
		r.log, r.incarnation = &replicaLog{replicaID: r.id, base: r.applied}, 0
	} else if !r.log.contains(r.applied) {
		r.log = &replicaLog{replicaID: r.id, base: r.applied, term: r.log.term, vote: r.log.vote, incarnations: r.log.incarnations}
	}
	if applied.ObservedTerm > r.log.term {
		r.log.term, r.log.vote = applied.ObservedTerm, 0
	}
	r.log.commit, r.log.flushedIndex = max(r.log.commit, applied.Index), max(r.log.flushedIndex, r.log.base.index)
}

func (r *replica) startRaft() {
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:                        r.id,
		ElectionTick:              checkQuorumTicks,
		HeartbeatTick:             1,
		Storage:                   raftStorage{log: r.log, initial: r.membership},
		Applied:                   r.applied.index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxUncommittedEntriesSize: maxUnappliedBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		Logger:                    raftLogger,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
	})
	if err != nil {
		panic(fmt.Sprintf("start Raft for group %d: %v", r.group, err))
	}
	r.raft, r.recovery, r.isStatusStale = rawNode, nil, true
	r.election = election{incarnation: r.node.generateID(), changeTick: r.node.tick}
	r.markDirty()
	r.scheduleEarlyElection()
}

// stopRaft ends participation in the group and fails the waiting requests.
func (r *replica) stopRaft() {
	r.processReady()
	r.raft, r.election, r.isStatusStale = nil, election{}, true
	r.refuseQueuedProposals(r.newNotLeaderError())
	r.abandonProposalsAfter(0)
	r.failReads()
}

// step ignores Raft's errors, which report messages that are safe to drop.
func (r *replica) step(message *raftpb.Message) {
	_ = r.raft.Step(message)
	r.markDirty()
}

func (r *replica) advanceTimers() {
	if r.id == 0 || r.isReplacingState {
		return
	}
	r.markDirty()
	r.isStatusStale = true
	if r.node.tick%holdRenewalTicks == 0 {
		r.requestHold()
	}
	switch {
	case r.recovery != nil:
		r.retryRecovery()
	case r.raft != nil:
		r.advanceElectionTimers()
		r.expireProposals()
		r.expireReads()
		r.tasks.isFull = r.log.exceedsSize(r.applied.index, r.log.commit, maxUnappliedBytes)
		r.advanceFlowControl()
		r.advanceHashCheck()
		if r.isLeader() {
			r.convergeMembership()
		}
		r.previousTickCommit = r.log.commit
	}
}

func (r *replica) flush() {
	if r.raft != nil {
		r.processReady()
		r.appendQueuedProposals()
		r.requestReadIndex()
		r.processReady()
		r.advanceCatchUp()
	} else if r.recovery != nil && r.recovery.copy != nil && !r.isReplacingState {
		r.advanceLogCopy(r.recovery.copy)
	}
	if r.isStatusStale {
		r.isStatusStale = false
		r.node.Effects.PublishStatus(r.getStatus())
	}
	r.startNextTask()
}

// processReady brings r.log and r.election up to date with the RawNode.
func (r *replica) processReady() {
	for r.raft != nil && r.raft.HasReady() {
		ready := r.raft.Ready()
		previousTerm, previousVote := r.log.term, r.log.vote
		var responses []*raftpb.Message
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				responses = r.appendToLog(&ready, message.GetResponses())
			case raftpb.MsgStorageApply:
				r.queueCommittedEntries(message.GetEntries())
			default:
				r.sendRaftMessage(message)
			}
		}
		r.observeElection(ready.SoftState, previousTerm, previousVote)
		r.deliverWhenDurable(responses)
		for _, readState := range ready.ReadStates {
			r.handleReadState(readState)
		}
	}
}

// appendToLog queues a write and returns the responses that must wait for it.
//
// Raft is told at once that the entries are in its Storage, so a replica applies
// committed entries without waiting for its own disk. Acknowledgements and votes,
// including those to itself, still wait, so a commit has a durable quorum.
func (r *replica) appendToLog(ready *raft.Ready, responses []*raftpb.Message) []*raftpb.Message {
	mustPersist := ready.MustSync
	r.log.appendEntries(ready.Entries)
	if hardState := ready.HardState; hardState != nil {
		// After a restart, recovery waits for the voters of every membership
		// that is not known to be superseded.
		mustPersist = mustPersist || r.log.hasChangeBetween(r.log.commit, hardState.GetCommit())
		r.log.term, r.log.vote, r.log.commit = hardState.GetTerm(), hardState.GetVote(), hardState.GetCommit()
	}
	if mustPersist {
		r.persist(ready.Entries)
	}
	if last := len(responses) - 1; last >= 0 && responses[last].GetType() == raftpb.MsgStorageAppendResp {
		r.step(responses[last])
		return responses[:last]
	}
	return responses
}

func (r *replica) deliverWhenDurable(responses []*raftpb.Message) {
	if len(responses) == 0 {
		return
	}
	rawNode := r.raft
	var destination *outbox
	if to := r.remotes[responses[0].GetTo()]; to != nil {
		destination = to.outbox
		destination.pendingResponseCount++
	}
	r.runWhenDurable(func() {
		if destination != nil {
			destination.pendingResponseCount--
			destination.isUrgent = destination.isUrgent || destination.hasDeferredHeartbeat
		}
		if r.raft != rawNode {
			return
		}
		for _, response := range responses {
			if response.GetTo() == r.id {
				r.step(response)
			} else {
				r.sendRaftMessage(response)
			}
		}
	})
}

func (r *replica) getStatus() group.Status {
	status := group.Status{
		Group: r.group, Role: r.getRole(), Leader: r.getLeaderPeer(), WaitingFor: r.listAwaitedNodes(),
		DestroyableNode: r.findDestroyableVoter().GetNodeId(), VerifiedIndex: r.hashCheck.verifiedIndex, Alarm: r.hashCheck.alarm,
	}
	if !r.hasState() {
		return status
	}
	status.Term, status.AppliedIndex, status.RecoveryEpoch = r.log.term, r.applied.index, r.membership.Epoch
	status.Lineage, status.IsConverged = group.Lineage(*r.node.lineage), r.isLeader() && r.isConverged()
	status.Members = make([]group.Member, len(r.membership.Members))
	for index, member := range r.membership.Members {
		status.Members[index] = group.Member{
			Peer: r.getRemote(member).outbox.Peer, IsVoter: member.IsVoter, IsCurrent: r.isLeader() && r.isCurrent(member) && r.knowsMembership(member),
		}
		if r.isLeader() {
			status.Lags = append(status.Lags, r.measureLag(member))
		}
	}
	return status
}

func (r *replica) hasState() bool { return r.id != 0 && !r.isJoining }

func (r *replica) getRole() group.Role {
	switch {
	case r.id == 0:
		return group.RoleAbsent
	case r.isJoining:
		return group.RoleJoining
	case r.raft == nil:
		return group.RoleRecovering
	case r.isLeader():
		return group.RoleLeader
	case r.membership.FindMember(r.id).GetIsVoter():
		return group.RoleFollower
	default:
		return group.RoleLearner
	}
}
