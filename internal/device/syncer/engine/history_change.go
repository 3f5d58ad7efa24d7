package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// This file reads from the server what package fork needs.

var errLostDeletion = errors.New(`was deleted or replaced after the backup from which the cluster was restored, perhaps by a move to another namespace; ` +
	`run "tessera resolve" with --confirm-deletes to repeat that, or --restore-deletes to keep the server's version`)

// listForks also gives the current history ID of a server that has no fork records.
func (f *journalFollower) listForks(ctx context.Context) (api.ForkList, error) {
	forks, err := f.config.Server.ListForks(ctx, f.config.Namespace)
	if api.GetCode(err) != api.CodeNotFound {
		return forks, err
	}
	namespace, err := f.config.Server.GetNamespace(ctx, f.config.Namespace)
	return api.ForkList{HistoryID: namespace.HistoryID}, err
}

// describeHistory stores, once for each history, what findForkSeq will need after the next change of history.
func (f *journalFollower) describeHistory(ctx context.Context) error {
	if f.state.Forks.HistoryID == f.state.HistoryID {
		return nil
	}
	forks, err := f.listForks(ctx)
	if err = cmp.Or(err, api.CheckHistoryID(f.state.HistoryID, forks.HistoryID)); err != nil {
		return err
	}
	if f.state.CursorTime == 0 && f.state.Cursor > 0 { // State of format version 1 has no CursorTime.
		page, err := f.config.Server.ReadJournal(ctx, api.Cursor{Namespace: f.config.Namespace, Seq: f.state.Cursor - 1, HistoryID: f.state.HistoryID}, 1)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			f.state.CursorTime = localfs.ConvertTime(entry.Time)
		}
	}
	f.state.Forks = api.ForkList{HistoryID: forks.HistoryID, Forks: forks.Forks}
	return nil
}

// findForkSeq returns the last seq that the history of current shares with that of the state.
func (f *journalFollower) findForkSeq(ctx context.Context, current api.ForkList) (api.Seq, fork.Precision, error) {
	former := f.state.Forks
	if former.HistoryID != f.state.HistoryID {
		former = api.ForkList{HistoryID: f.state.HistoryID}
	}
	if seq, isFound := current.FindForkSeq(former); isFound {
		return seq, fork.Recorded, nil
	}
	if f.state.CursorTime == 0 {
		return 0, fork.Unknown, nil
	}
	seq, err := f.config.Server.FindSeq(ctx, f.config.Namespace, time.Unix(0, f.state.CursorTime))
	return seq, fork.Estimated, err
}

// adoptHistory moves the cursor to the server's current history. It changes nothing unless it returns nil.
func (f *journalFollower) adoptHistory(ctx context.Context) error {
	current, err := f.listForks(ctx)
	if err != nil {
		return err
	}
	seq, precision, err := f.findForkSeq(ctx, current)
	if err != nil {
		return err
	}
	if precision != fork.Recorded || seq < max(f.state.Cursor, f.state.CommittedSeq) {
		seq = min(seq, f.state.Cursor)
		rootRevision, err := f.replaceLostRoot(ctx, current)
		if err != nil {
			return err
		}
		if rootRevision != 0 && precision != fork.Unknown { // No base descends from that directory. Its journal shows what other devices have resubmitted.
			seq, precision = max(seq, rootRevision), fork.Unknown
		}
		if err := f.rewindTrees(ctx, current.HistoryID, seq, precision); err != nil {
			return err
		}
		f.addNotice(".", "the server's history changed; the saves and moves that it lacks are committed again, and deletions wait for your confirmation")
	}
	f.lostChanges.ApplyPurge(current.PurgedFileIDs...)
	current.PurgedFileIDs = nil // The state does not need them.
	f.state.HistoryID, f.state.Forks, f.remote.needsJournalRead = current.HistoryID, current, true
	return f.saveStateDurably()
}

// rewindTrees applies the listing at seq of the history historyID. With fork.Unknown, seq 0 is the end of the journal.
func (f *journalFollower) rewindTrees(ctx context.Context, historyID string, seq api.Seq, precision fork.Precision) error {
	if precision == fork.Unknown || seq == 0 && f.config.RootID != 0 {
		precision = fork.Unknown
		if err := f.verifyRoot(ctx, historyID != f.state.HistoryID); err != nil {
			return err
		}
	}
	rewind, cursorTime := f.lostChanges.StartRewind(seq, precision, f.state.CommittedSeq > f.state.Cursor), int64(0)
	// The tree at seq 0 is empty, and a query takes 0 for the end of the journal.
	for query := (client.Query{FileID: f.config.RootID, Seq: seq, Limit: listingPageLength}); seq > 0 || precision == fork.Unknown; {
		page, err := f.config.Server.ListPage(ctx, f.config.Namespace, client.Tree, query)
		if api.GetCode(err) == api.CodeNotFound && precision != fork.Unknown { // The synced subdirectory did not exist at seq.
			return f.rewindTrees(ctx, historyID, 0, fork.Unknown)
		}
		if err = cmp.Or(err, api.CheckHistoryID(historyID, page.HistoryID)); err != nil {
			return err
		}
		for _, file := range page.Files {
			if listed, isValid := f.convertListedFile(file); !isValid || !rewind.AddEntry(listed) {
				return newInconsistencyError(file)
			}
			cursorTime = max(cursorTime, localfs.ConvertTime(file.Time))
		}
		if query.PageToken = page.NextPageToken; query.PageToken == "" {
			seq = page.Seq
			break
		}
	}
	f.applyRewind(rewind, seq, precision)
	f.state.CursorTime = cursorTime
	return nil
}

// applyRewind moves the state to seq, whose listing rewind has.
func (f *journalFollower) applyRewind(rewind *fork.Rewind, seq api.Seq, precision fork.Precision) {
	if commit := f.state.Commit; commit != nil {
		f.state.Commit = nil
		for _, effect := range commit.Effects {
			if effect.Node.ID != tree.RootID {
				f.queue.pushNode(effect.Node)
			}
		}
	}
	f.state.Cursor, f.state.CommittedSeq, f.state.Locks, f.state.MarksHistoryID = seq, 0, nil, ""
	f.trackingStartTime, f.remote.isRootVerified, f.remote.needsJournalRead = f.config.Now(), false, true
	markedNodes := map[statedb.Mark]*tree.Node{}
	for _, mark := range f.state.Marks.All() {
		if precision == fork.Recorded && mark.SupersededRevision <= seq {
			markedNodes[mark] = f.trees.FindByFileID(mark.FileID) // Apply may unbind it.
		}
	}
	var excludedNodes []*tree.Node
	for _, excludedPath := range f.config.ExcludedPaths {
		if node := f.trees.FindByPath(tree.Remote, excludedPath); node != nil && node.Local == nil {
			excludedNodes = append(excludedNodes, node)
		}
	}
	for _, node := range rewind.Apply() {
		f.restoration.excuseChange(node)
		f.queue.cancelDelay(node)
	}
	for _, node := range excludedNodes { // followExclusions drops the second path when the lost move is repeated.
		if node.Remote != nil && !f.isExcluded(node) {
			f.selection.addExclusion(node.GetPath(tree.Remote))
		}
	}
	for mark, marked := range markedNodes {
		for _, node := range [...]*tree.Node{marked, f.trees.FindByFileID(mark.SupersededFileID)} {
			if node != nil {
				f.lostChanges.KeepMark(node, fork.Mark{FileID: mark.SupersededFileID, Revision: mark.SupersededRevision})
			}
		}
	}
	f.queue.requeueSkipped()
}

func (f *journalFollower) convertListedFile(file api.FileInfo) (listed fork.ListedEntry, isValid bool) {
	var previous *tree.Entry
	if node := f.trees.FindByFileID(file.FileID); node != nil {
		previous = node.Remote
	}
	listed = fork.ListedEntry{
		FileID: file.FileID, ParentID: file.ParentID, ConflictOf: file.ConflictOf, Revision: file.Revision,
		Name: strings.Clone(path.Base(file.Path)), Content: convertContent(file, previous),
		IsStaged: strings.HasPrefix(file.Path, stagingNamePrefix) || strings.Contains(file.Path, "/"+stagingNamePrefix),
	}
	listed.Kind, isValid = localKinds[file.Kind]
	return listed, isValid && file.FileID > api.RootID && api.ValidateName(listed.Name) == nil
}

func newInconsistencyError(file api.FileInfo) error {
	return fmt.Errorf("%s %q with ID %d and parent %d: %w", file.Kind, file.Path, file.FileID, file.ParentID, errInconsistentJournal)
}

// rejectLostDeletions makes each file that took the place of a held deletion a conflict copy. restoreDeletions handles the absent ones.
func (d *syncedDirectory) rejectLostDeletions() {
	for _, node := range d.lostChanges.ReleaseHolds() {
		if node.Local != nil {
			d.handleFailure(node, d.discardBase(node))
		}
	}
}

// checkResubmittedMarks turns the marks that the lost changes of members need into a conflict copy if the cluster has no marks.
func (c *saveChecker) checkResubmittedMarks(ctx context.Context, members []*tree.Node) (staleError error) {
	if c.lostChanges.FindMark(members...).Revision == 0 {
		return nil
	}
	if result, err := c.classifier.selectMarkOrCopy(ctx); result == markedSave {
		return err
	}
	for _, member := range members {
		if c.lostChanges.RemoveMark(member) && member.HasNewData() {
			staleError = c.discardBase(member)
		}
	}
	return staleError
}
