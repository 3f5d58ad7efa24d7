package httpapi

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// maxReplayedEntryCount bounds the journal entries that an archive of an earlier seq reads to learn which of its files have changed.
const maxReplayedEntryCount = 256

// archiveAccess applies the check of a download to every entry that an archive has yet to send. A request per entry
// and interval would be too slow, so it reads the journal, and checks the entries whose access a change may have ended.
// A purge of superseded versions has no journal entry, so an entry that a later save may have superseded is checked when it is sent.
type archiveAccess struct {
	request     *archiveRequest
	indexByFile map[api.FileID]int
	// currentIndex is that of the entry that is being written.
	currentIndex atomic.Int64
	// mayBeSuperseded has one element for each entry.
	mayBeSuperseded []atomic.Bool

	mutex sync.Mutex // Guards the fields below.
	// journalSeq is the last journal entry that changedIndexes reflects.
	journalSeq api.Seq
	// An index stays in changedIndexes until its entry is sent, because the entry's new parent may move too.
	changedIndexes map[int]struct{}
}

func newArchiveAccess(request *archiveRequest) *archiveAccess {
	access := &archiveAccess{
		request: request, indexByFile: make(map[api.FileID]int, len(request.entries)), mayBeSuperseded: make([]atomic.Bool, len(request.entries)),
		journalSeq: request.seq, changedIndexes: map[int]struct{}{},
	}
	isOld := request.seq+maxReplayedEntryCount < request.headSeq
	if isOld {
		access.journalSeq = request.headSeq
	}
	for index := range request.entries {
		access.indexByFile[request.entries[index].FileID] = index
		access.mayBeSuperseded[index].Store(isOld)
	}
	return access
}

// beginEntry precedes the first byte of an entry.
func (a *archiveAccess) beginEntry(ctx context.Context, index int) error {
	a.currentIndex.Store(int64(index))
	return a.checkVersion(ctx, index)
}

// checkVersion fails if the content of an entry is purged. The entries may be empty.
func (a *archiveAccess) checkVersion(ctx context.Context, index int) error {
	r := a.request
	if index == len(r.entries) || r.entries[index].Size == 0 || !a.mayBeSuperseded[index].Load() {
		return nil
	}
	return r.handler.checkNotPurged(ctx, r.call, shard.Selector{FileID: r.entries[index].FileID, Seq: r.entries[index].Revision})
}

// checkAccess fails unless the caller may still read the directory, and each entry that is not completely written.
func (a *archiveAccess) checkAccess(ctx context.Context) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	r := a.request
	if err := r.handler.checkFileAccess(ctx, r.call, shard.Selector{FileID: r.root.FileID, Seq: r.seq}); err != nil {
		return err
	}
	if err := a.readChanges(ctx); err != nil {
		return err
	}
	currentIndex := int(a.currentIndex.Load())
	for index := range a.changedIndexes {
		entry := &r.entries[index]
		if index < currentIndex && !strings.HasPrefix(r.entries[currentIndex].Name, entry.Name+"/") {
			delete(a.changedIndexes, index)
		} else if err := r.handler.checkFileAccess(ctx, r.call, shard.Selector{FileID: entry.FileID, Seq: entry.Revision}); err != nil {
			return err
		}
	}
	return a.checkVersion(ctx, currentIndex)
}

// readChanges advances journalSeq to the end of the journal. A member can read the history, so only a purge concerns a member.
func (a *archiveAccess) readChanges(ctx context.Context) error {
	for hasMore := true; hasMore; {
		page, err := a.request.handler.shards.ReadJournal(ctx, a.request.scope, a.journalSeq, api.MaxListLimit, maxJournalPageBytes)
		if err != nil {
			return err
		}
		for _, encoded := range page.Entries {
			entry, err := wire.DecodeEntry(encoded)
			if err != nil {
				return err
			}
			for _, change := range entry.Changes {
				mayLeaveLink := a.request.shared != nil && (change.Op == api.ChangeMove || change.Op == api.ChangeDelete)
				index, isListed := a.indexByFile[change.FileID]
				if isListed && (change.Op == api.ChangeUpdate || change.Op == api.ChangeCreate) {
					a.mayBeSuperseded[index].Store(true)
				}
				if isListed && (mayLeaveLink || change.Op == api.ChangePurge) {
					a.changedIndexes[index] = struct{}{}
				}
			}
			a.journalSeq = entry.Seq
		}
		hasMore = page.HasMore
	}
	return nil
}
