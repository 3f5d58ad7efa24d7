package follower

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/commits"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// describeHistory stores, once for each history, what findForkSeq will need after the next change of history.
func (f *Follower) describeHistory(ctx context.Context) error {
	if f.State.Forks.HistoryID == f.State.HistoryID {
		return nil
	}
	forks, err := f.Session.ListForks(ctx)
	if err = cmp.Or(err, api.CheckHistoryID(f.State.HistoryID, forks.HistoryID)); err != nil {
		return err
	}
	if f.State.CursorTime == 0 && f.State.Cursor > 0 { // State of format version 1 has no CursorTime.
		entries, err := f.Session.ReadCursorEntry(ctx)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			f.State.CursorTime = localfs.ConvertTime(entry.Time)
		}
	}
	f.State.Forks = api.ForkList{HistoryID: forks.HistoryID, Forks: forks.Forks}
	return nil
}

// findForkSeq returns the last seq that the history of current shares with that of the state.
func (f *Follower) findForkSeq(ctx context.Context, current api.ForkList) (api.Seq, fork.Precision, error) {
	former := f.State.Forks
	if former.HistoryID != f.State.HistoryID {
		former = api.ForkList{HistoryID: f.State.HistoryID}
	}
	if seq, isFound := current.FindForkSeq(former); isFound {
		return seq, fork.Recorded, nil
	}
	if f.State.CursorTime == 0 {
		return 0, fork.Unknown, nil
	}
	seq, err := f.Session.FindSeq(ctx, time.Unix(0, f.State.CursorTime))
	return seq, fork.Estimated, err
}

// adoptHistory moves the cursor to the server's current history. It changes nothing unless it returns nil.
func (f *Follower) adoptHistory(ctx context.Context) error {
	current, err := f.Session.ListForks(ctx)
	if err != nil {
		return err
	}
	seq, precision, err := f.findForkSeq(ctx, current)
	if err != nil {
		return err
	}
	if precision != fork.Recorded || seq < max(f.State.Cursor, f.State.CommittedSeq) {
		seq = min(seq, f.State.Cursor)
		rootRevision, err := f.replaceLostRoot(ctx, current, seq)
		if err != nil {
			return err
		}
		if rootRevision != 0 && precision != fork.Unknown { // No base descends from that directory. Its journal shows what other devices have resubmitted.
			seq, precision = max(seq, rootRevision), fork.Unknown
		}
		if err := f.rewindTrees(ctx, current.HistoryID, seq, precision); err != nil {
			return err
		}
		f.Store.AddNotice(".", "the server's history changed; the saves and moves that it lacks are committed again, and deletions wait for your confirmation")
	}
	f.LostChanges.ApplyPurge(current.PurgedFileIDs...)
	f.Transfers.EvictPurgedFiles(current.PurgedFileIDs...)
	current.PurgedFileIDs = nil // The state does not need them.
	f.State.HistoryID, f.State.Forks = current.HistoryID, current
	f.Session.RequestJournalRead()
	return f.Store.SaveStateDurably()
}

// rewindTrees applies the listing at seq of the history historyID. With fork.Unknown, seq 0 is the end of the journal.
func (f *Follower) rewindTrees(ctx context.Context, historyID string, seq api.Seq, precision fork.Precision) error {
	if precision == fork.Unknown || seq == 0 && f.RootID != 0 {
		precision = fork.Unknown
		if err := f.verifyRoot(ctx, historyID != f.State.HistoryID); err != nil {
			return err
		}
	}
	rewind, cursorTime := f.LostChanges.StartRewind(seq, precision, f.State.CommittedSeq > f.State.Cursor), int64(0)
	if seq == 0 && precision != fork.Unknown { // The tree at seq 0 is empty.
		f.applyRewind(rewind, 0, precision, 0)
		return nil
	}
	filter := f.newRewindFilter(rewind)
	for page, err := range f.Session.ListTree(ctx, f.RootID, seq) {
		if api.GetCode(err) == api.CodeNotFound && precision != fork.Unknown { // The synced subdirectory did not exist at seq.
			return f.rewindTrees(ctx, historyID, 0, fork.Unknown)
		}
		if err = cmp.Or(err, api.CheckHistoryID(historyID, page.HistoryID)); err != nil {
			return err
		}
		for _, file := range page.Files {
			if err := filter.addFile(file); err != nil {
				return err
			}
			cursorTime = max(cursorTime, localfs.ConvertTime(file.Time))
		}
		seq = page.Seq
	}
	f.applyRewind(rewind, seq, precision, cursorTime)
	filter.markDirectories()
	return nil
}

// applyRewind moves the state to seq, whose listing rewind has.
func (f *Follower) applyRewind(rewind *fork.Rewind, seq api.Seq, precision fork.Precision, cursorTime int64) {
	f.Commits.DiscardPendingCommit()
	f.State.Cursor, f.State.CursorTime = seq, cursorTime
	f.restartHistory()
	f.isRootVerified = false
	f.Session.RequestJournalRead()
	markedNodes := map[statedb.Mark]*tree.Node{}
	for _, mark := range f.State.Marks.All() {
		if precision == fork.Recorded && mark.SupersededRevision <= seq {
			markedNodes[mark] = f.Trees.FindByFileID(mark.FileID) // Apply may unbind it.
		}
	}
	var excludedNodes []*tree.Node
	excludedPaths, _ := f.Selection.GetPaths()
	for _, excludedPath := range excludedPaths {
		if node := f.Trees.FindByPath(tree.Remote, excludedPath); node != nil && node.Local == nil {
			excludedNodes = append(excludedNodes, node)
		}
	}
	for _, node := range rewind.Apply() {
		f.Restoration.ExcuseChange(node)
		f.Queue.CancelDelay(node)
	}
	for _, node := range excludedNodes { // FollowExclusions drops the second path when the lost move is repeated.
		if node.Remote != nil && !f.Selection.IsExcluded(node) {
			f.Selection.AddExclusion(node.GetPath(tree.Remote))
		}
	}
	for mark, marked := range markedNodes {
		for _, node := range [...]*tree.Node{marked, f.Trees.FindByFileID(mark.SupersededFileID)} {
			if node != nil {
				f.LostChanges.KeepMark(node, fork.Mark{FileID: mark.SupersededFileID, Revision: mark.SupersededRevision})
			}
		}
	}
	f.Queue.RequeueSkipped()
}

func (f *Follower) convertListedFile(file api.FileInfo) (listed fork.ListedEntry, isValid bool) {
	var previous *tree.Entry
	if node := f.Trees.FindByFileID(file.FileID); node != nil {
		previous = node.Remote
	}
	listed = fork.ListedEntry{
		FileID: file.FileID, ParentID: file.ParentID, ConflictOf: file.ConflictOf, Revision: file.Revision,
		Name: strings.Clone(path.Base(file.Path)), Content: tree.ConvertContent(file, previous),
		IsStaged: strings.HasPrefix(file.Path, commits.StagingNamePrefix) || strings.Contains(file.Path, "/"+commits.StagingNamePrefix),
	}
	listed.Kind, isValid = localKinds[file.Kind]
	return listed, isValid && file.FileID > api.RootID && api.ValidateName(listed.Name) == nil
}

func newInconsistencyError(file api.FileInfo) error {
	return fmt.Errorf("%s %q with ID %d and parent %d: %w", file.Kind, file.Path, file.FileID, file.ParentID, errInconsistentJournal)
}
