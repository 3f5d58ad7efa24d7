package journal

import (
	"iter"
	"sort"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/multiraft/kv"
)

// seqRange is the half-open interval from start to end.
type seqRange struct{ start, end uint64 }

// findLastOccupant returns the entry that is, or last was, at path, as of the last seq at which it was there.
func (v *view) findLastOccupant(path string) *entry {
	return v.findLastOccupantWithin(rootEntry.node, path, seqRange{start: 0, end: v.seq + 1})
}

// findLastOccupantWithin searches the seqs during which directory had the path that leads to it.
func (v *view) findLastOccupantWithin(directory *node, path string, window seqRange) *entry {
	name, remainder, hasRemainder := strings.Cut(path, "/")
	for fileID, lifetime := range v.scanLinkHistory(directory, api.FoldName(name)) {
		if lifetime.end <= window.start {
			break
		}
		overlap := seqRange{start: max(lifetime.start, window.start), end: min(lifetime.end, window.end)}
		if overlap.start >= overlap.end {
			continue
		}
		found := v.withSeq(overlap.end - 1).findByID(fileID)
		if found != nil && hasRemainder {
			found = v.findLastOccupantWithin(found.node, remainder, overlap)
		}
		if found != nil {
			return found
		}
	}
	return nil
}

// getPathRevision returns the base revision for a write to file by its path. Files of one commit share a
// revision, so if a directory move replaced such a file with this one, the result is the seq of that move.
// It examines the path's occupant as of the revision, and its last occupant before the move.
func (v *view) getPathRevision(file *entry) uint64 {
	moveSeq := file.Revision
	for ancestor := file.parent; ancestor != nil; ancestor = ancestor.parent {
		moveSeq = max(moveSeq, ancestor.Revision)
	}
	// A move in the commit being applied is known to its author.
	if moveSeq == file.Revision || moveSeq > v.head.Seq {
		return file.Revision
	}
	for _, end := range [...]uint64{file.Revision + 1, moveSeq} {
		other := v.findLastOccupantWithin(rootEntry.node, file.getPath(), seqRange{start: file.Revision, end: end})
		if other != nil && other.FileId != file.FileId && v.withSeq(file.Revision).getNode(other.FileId).GetRevision() == file.Revision {
			return moveSeq
		}
	}
	return file.Revision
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
		deletion := v.getJournalEntry(deletionSeq)
		revision = &node{
			FileId: fileID, Revision: deletionSeq, Op: string(api.ChangeDelete), IsDeleted: true,
			Kind: revision.Kind, ParentId: revision.ParentId, Name: revision.Name, Size: revision.Size,
			User: deletion.GetUser(), Device: deletion.GetDevice(), TimeUnixNano: deletion.GetTimeUnixNano(),
		}
	}
	return v.withSeq(revision.Revision).locateNode(revision)
}

func (v *view) getJournalEntry(seq uint64) *wire.JournalEntry {
	return getRecord[wire.JournalEntry](v.state, newKey(prefixEntry, v.namespace, seq))
}

// findSeq returns the last seq with a time of at most timeUnixNano, or 0.
func (v *view) findSeq(timeUnixNano int64) uint64 {
	return uint64(sort.Search(int(v.head.Seq), func(index int) bool {
		return v.getJournalEntry(uint64(index)+1).GetTimeUnixNano() > timeUnixNano
	}))
}
