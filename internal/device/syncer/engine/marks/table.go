// Package marks mirrors the namespace's open supersession marks, for status and for the resubmission after a cluster restore.
package marks

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Table keeps the open supersession marks of the namespace in the state, for status.
type Table struct {
	Trees          *tree.Tree
	State          *statedb.State
	IsSubdirectory bool
	Session        interface {
		ListConflicts(ctx context.Context) ([]api.Conflict, error)
	}
}

func formatMarkKey(fileID api.FileID, revision api.Seq) string {
	return fmt.Sprintf("%d/%d", fileID, revision)
}

// ListMarks fills the table once per history. The journal then keeps it current, and may repeat what the listing has.
func (t *Table) ListMarks(ctx context.Context) error {
	if t.State.MarksHistoryID == t.State.HistoryID {
		return nil
	}
	conflicts, err := t.Session.ListConflicts(ctx)
	if err != nil {
		return err
	}
	for key, mark := range t.State.Marks.All() {
		mark.IsLost = true
		t.State.Marks.SetRecord(key, mark)
	}
	for _, listed := range conflicts {
		if listed.Kind == api.ConflictSuperseded {
			t.addMark(listed.Copy.FileState, listed.Copy.User, listed.Original.FileID, listed.SupersededRevision)
		}
	}
	t.State.MarksHistoryID = t.State.HistoryID
	return nil
}

// DiscardListing makes the next ListMarks fill the table again.
func (t *Table) DiscardListing() { t.State.MarksHistoryID = "" }

func (t *Table) addMark(save api.FileState, user string, supersededFileID api.FileID, supersededRevision api.Seq) {
	key := formatMarkKey(supersededFileID, supersededRevision)
	if known, isFound := t.State.Marks.FindRecord(key); !isFound || known.IsLost {
		t.State.Marks.SetRecord(key, statedb.Mark{FileID: save.FileID, Path: save.Path, User: user, SupersededFileID: supersededFileID, SupersededRevision: supersededRevision})
	}
}

// ApplyChange takes each change of the journal.
func (t *Table) ApplyChange(entry api.JournalEntry, change api.Change) {
	switch {
	case change.Op == api.ChangePurge:
		t.State.Marks.DeleteRecords(func(mark statedb.Mark) bool { return mark.SupersededFileID == change.FileID })
	case change.Op == api.ChangeResolve:
		t.State.Marks.DeleteRecord(formatMarkKey(change.SupersededFileID, change.SupersededRevision))
	case change.SupersededRevision != 0:
		t.addMark(change.FileState, entry.User, change.SupersededFileID, change.SupersededRevision)
	}
}

// FindLostMark returns the revision of the remote file node if a former history had a mark on it, or the zero value.
func (t *Table) FindLostMark(node *tree.Node) statedb.Revision {
	if mark, _ := t.State.Marks.FindRecord(formatMarkKey(node.FileID, node.Revision)); !mark.IsLost {
		return statedb.Revision{}
	}
	return statedb.Revision{HistoryID: t.State.HistoryID, FileID: node.FileID, Seq: node.Revision}
}

// ReportMarks omits the entries that are not in a synced subdirectory.
func (t *Table) ReportMarks(report *status.Report) {
	for _, mark := range slices.SortedFunc(maps.Values(maps.Collect(t.State.Marks.All())), func(left, right statedb.Mark) int {
		return cmp.Or(cmp.Compare(left.SupersededRevision, right.SupersededRevision), cmp.Compare(left.SupersededFileID, right.SupersededFileID))
	}) {
		node := t.Trees.FindByFileID(mark.FileID)
		isInTree := node != nil && node.Remote != nil
		if mark.IsLost || !isInTree && t.IsSubdirectory {
			continue
		}
		if isInTree {
			mark.Path = node.GetPath(tree.Remote)
		}
		report.AddConflict(mark.Path, fmt.Sprintf("the save by %s may lack the change of revision %d; compare them, and run \"tessera resolve\"", mark.User, mark.SupersededRevision))
	}
}
