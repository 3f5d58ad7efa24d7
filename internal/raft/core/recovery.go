package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// recovery restores the promises that a restarted replica may have lost with an
// old disk, before its RawNode starts.
//
//  1. It reads the highest term H from itself and a recovery quorum. It cannot
//     have acknowledged a leader above H or voted above H+1.
//  2. A recovery quorum persists H+1, so that no earlier leader commits anything
//     more, and reports its logs. The replica copies the most up-to-date one and
//     votes for itself, which spends its vote in that term. The same quorum
//     persists the replica's new incarnation, which excludes earlier processes.
//
// docs/contributors/metadata-replication.md defines the recovery quorum.
type recovery struct {
	nonce uint64
	// fenceTerm is H+1, or zero in the first round. Retries keep it, so one
	// restart deposes at most one leader.
	fenceTerm uint64
	// reports are the answers in this round by addressed replica ID, including
	// this replica's own.
	reports map[uint64]*replicapb.Report
	// memberships are the newest committed one, then every pending one after it.
	memberships []*replicapb.Membership
	copy        *logCopy
	startTick   int
	// destroyed is the voter that an operator has declared destroyed, or nil.
	destroyed *remote
}

func (r *replica) startRecovery() {
	if r.node.SkipRestartRecovery {
		r.startRaft()
		return
	}
	r.incarnation = 0
	r.recovery = &recovery{memberships: []*replicapb.Membership{r.membership}, startTick: r.node.tick}
	r.startRecoveryRound()
}

func (r *replica) startRecoveryRound() {
	r.recovery.nonce, r.recovery.copy = r.node.generateID(), nil
	r.recovery.reports = make(map[uint64]*replicapb.Report)
	r.recovery.addReport(r.buildReport())
	r.sendRecoveryProbes()
	r.advanceRecovery()
}

// sendRecoveryProbes also asks the voters that have answered, because their membership may have changed since.
func (r *replica) sendRecoveryProbes() {
	for _, voter := range r.recovery.listOtherVoters(r.id) {
		r.sendRecoveryProbe(r.getRemote(voter))
	}
}

func (r *replica) sendRecoveryProbe(to *remote) {
	r.sendMessage(to, &replicapb.Message{Probe: &replicapb.Probe{Nonce: r.recovery.nonce, MinimumTerm: r.recovery.fenceTerm}})
}

func (c *recovery) knowsReplica(replicaID uint64) bool {
	return slices.ContainsFunc(c.memberships, func(membership *replicapb.Membership) bool { return membership.FindMember(replicaID) != nil })
}

func (r *replica) retryRecovery() {
	if transfer := r.recovery.copy; transfer != nil {
		r.retryLogCopy(transfer)
		return
	}
	const warningPeriodTicks = 100
	if elapsed := r.node.tick - r.recovery.startTick; elapsed%warningPeriodTicks == 2*responseTimeoutTicks {
		r.getLogger().Warn("restart recovery is waiting", "waiting_for", r.listAwaitedNodes())
	}
	r.sendRecoveryProbes()
	r.advanceRecovery() // a declared voter may have been silent for long enough
}

func (r *replica) recordRecoveryReport(report *replicapb.Report) {
	if report.Nonce == r.recovery.nonce && r.recovery.copy == nil {
		r.recovery.addReport(report)
		r.advanceRecovery()
	}
}

func (c *recovery) addReport(report *replicapb.Report) {
	if report.CommittedMembership.IsNewerThan(c.memberships[0]) {
		c.memberships[0] = report.CommittedMembership
	}
	candidates := slices.Concat(c.memberships[1:], report.PendingMemberships)
	c.memberships = c.memberships[:1]
	for _, pending := range candidates {
		isKnown := slices.ContainsFunc(c.memberships, func(known *replicapb.Membership) bool {
			return known.Version == pending.Version && slices.EqualFunc(known.ListVoters(), pending.ListVoters(), isSameReplica)
		})
		if !isKnown && pending.IsNewerThan(c.memberships[0]) {
			c.memberships = append(c.memberships, pending)
		}
	}
	if report.ReplicaId == report.AddressedReplicaId {
		c.reports[report.AddressedReplicaId] = report
	} else {
		// A lost replica is equivalent to one rolled back to an empty log.
		c.reports[report.AddressedReplicaId] = new(replicapb.Report)
	}
}

func isSameReplica(a, b *replicapb.Member) bool { return a.ReplicaId == b.ReplicaId }

func (c *recovery) listOtherVoters(selfID uint64) []*replicapb.Member {
	var voters []*replicapb.Member
	for _, membership := range c.memberships {
		for _, voter := range membership.ListVoters() {
			isListed := slices.ContainsFunc(voters, func(listed *replicapb.Member) bool { return isSameReplica(listed, voter) })
			if voter.ReplicaId != selfID && !isListed {
				voters = append(voters, voter)
			}
		}
	}
	return voters
}

// hasRecoveryQuorum requires, in each membership, answers from all other voters or
// trusted answers from a majority that excludes this replica. Such a majority
// also intersects every quorum of the previous membership, which a leader may
// still be using.
//
// If destroyed is silent it counts as an empty answer, unless another voter is empty too.
func (r *replica) hasRecoveryQuorum(destroyed *remote) bool {
	for _, membership := range r.recovery.memberships {
		voters := membership.ListVoters()
		var answerCount, emptyCount, trustedCount, destroyedCount int
		for _, voter := range voters {
			report := r.recovery.reports[voter.ReplicaId]
			switch {
			case report == nil:
				if r.getRemote(voter) == destroyed && r.node.tick-destroyed.heardTick >= responseTimeoutTicks {
					destroyedCount++
				}
				continue
			case report.ReplicaId == 0:
				emptyCount++
			case report.IsTrusted && voter.ReplicaId != r.id && report.Incarnation >= r.log.incarnations.get(voter.ReplicaId):
				trustedCount++
			}
			answerCount++
		}
		if emptyCount == 0 {
			answerCount += destroyedCount
		}
		if answerCount < len(voters) && trustedCount <= len(voters)/2 {
			return false
		}
	}
	return true
}

func (c *recovery) getHighestTerm() uint64 {
	highest := c.fenceTerm
	for _, report := range c.reports {
		highest = max(highest, report.Term)
	}
	return highest
}

func (r *replica) advanceRecovery() {
	if !r.hasRecoveryQuorum(r.recovery.destroyed) {
		return
	}
	if r.recovery.fenceTerm == 0 {
		r.recovery.fenceTerm = r.recovery.getHighestTerm() + 1
		r.chooseIncarnation(r.recovery.fenceTerm)
		r.startRecoveryRound()
		return
	}
	transfer := &logCopy{target: r.log.getLastID(), last: r.log.getID(r.log.commit), progressTick: r.node.tick}
	for _, voter := range r.recovery.listOtherVoters(r.id) {
		report := r.recovery.reports[voter.ReplicaId]
		if last := (entryID{report.GetLastTerm(), report.GetLastIndex()}); last.isAfter(transfer.target) {
			transfer.source, transfer.target = r.getRemote(voter), last
		}
	}
	if transfer.source == nil {
		r.finishRecovery(nil, r.log.term, r.log.commit)
		return
	}
	r.recovery.copy, r.pageRequest.isPending = transfer, false
	r.markDirty()
}

// finishRecovery starts Raft before its record is durable. That is safe because
// every vote, acknowledgement and report waits for the replica's last write.
func (r *replica) finishRecovery(entries []*raftpb.Entry, sourceTerm, sourceCommit uint64) {
	r.log.appendEntries(entries)
	r.log.term, r.log.vote = max(r.log.term, sourceTerm, r.recovery.getHighestTerm()), r.id
	r.log.commit = max(r.log.commit, min(sourceCommit, r.log.getLastIndex()))
	r.persist(entries)
	r.getLogger().Debug("restart recovery finished", "term", r.log.term, "copied_entries", len(entries))
	if r.tasks.lastIndex > r.applied.index {
		r.drainTasks(r.startRaft)
	} else {
		r.startRaft()
	}
}
