package journal

import (
	"iter"
	"math"
	"sort"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// seqRange is the half-open interval from start to end.
type seqRange struct{ start, end uint64 }

// findLastOccupant returns the entry that is, or last was, at path, as of the last seq at which it was there.
func (v *view) findLastOccupant(path string) *entry { return v.findRecentOccupant(path, 0) }

// maxRecentOccupantCost bounds the search of a point query, which all namespaces of a shard wait for.
const maxRecentOccupantCost = 256

// findRecentOccupant is findLastOccupant that returns nil once the reads have reached costLimit, unless that is 0.
func (v *view) findRecentOccupant(path string, costLimit int) (last *entry) {
	search := occupantSearch{view: v, remainingFormerLinks: math.MaxInt, costLimit: costLimit, yield: func(occupant *entry) bool {
		last = occupant
		return false
	}}
	search.visitDirectory(rootEntry.node, path, seqRange{start: 0, end: v.seq + 1})
	return last
}

// occupantSearch enumerates the entries that have been at one path, newest first.
type occupantSearch struct {
	*view
	// yield receives each entry as of the last seq of an interval in which it was at the path. False ends the search.
	yield func(*entry) bool
	// remainingFormerLinks is the number of superseded links after which the search ends.
	remainingFormerLinks int
	// costLimit, unless it is 0, is the read cost of the view from which the search tries no further link of a name.
	costLimit int
	// interval holds the seqs during which the entry that yield receives was at the path.
	interval seqRange
}

// visitDirectory searches window, the seqs during which directory had the path that leads to it.
// It returns false if the search ended early.
func (s *occupantSearch) visitDirectory(directory *node, path string, window seqRange) (isComplete bool) {
	name, remainder, hasRemainder := strings.Cut(path, "/")
	for fileID, lifetime := range s.scanLinkHistory(directory, api.FoldName(name)) {
		if lifetime.end != currentSeq {
			if s.remainingFormerLinks--; s.remainingFormerLinks < 0 {
				return false
			}
		}
		if overlap := (seqRange{start: max(lifetime.start, window.start), end: min(lifetime.end, window.end)}); overlap.start < overlap.end {
			s.interval = overlap
			// The node exists throughout overlap, so only the last name needs its ancestors.
			if past := s.withSeq(overlap.end - 1); hasRemainder {
				if found := past.getNode(fileID); found != nil && !s.visitDirectory(found, remainder, overlap) {
					return false
				}
			} else if found := past.findByID(fileID); found != nil && !s.yield(found) {
				return false
			}
		}
		if lifetime.start <= window.start {
			break
		}
		if s.costLimit > 0 && s.state.getReadCost() >= s.costLimit {
			return false
		}
	}
	return true
}

// scanLinkHistory yields each file that has had foldedName in directory, newest first.
func (v *view) scanLinkHistory(directory *node, foldedName string) iter.Seq2[uint64, seqRange] {
	return func(yield func(uint64, seqRange) bool) {
		link := getRecord[journalpb.Link](v.state, newLinkKey(prefixLink, v.namespace, directory, foldedName))
		if link != nil && !yield(link.FileId, seqRange{start: link.StartSeq, end: currentSeq}) {
			return
		}
		prefix := newOldLinkPrefix(v.namespace, directory, foldedName)
		for key, old := range decodeRecords[journalpb.Link](v.state.ScanReverse(prefix, kv.PrefixEnd(prefix))) {
			if _, endSeq := cutLastInteger(key); !yield(old.FileId, seqRange{start: old.StartSeq, end: endSeq}) {
				return
			}
		}
	}
}

// locateNode returns revision with its ancestors as of v.seq, which may include deleted ones.
func (v *view) locateNode(revision *node) *entry {
	located := &entry{node: revision}
	for child := located; ; child = child.parent {
		parent := v.getNode(child.ParentId)
		if parent == nil {
			child.parent = rootEntry
			return located
		}
		child.parent = &entry{node: parent}
	}
}

// findDeletionSeq returns the first seq at which revision, which is its file's
// last as of v.seq, did not exist. It returns 0 if the file exists.
func (v *view) findDeletionSeq(revision *node) uint64 {
	if revision.IsDeleted {
		return revision.Revision
	}
	if v.findByID(revision.FileId) != nil {
		return 0
	}
	// An ancestor was deleted. Only a new revision can undelete the file, so the predicate is monotonic.
	return revision.Revision + uint64(sort.Search(int(v.seq-revision.Revision), func(offset int) bool {
		return v.withSeq(revision.Revision+uint64(offset)).findByID(revision.FileId) == nil
	}))
}

// findLastState returns the last revision of fileID where it is, or where it was when it was deleted.
func (v *view) findLastState(fileID uint64) *entry {
	revision := v.getNode(fileID)
	if revision == nil {
		return nil
	}
	if deletionSeq := v.findDeletionSeq(revision); deletionSeq != 0 {
		return v.withSeq(deletionSeq).locateNode(revision)
	}
	return v.findByID(fileID)
}

// findLastEvent returns the newest item of the history of fileID, or nil if there
// is none. The deletion of an ancestor appears as a deletion of the file.
func (v *view) findLastEvent(fileID uint64) *entry {
	revision := v.getNode(fileID)
	if revision == nil {
		return nil
	}
	if deletionSeq := v.findDeletionSeq(revision); deletionSeq != 0 && !revision.IsDeleted {
		revision = newImpliedTombstone(revision, deletionSeq, v.getEntryHeader(deletionSeq))
	}
	return v.withSeq(revision.Revision).locateNode(revision)
}

// newImpliedTombstone returns the successor of revision when the entry deletion, at deletionSeq, deletes an ancestor.
func newImpliedTombstone(revision *node, deletionSeq uint64, deletion *wire.JournalEntry) *node {
	return &node{
		FileId: revision.FileId, Revision: deletionSeq, Op: string(api.ChangeDelete), IsDeleted: true,
		Kind: revision.Kind, ParentId: revision.ParentId, Name: revision.Name, Size: revision.Size,
		User: deletion.GetUser(), Device: deletion.GetDevice(), TimeUnixNano: deletion.GetTimeUnixNano(),
	}
}

func (v *view) getJournalEntry(seq uint64) *wire.JournalEntry {
	return getRecord[wire.JournalEntry](v.state, newKey(prefixEntry, v.namespace, seq))
}

// findSeq returns the last seq with a time of at most timeUnixNano, or 0.
func (v *view) findSeq(timeUnixNano int64) uint64 {
	return uint64(sort.Search(int(v.head.Seq), func(index int) bool {
		return v.getEntryHeader(uint64(index)+1).GetTimeUnixNano() > timeUnixNano
	}))
}
