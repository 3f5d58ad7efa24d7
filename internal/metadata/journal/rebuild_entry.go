package journal

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// A read replaces a damaged journal entry with one that has the same effect: its changes lead from the tree before its
// seq to the tree at its seq, and each is valid after the previous one. The stored value stays as it is, so no
// replica diverges. journal/bugs/X603-damaged-entry-stops-devices.md has the alternatives.

const maxRememberedRebuilds = 256

type rebuildKey struct {
	entryKey
	valueHash block.Hash
}

// revisedFileIDs remembers the results of listRevisedFileIDs, which scans a namespace. The mutex makes concurrent readers share one scan.
var revisedFileIDs = struct {
	sync.Mutex
	cache *lru.Cache[rebuildKey, []uint64]
}{}

// readJournalEntry decodes the stored entry at seq, or rebuilds it. It returns a damageError if it can do neither.
func (v *view) readJournalEntry(seq uint64, value []byte) (journalEntry *wire.JournalEntry, damage error) {
	damage = catchDamage(func() {
		// Only a purge changes a stored entry, so only then can a split have mixed two of its versions.
		if journalEntry = decodeJournalEntry(seq, value); len(value) >= minLargeValueBytes && seq < v.head.LastPurgeSeq {
			v.compareEntryWithNodes(journalEntry)
		}
	})
	if damage != nil {
		if journalEntry = v.rebuildJournalEntry(seq, value); journalEntry == nil {
			return nil, damage
		}
	}
	return journalEntry, nil
}

// listRevisedFileIDs returns, in ascending order, the nodes that have a revision at seq.
func (v *view) listRevisedFileIDs(seq uint64, value []byte) (fileIDs []uint64) {
	revisedFileIDs.Lock()
	defer revisedFileIDs.Unlock()
	if revisedFileIDs.cache == nil {
		revisedFileIDs.cache, _ = lru.New[rebuildKey, []uint64](maxRememberedRebuilds) // It fails only for a length below 1.
	}
	key := rebuildKey{entryKey{v.namespace, seq}, block.Sum(value)}
	if cached, isCached := revisedFileIDs.cache.Get(key); isCached {
		return cached
	}
	for _, stored := range scanPrefix(v.state, newKey(prefixNode, v.namespace)) {
		var current node
		decodeWithoutContentIDs(&current, stored)
		isRevised := current.Revision == seq
		if current.Revision > seq {
			_, isRevised = v.state.Get(newKey(prefixOldNode, v.namespace, current.FileId, seq))
		}
		if isRevised {
			fileIDs = append(fileIDs, current.FileId)
		}
	}
	if v.state.Err() == nil {
		revisedFileIDs.cache.Add(key, fileIDs)
	}
	return fileIDs
}

type childName struct {
	parentID   uint64
	foldedName string
}

func getChildName(child *node) childName { return childName{child.ParentId, api.FoldName(child.Name)} }

// revisedNode is a node with a revision in the rebuilt entry.
type revisedNode struct {
	// current is the node after the changes so far, and final the node at the entry's seq. Each is nil while it does not exist.
	current, final *node
	isStarted      bool
	isPlaced       bool
}

// entryBuilder applies the changes that it appends to a model of the revised nodes.
type entryBuilder struct {
	before, after *view
	nodes         map[uint64]*revisedNode
	occupants     map[childName]*revisedNode
	changes       []*wire.Change
}

// rebuildJournalEntry returns nil for an entry that has no revision, or that deletes and undeletes one directory.
func (v *view) rebuildJournalEntry(seq uint64, value []byte) *wire.JournalEntry {
	fileIDs := v.listRevisedFileIDs(seq, value)
	if len(fileIDs) == 0 {
		return nil
	}
	b := &entryBuilder{before: v.withSeq(seq - 1), after: v.withSeq(seq), nodes: map[uint64]*revisedNode{}, occupants: map[childName]*revisedNode{}}
	var removed []*revisedNode
	hasMovedDescendant := map[uint64]bool{}
	for _, fileID := range fileIDs {
		previous, final, revised := b.before.findByID(fileID), b.after.findByID(fileID), &revisedNode{}
		if revision := b.after.getNode(fileID); revision.GetIsPurged() {
			b.changes = append(b.changes, cmp.Or(previous, b.after.locateNode(revision)).newLocationChange(api.ChangePurge))
			continue
		}
		if b.nodes[fileID] = revised; previous != nil {
			revised.current, b.occupants[getChildName(previous.node)] = previous.node, revised
		}
		switch {
		case final != nil && previous != nil && final.Incarnation != previous.Incarnation:
			return nil
		case final != nil:
			for ancestor := previous; ancestor != nil; ancestor = ancestor.parent {
				hasMovedDescendant[ancestor.FileId] = true
			}
			revised.final = final.node
		case previous != nil:
			removed = append(removed, revised)
		}
	}
	b.deleteNodes(slices.DeleteFunc(slices.Clone(removed), func(revised *revisedNode) bool { return hasMovedDescendant[revised.current.FileId] }))
	for _, fileID := range fileIDs {
		b.placeNode(b.nodes[fileID])
	}
	b.deleteNodes(slices.DeleteFunc(removed, func(revised *revisedNode) bool { return revised.current == nil }))
	b.addMarks()
	author := b.after.getNode(fileIDs[0])
	return &wire.JournalEntry{Seq: seq, User: author.GetUser(), Device: author.GetDevice(), TimeUnixNano: author.GetTimeUnixNano(), Changes: b.changes}
}

// locateNode returns located with the ancestors that it has after the changes so far.
func (b *entryBuilder) locateNode(located *node) *entry {
	if located.ParentId == rootID {
		return &entry{node: located, parent: rootEntry}
	}
	if parent := b.nodes[located.ParentId]; parent != nil {
		return &entry{node: located, parent: b.locateNode(parent.current)}
	}
	return &entry{node: located, parent: b.locateNode(b.before.getNode(located.ParentId))}
}

// deleteNodes deletes children before their parents.
func (b *entryBuilder) deleteNodes(removed []*revisedNode) {
	changes := make([]*wire.Change, len(removed))
	for index, revised := range removed {
		changes[index] = b.locateNode(revised.current).newLocationChange(api.ChangeDelete)
	}
	slices.SortStableFunc(changes, func(first, second *wire.Change) int { return len(second.Path) - len(first.Path) })
	b.changes = append(b.changes, changes...)
	for _, revised := range removed {
		delete(b.occupants, getChildName(revised.current))
		revised.current = nil
	}
}

// placeNode gives revised its final state after its final ancestors, so that no directory is ever beneath itself.
// It returns false, and may be repeated later, if one of these is waiting for its name.
func (b *entryBuilder) placeNode(revised *revisedNode) bool {
	if revised == nil || revised.final == nil || revised.isPlaced {
		return true
	}
	if revised.isStarted {
		return false
	}
	revised.isStarted = true
	defer func() { revised.isStarted = false }()
	for ancestor := b.after.findByID(revised.final.ParentId); ancestor != nil; ancestor = ancestor.parent {
		if !b.placeNode(b.nodes[ancestor.FileId]) {
			return false
		}
	}
	name := getChildName(revised.final)
	if occupant := b.occupants[name]; occupant != nil && occupant != revised {
		if b.placeNode(occupant); b.occupants[name] == occupant {
			// The commit exchanged names, or it deletes the occupant after its children have left.
			b.applyState(occupant, withLocation(occupant.current, name.parentID, fmt.Sprintf("moved-%d-%d", b.after.seq, occupant.current.FileId)), api.ChangeMove)
		}
	}
	switch current, final := revised.current, revised.final; {
	case current == nil:
		b.applyState(revised, final, getCreationOp(final))
	case current.ParentId == final.ParentId && current.Name == final.Name:
		b.applyState(revised, final, api.ChangeUpdate)
	default:
		if !bytes.Equal(current.ContentId, final.ContentId) {
			b.applyState(revised, withLocation(final, current.ParentId, current.Name), api.ChangeUpdate)
		}
		b.applyState(revised, final, api.ChangeMove)
	}
	revised.isPlaced = true
	return true
}

func withLocation(state *node, parentID uint64, name string) *node {
	moved := decodeRecord[node](encodeRecord(state))
	moved.ParentId, moved.Name = parentID, name
	return moved
}

func (b *entryBuilder) applyState(revised *revisedNode, state *node, op api.ChangeOp) {
	change := b.locateNode(state).newStateChange(op)
	change.ContentPurged = false // It is never set in a journal.
	if revised.current != nil {
		if delete(b.occupants, getChildName(revised.current)); op == api.ChangeMove {
			change.OldPath = b.locateNode(revised.current).getPath()
		}
	}
	revised.current, b.occupants[getChildName(state)] = state, revised
	b.changes = append(b.changes, change)
}

// addMarks adds an update for each supersession mark of the entry that is still open.
func (b *entryBuilder) addMarks() {
	for key, mark := range decodeRecords[journalpb.Mark](scanPrefix(b.after.state, newKey(prefixMark, b.after.namespace))) {
		if revised := b.nodes[mark.FileId]; mark.Revision == b.after.seq && revised != nil && revised.final != nil {
			b.applyState(revised, revised.final, api.ChangeUpdate)
			change := b.changes[len(b.changes)-1]
			remainder, revision := cutLastInteger(key)
			_, change.SupersededFileId = cutLastInteger(remainder)
			change.SupersededRevision = revision
		}
	}
}
