package listings

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/api"
)

// Update is the effect of a change on one entry. Old is zero if it was not cached, and New if it is deleted.
type Update struct{ Old, New Entry }

// ApplyEntry advances the tree to the next journal entry. It caches a changed entry that is
// already cached, is in a listed directory, or for which isTracked is true.
func (t *Tree) ApplyEntry(journalEntry api.JournalEntry, isTracked func(api.FileID) bool) (updates []Update) {
	batch := t.database.NewIndexedBatch()
	for _, change := range journalEntry.Changes {
		isDeletion := change.Op == api.ChangeDelete || change.Op == api.ChangePurge
		if !isDeletion && change.Op != api.ChangeCreate && change.Op != api.ChangeUpdate && change.Op != api.ChangeMove && change.Op != api.ChangeMkdir {
			continue
		}
		old, wasCached := t.readEntry(batch, change.FileID)
		if wasCached {
			t.recordError(batch.Delete(t.newChildKey(old.ParentID, old.Name), nil))
		}
		// A restored directory has its former ID but none of its former children.
		isEmptied := change.Op == api.ChangeMkdir || isDeletion && change.Kind != api.KindFile
		for load := range t.loads {
			load.isEmptiedByChangedID[change.FileID] = load.isEmptiedByChangedID[change.FileID] || isEmptied
		}
		if isEmptied {
			updates = t.dropChildren(batch, change.FileID, updates)
		}
		if isDeletion {
			if wasCached {
				t.recordError(batch.Delete(t.newKey(kindEntry, change.FileID), nil))
			}
			old.FileID = change.FileID
			updates = append(updates, Update{Old: old})
			continue
		}
		entry := NewEntry(api.FileInfo{FileState: change.FileState, Revision: journalEntry.Seq, Time: journalEntry.Time})
		if wasCached || len(t.loads) > 0 || isTracked(entry.FileID) || t.getValue(batch, t.newKey(kindListed, entry.ParentID)) != nil {
			if t.putEntry(batch, entry); change.Op == api.ChangeMkdir {
				t.setValue(batch, t.newKey(kindListed, entry.FileID), nil)
			}
		}
		updates = append(updates, Update{Old: old, New: entry})
	}
	t.seq = journalEntry.Seq
	t.commitBatch(batch)
	return updates
}

// dropChildren forgets everything beneath directoryID, and appends the deletion of each directory to updates.
func (t *Tree) dropChildren(batch *pebble.Batch, directoryID api.FileID, updates []Update) []Update {
	for _, child := range t.readChildren(batch, directoryID, "", -1) {
		t.recordError(batch.Delete(t.newChildKey(directoryID, child.Name), nil))
		t.recordError(batch.Delete(t.newKey(kindEntry, child.FileID), nil))
		if child.Kind == api.KindDirectory {
			updates = append(t.dropChildren(batch, child.FileID, updates), Update{Old: child})
		}
	}
	t.recordError(batch.Delete(t.newKey(kindListed, directoryID), nil))
	return updates
}

// Load adds listings that describe Seq to a tree that may advance meanwhile.
// The tree caches every change during a load, so the load skips the changed entries.
type Load struct {
	Seq                  api.Seq
	tree                 *Tree
	isEmptiedByChangedID map[api.FileID]bool
}

// BeginLoad starts a load at the tree's seq. The caller must call End.
func (t *Tree) BeginLoad() *Load {
	load := &Load{Seq: t.seq, tree: t, isEmptiedByChangedID: map[api.FileID]bool{}}
	t.loads[load] = true
	return load
}

// AddEntries caches files, and marks the directories listedIDs as having no other children than those added by this load.
// It does nothing if the tree was reset after BeginLoad.
func (l *Load) AddEntries(files []api.FileInfo, listedIDs []api.FileID) {
	if !l.tree.loads[l] {
		return
	}
	batch := l.tree.database.NewBatch()
	for _, file := range files {
		if _, isChanged := l.isEmptiedByChangedID[file.FileID]; !isChanged && !l.isEmptiedByChangedID[file.ParentID] {
			l.tree.putEntry(batch, NewEntry(file))
		}
	}
	for _, directoryID := range listedIDs {
		if !l.isEmptiedByChangedID[directoryID] {
			l.tree.setValue(batch, l.tree.newKey(kindListed, directoryID), nil)
		}
	}
	l.tree.commitBatch(batch)
}

// End ends the load.
func (l *Load) End() { delete(l.tree.loads, l) }
