package engine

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

// markTable keeps the open supersession marks of the namespace in the state, for status.
type markTable struct {
	config *Config
	state  *statedb.State
}

func formatMarkKey(fileID api.FileID, revision api.Seq) string {
	return fmt.Sprintf("%d/%d", fileID, revision)
}

// listMarks fills the table once per history. The journal then keeps it current, and may repeat what the listing has.
func (t markTable) listMarks(ctx context.Context) error {
	if t.state.MarksHistoryID == t.state.HistoryID {
		return nil
	}
	conflicts, err := t.config.Server.ListConflictsAndMarks(ctx, t.config.Namespace)
	if err != nil {
		return err
	}
	for key, mark := range t.state.Marks.All() {
		mark.IsLost = true
		t.state.Marks.SetRecord(key, mark)
	}
	for _, listed := range conflicts {
		if listed.Kind == api.ConflictSuperseded {
			t.addMark(listed.Copy.FileState, listed.Copy.User, listed.Original.FileID, listed.SupersededRevision)
		}
	}
	t.state.MarksHistoryID = t.state.HistoryID
	return nil
}

func (t markTable) addMark(save api.FileState, user string, supersededFileID api.FileID, supersededRevision api.Seq) {
	key := formatMarkKey(supersededFileID, supersededRevision)
	if known, isFound := t.state.Marks.FindRecord(key); !isFound || known.IsLost {
		t.state.Marks.SetRecord(key, statedb.Mark{FileID: save.FileID, Path: save.Path, User: user, SupersededFileID: supersededFileID, SupersededRevision: supersededRevision})
	}
}

func (t markTable) applyChange(entry api.JournalEntry, change api.Change) {
	switch {
	case change.Op == api.ChangePurge:
		t.state.Marks.DeleteRecords(func(mark statedb.Mark) bool { return mark.SupersededFileID == change.FileID })
	case change.Op == api.ChangeResolve:
		t.state.Marks.DeleteRecord(formatMarkKey(change.SupersededFileID, change.SupersededRevision))
	case change.SupersededRevision != 0:
		t.addMark(change.FileState, entry.User, change.SupersededFileID, change.SupersededRevision)
	}
}

// findLostMark returns the revision of the remote file node if a former history had a mark on it, or the zero value.
func (t markTable) findLostMark(node *tree.Node) statedb.Revision {
	if mark, _ := t.state.Marks.FindRecord(formatMarkKey(node.FileID, node.Revision)); !mark.IsLost {
		return statedb.Revision{}
	}
	return statedb.Revision{HistoryID: t.state.HistoryID, FileID: node.FileID, Seq: node.Revision}
}

// reportMarks omits the entries that are not in a synced subdirectory.
func (t markTable) reportMarks(report *status.Report) {
	for _, mark := range slices.SortedFunc(maps.Values(maps.Collect(t.state.Marks.All())), func(left, right statedb.Mark) int {
		return cmp.Or(cmp.Compare(left.SupersededRevision, right.SupersededRevision), cmp.Compare(left.SupersededFileID, right.SupersededFileID))
	}) {
		node := t.state.Trees.FindByFileID(mark.FileID)
		isInTree := node != nil && node.Remote != nil
		if mark.IsLost || !isInTree && t.config.RootID != 0 {
			continue
		}
		if isInTree {
			mark.Path = node.GetPath(tree.Remote)
		}
		if report.ConflictCount++; len(report.Conflicts) < status.MaxItemCount {
			reason := fmt.Sprintf("the save by %s may lack the change of revision %d; compare them, and run \"tessera resolve\"", mark.User, mark.SupersededRevision)
			report.Conflicts = append(report.Conflicts, status.Item{Path: mark.Path, Reason: reason})
		}
	}
}
