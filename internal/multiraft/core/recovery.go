package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/multiraft/replicapb"
)

// recovery restores the promises that a restarted replica may have lost with an
// old disk, before its RawNode starts.
//
//  1. It reads the highest term H from itself and a recovery quorum. It cannot
//     have acknowledged a leader above H or voted above H+1.
//  2. A recovery quorum persists H+1, so that no earlier leader commits anything
//     more, and reports its logs. The replica copies the most up-to-date one and
//     votes for itself, which spends its vote in that term.
//
// docs/metadata-replication.md defines the recovery quorum.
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
}

// logCopy collects another replica's entries in memory, so that the local log
// is replaced atomically by one at least as up to date as target.
type logCopy struct {
	source       *remote
	target, last entryID
	entries      []*raftpb.Entry
	progressTick int
}

func (r *replica) startRecovery() {
	if r.node.SkipRestartRecovery {
		r.startRaft()
		return
	}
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

func (r *replica) sendRecoveryProbes() {
	for _, voter := range r.recovery.listOtherVoters(r.id) {
		if !r.recovery.reports[voter.ReplicaId].GetIsTrusted() {
			probe := &replicapb.Probe{Nonce: r.recovery.nonce, MinimumTerm: r.recovery.fenceTerm}
			r.sendMessage(r.getRemote(voter), &replicapb.Message{Probe: probe})
		}
	}
}

func (r *replica) retryRecovery() {
	const warningPeriodTicks = 100
	if elapsed := r.node.tick - r.recovery.startTick; elapsed%warningPeriodTicks == 2*responseTimeoutTicks {
		r.getLogger().Warn("restart recovery is waiting", "waiting_for", r.listAwaitedNodes())
	}
	switch transfer := r.recovery.copy; {
	case transfer == nil:
		r.sendRecoveryProbes()
	case r.isFetchingSnapshot:
		r.probeVoters() // the leader keeps more entries for a responsive member
	case r.node.tick-transfer.progressTick >= responseTimeoutTicks:
		r.startRecoveryRound()
	case (r.node.tick-transfer.progressTick)%retryTicks == 0:
		r.requestLogPage()
	}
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

// hasQuorum requires, in each membership, answers from all other voters or
// trusted answers from a majority that excludes this replica. Such a majority
// also intersects every quorum of the previous membership, which a leader may
// still be using.
func (c *recovery) hasQuorum(selfID uint64) bool {
	for _, membership := range c.memberships {
		voters := membership.ListVoters()
		var answerCount, trustedCount int
		for _, voter := range voters {
			if report := c.reports[voter.ReplicaId]; report != nil {
				answerCount++
				if report.IsTrusted && voter.ReplicaId != selfID {
					trustedCount++
				}
			}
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
	if !r.recovery.hasQuorum(r.id) {
		return
	}
	if r.recovery.fenceTerm == 0 {
		r.recovery.fenceTerm = r.recovery.getHighestTerm() + 1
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
	r.recovery.copy = transfer
	r.requestLogPage()
}

// finishRecovery starts Raft before its record is durable. That is safe because
// every vote, acknowledgement and report waits for the replica's last write.
func (r *replica) finishRecovery(entries []*raftpb.Entry, sourceTerm, sourceCommit uint64) {
	r.log.appendEntries(entries)
	r.log.term, r.log.vote = max(r.log.term, sourceTerm, r.recovery.getHighestTerm()), r.id
	r.log.commit = max(r.log.commit, min(sourceCommit, r.log.getLastIndex()))
	r.persist(entries)
	r.getLogger().Debug("restart recovery finished", "term", r.log.term, "copied_entries", len(entries))
	r.startRaft()
}

func (r *replica) requestLogPage() {
	request := &replicapb.LogRequest{Nonce: r.recovery.nonce, AfterIndex: r.recovery.copy.last.index}
	r.sendMessage(r.recovery.copy.source, &replicapb.Message{LogRequest: request})
}

func (r *replica) handleLogRequest(sender *remote, request *replicapb.LogRequest) {
	r.processReady()
	page := &replicapb.LogPage{
		Nonce: request.Nonce, AfterIndex: request.AfterIndex, AfterTerm: r.log.getID(request.AfterIndex).term,
		Term: r.log.term, Commit: r.log.commit, IsCompacted: request.AfterIndex < r.log.base.index,
	}
	if page.AfterTerm != 0 {
		page.Entries = encodeEntries(limitEntries(r.log.getEntriesAfter(request.AfterIndex), maxMessageBytes))
	}
	r.sendMessage(sender, &replicapb.Message{LogPage: page})
}

func (r *replica) handleLogPage(sender *remote, page *replicapb.LogPage) {
	if r.recovery == nil || r.recovery.copy == nil || page.Nonce != r.recovery.nonce {
		return
	}
	switch transfer := r.recovery.copy; {
	case page.AfterIndex != transfer.last.index: // a duplicate
	case page.IsCompacted && page.Commit < transfer.target.index && r.node.tick-transfer.progressTick < retryTicks:
		// A snapshot would end before the target, and the source may truncate the rest
		// during the transfer. The next request follows the election that commits it.
	case page.IsCompacted:
		r.fetchSnapshot(sender)
	case page.AfterTerm != transfer.last.term || len(page.Entries) == 0:
		transfer.progressTick = 0 // a new leader overwrote the source's log; the next tick asks again
	default:
		transfer.entries = append(transfer.entries, decodeEntries(page.Entries)...)
		last := page.Entries[len(page.Entries)-1]
		transfer.last, transfer.progressTick = entryID{last.Term, last.Index}, r.node.tick
		if transfer.target.isAfter(transfer.last) {
			r.requestLogPage()
		} else {
			r.finishRecovery(transfer.entries, page.Term, page.Commit)
		}
	}
}
