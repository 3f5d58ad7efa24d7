package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// logCopy makes a recovering replica's log at least as up to date as target.
//
// Committed entries are persisted and applied page by page: whatever they replace can never
// be committed. The others are collected in memory and replace the local ones atomically.
type logCopy struct {
	source       *remote
	target, last entryID
	// entries follow the local commit index, and end with last.
	entries []*raftpb.Entry
	// progressTick is when the copy last advanced, or waited for the local node.
	progressTick int
	// isPaged is set once a page has been persisted. A copy of one page leaves applying to Raft.
	isPaged bool
}

// retryLogCopy runs at each tick.
func (r *replica) retryLogCopy(transfer *logCopy) {
	switch {
	case r.isFetchingSnapshot:
	case !r.pageRequest.isPending:
		transfer.progressTick = r.node.tick
	case r.node.tick-transfer.progressTick >= responseTimeoutTicks:
		r.startRecoveryRound()
	}
}

// advanceLogCopy runs at each flush.
func (r *replica) advanceLogCopy(transfer *logCopy) {
	if r.tasks.lastIndex < r.log.commit && len(r.tasks.queue) == 0 && transfer.isPaged {
		unqueued := r.log.getEntriesAfter(r.tasks.lastIndex)[:r.log.commit-r.tasks.lastIndex]
		r.queueCommittedEntries(limitEntries(unqueued, maxApplyBytes))
	}
	if r.isPageDue() && (!transfer.isPaged || r.hasRoomForPage()) {
		r.requestPage(transfer.source, r.recovery.nonce, transfer.last.index)
	}
}

func (r *replica) handleRecoveryPage(transfer *logCopy, sender *remote, page *replicapb.LogPage) {
	committed := selectCommitted(page.Entries, page.Commit)
	isCurrentRound := page.Nonce == r.recovery.nonce
	switch {
	case page.AfterIndex != transfer.last.index: // a duplicate
	case !isCurrentRound && (len(committed) == 0 || len(committed) < len(page.Entries) || page.AfterTerm != transfer.last.term):
		// On a slow link a page can outlast its round. Committed entries are valid in any round.
	case page.IsCompacted && page.Commit < transfer.target.index && r.node.tick-transfer.progressTick < retryTicks:
		// A snapshot would end before the target, and the source may truncate the rest
		// during the transfer. The next request follows the election that commits it.
	case page.IsCompacted:
		r.fetchSnapshot(sender)
	case page.AfterTerm != transfer.last.term || len(page.Entries) == 0:
		transfer.progressTick = 0 // a new leader overwrote the source's log; the next tick asks again
	default:
		r.recordPageArrival(page)
		transfer.entries = append(transfer.entries, decodeEntries(page.Entries)...)
		last := page.Entries[len(page.Entries)-1]
		transfer.last, transfer.progressTick = entryID{last.Term, last.Index}, r.node.tick
		if !transfer.target.isAfter(transfer.last) {
			r.finishRecovery(transfer.entries, page.Term, page.Commit)
		} else if commit := min(page.Commit, last.Index); commit > r.log.commit {
			count := commit - r.log.commit
			r.persistCommittedEntries(transfer.entries[:count], page.Term)
			transfer.entries, transfer.isPaged = slices.Clone(transfer.entries[count:]), true
		}
	}
}

// persistCommittedEntries stores entries, which follow the commit index and were committed no later than in term.
// The local entries after them stay unless they conflict, because this replica may have acknowledged them.
func (r *replica) persistCommittedEntries(entries []*raftpb.Entry, term uint64) {
	r.raiseTerm(term)
	r.log.commit = entries[len(entries)-1].GetIndex()
	for len(entries) > 0 && r.log.contains(entryID{entries[0].GetTerm(), entries[0].GetIndex()}) {
		entries = entries[1:]
	}
	r.log.appendEntries(entries)
	r.persist(entries)
}
