package core

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/archive"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// Raft replicates only the entries in the leader's memory. A replica that is further behind
// requests pages of older ones, one at a time and no faster than it applies them. It fetches
// a snapshot only if the source's archive lacks them too (journal/raft-log-archive.md).

// pageRequest is the state of a replica's one outstanding LogRequest.
type pageRequest struct {
	isPending bool
	sendTick  int
	// isBulk is set if the previous page was large, so that the next may be slow to arrive.
	isBulk bool
}

// catchUp is a follower's task to reach the start of the memory log of the leader of term.
type catchUp struct{ term, targetIndex uint64 }

// isPageDue reports that the last request was answered or has timed out.
func (r *replica) isPageDue() bool {
	timeoutTicks := retryTicks
	if r.pageRequest.isBulk {
		timeoutTicks = responseTimeoutTicks
	}
	return !r.isFetchingSnapshot && (!r.pageRequest.isPending || r.node.tick-r.pageRequest.sendTick >= timeoutTicks)
}

func (r *replica) hasRoomForPage() bool {
	return !r.node.writer.isFull() && !r.log.exceedsSize(r.applied.index, r.log.commit, 2*maxApplyBytes)
}

func (r *replica) requestPage(source *remote, nonce, afterIndex uint64) {
	r.pageRequest.isPending, r.pageRequest.sendTick = true, r.node.tick
	r.sendMessage(source, &replicapb.Message{LogRequest: &replicapb.LogRequest{Nonce: nonce, AfterIndex: afterIndex}})
}

func (r *replica) recordPageArrival(page *replicapb.LogPage) {
	r.pageRequest = pageRequest{isBulk: page.SizeVT() > bulkPageBytes}
}

func (r *replica) handleLogRequest(sender *remote, request *replicapb.LogRequest) {
	r.processReady()
	replicaID, afterIndex := r.id, request.AfterIndex
	sendPage := func(afterTerm uint64, entries []*replicapb.Entry, isCompacted bool) {
		r.sendMessage(sender, &replicapb.Message{LogPage: &replicapb.LogPage{
			Nonce: request.Nonce, AfterIndex: afterIndex, AfterTerm: afterTerm, Entries: entries,
			Term: r.log.term, Commit: r.log.commit, IsCompacted: isCompacted,
		}})
	}
	switch {
	case afterIndex > r.log.getLastIndex():
		sendPage(0, nil, false)
	case afterIndex >= r.log.base.index:
		sendPage(r.log.getID(afterIndex).term, encodeEntries(limitEntries(r.log.getEntriesAfter(afterIndex), r.node.getPageBytes())), false)
	case !sender.isReadingArchive:
		sender.isReadingArchive = true
		r.node.Effects.ReadArchive(r.group, replicaID, afterIndex, func(record *replicapb.LogRecord) {
			if sender.isReadingArchive = false; r.id == replicaID && !r.isReplacingState {
				sendPage(record.GetBaseTerm(), record.GetEntries(), record == nil)
			}
		})
	}
}

func (r *replica) handleLogPage(sender *remote, page *replicapb.LogPage) {
	if r.recovery == nil {
		r.handleLeaderPage(sender, page)
	} else if r.recovery.copy != nil {
		r.handleRecoveryPage(r.recovery.copy, sender, page)
	}
}

// handleSnapshotOffer reports whether the log already reaches base, the start of
// the leader's memory log, in which case Raft can answer.
func (r *replica) handleSnapshotOffer(term uint64, base entryID) bool {
	r.processReady()
	if base.index <= r.log.commit || r.log.contains(base) {
		return true
	}
	if term >= r.log.term {
		r.catchUp = catchUp{term: term, targetIndex: base.index}
	}
	return false
}

func (r *replica) isCatchingUp() bool {
	return r.raft != nil && r.catchUp.term == r.log.term && r.log.commit < r.catchUp.targetIndex
}

func (r *replica) advanceCatchUp() {
	if leader := r.remotes[r.election.leader]; leader != nil && r.isCatchingUp() && r.isPageDue() && r.hasRoomForPage() {
		r.requestPage(leader, 0, r.log.commit)
	}
}

// handleLeaderPage passes a page to Raft as the append that the leader would have sent.
func (r *replica) handleLeaderPage(sender *remote, page *replicapb.LogPage) {
	r.processReady()
	if !r.isCatchingUp() || sender.id != r.election.leader || page.Term != r.log.term || page.AfterIndex != r.log.commit {
		return
	}
	if page.IsCompacted {
		r.fetchSnapshot(sender)
	} else if entries := decodeEntries(selectCommitted(page.Entries, page.Commit)); len(entries) > 0 {
		r.recordPageArrival(page)
		r.step(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: &sender.id, To: new(r.id), Term: &page.Term,
			Index: &page.AfterIndex, LogTerm: &page.AfterTerm, Entries: entries, Commit: entries[len(entries)-1].Index,
		})
	}
}

func selectCommitted(entries []*replicapb.Entry, commit uint64) []*replicapb.Entry {
	for len(entries) > 0 && entries[len(entries)-1].Index > commit {
		entries = entries[:len(entries)-1]
	}
	return entries
}

// requestHold asks every voter, since any may lead later, to keep the entries that this replica will need.
func (r *replica) requestHold() {
	membership, index := r.snapshotView.GetMembership(), r.snapshotView.GetIndex()
	if membership == nil {
		if !r.isCatchingUp() && (r.recovery == nil || r.recovery.copy == nil) {
			return
		}
		membership, index = r.membership, r.log.commit
	}
	for _, voter := range membership.ListVoters() {
		if voter.ReplicaId != r.id {
			r.sendMessage(r.getRemote(voter), &replicapb.Message{Probe: &replicapb.Probe{HoldAfterIndex: index}})
		}
	}
}

func (n *Node) getPageBytes() uint64 { return cmp.Or(n.PageBytes, maxMessageBytes) }

func (n *Node) listHolds() archive.Holds {
	holds := make(archive.Holds)
	for _, local := range n.replicas {
		for _, other := range local.remotes {
			if earliest, found := holds[local.group]; n.tick-other.holdTick < holdTicks && (!found || other.holdIndex < earliest) {
				holds[local.group] = other.holdIndex
			}
		}
	}
	return holds
}

// fetchSnapshot pulls the state of source. Any replica is a valid source,
// because applied state is committed.
func (r *replica) fetchSnapshot(source *remote) {
	if r.isFetchingSnapshot {
		return
	}
	r.isFetchingSnapshot = true
	onOpen := func(view *replicapb.AppliedState) {
		if r.isFetchingSnapshot {
			r.snapshotView = view
			r.requestHold()
		}
	}
	r.node.Effects.FetchSnapshot(r.group, source.outbox.Peer, onOpen, func(applied *replicapb.AppliedState) {
		r.isFetchingSnapshot, r.snapshotView = false, nil
		if applied == nil {
			r.pageRequest = pageRequest{isPending: true, sendTick: r.node.tick}
			return
		}
		r.markDirty()
		r.processReady()
		isMember := applied.Membership.FindMember(r.id) != nil && r.node.AdoptLineage(applied.ResolveLineage())
		if r.isReplacingState || !isMember || r.hasState() && applied.Index <= r.log.commit {
			r.node.Effects.DiscardSnapshot(applied.Keyspace)
			return
		}
		r.getLogger().Info("installing snapshot", "source", source.outbox.NodeID, "index", applied.Index)
		applied.ReplicaId = r.id
		r.replaceState(applied, func() {
			if r.recovery != nil {
				// New reports would move the target, perhaps past the source's log again.
				r.recovery.copy = nil
				r.recovery.addReport(r.buildReport())
				r.advanceRecovery()
			} else {
				r.startRaft()
			}
		})
	})
}
