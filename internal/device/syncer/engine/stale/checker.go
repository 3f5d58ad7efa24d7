// Package stale finds the local saves that conflict although the server would accept them.
// It changes neither the disk nor the server: it discards a base or adds a conflict link, and the planner then decides.
package stale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/access"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/classifier"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/copies"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/predecessors"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/remote"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/usage"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// Config holds the dependencies of a Checker.
type Config struct {
	Trees        *tree.Tree
	State        *statedb.State
	Scanner      *scanner.Scanner
	Transfers    *transfer.Manager
	LostChanges  *fork.Tracker
	Store        interface{ AddNotice(path, message string) }
	Selection    interface{ IsExcluded(node *tree.Node) bool }
	Copies       *copies.Registry
	Accesses     *access.Log
	Usage        *usage.Monitor
	Predecessors *predecessors.Log
	Classifier   *classifier.Classifier
	Commits      interface{ IsBatched(node *tree.Node) bool }
	Queue        interface {
		IsTransient(node *tree.Node) bool
		ReportProgress()
	}
	Session interface {
		CheckHistory(ctx context.Context, fileID api.FileID, entryPath string) error
		HasMarks(ctx context.Context) (bool, error)
	}
	Volumes interface {
		IsLocalDatabase(node *tree.Node) bool
		ReadLocalFile(node *tree.Node) ([]byte, error)
	}
	Marks interface {
		FindLostMark(node *tree.Node) statedb.Revision
	}
	Permissions interface {
		RecordModeChange(node *tree.Node, isExecutable bool)
	}
}

// Checker finds the local saves that conflict although the server would accept them.
type Checker struct {
	Config
	// stagedChanges holds the refusals of DropCacheChange, by whether the change is local.
	stagedChanges map[*tree.Node]map[bool]stagedChange
}

// NewChecker returns a Checker that tracks no node yet.
func NewChecker(config Config) *Checker {
	return &Checker{Config: config, stagedChanges: map[*tree.Node]map[bool]stagedChange{}}
}

// CheckSave returns copies.ErrStaleSave if the changes of members must become a conflict copy of document, and
// workqueue.ErrPostponed until jobs have the evidence. Otherwise the classifier has their marks, and they are the base.
func (c *Checker) CheckSave(ctx context.Context, document *tree.Node, members []*tree.Node) error {
	if err := c.checkResubmittedMarks(ctx, members); err != nil {
		return err
	}
	if err := c.CheckEntries(members, func(member *tree.Node) error { return c.checkLostMark(ctx, member) }); err != nil || c.LostChanges.AreResubmitted(members) {
		return err
	}
	if err := c.checkLogs(document, members); err != nil {
		return err
	}
	if err := c.CheckEntries(members, func(member *tree.Node) error { return c.checkMember(ctx, document, member) }); err != nil {
		return err
	}
	if err := c.checkDeletedMembers(ctx, document, members); err != nil {
		return err
	}
	for _, member := range members {
		if document.IsDirectory() {
			c.advanceBase(document, member)
		} else { // Each file of a group has its own base.
			c.advanceBase(member, member)
		}
	}
	return nil
}

// CheckEntries calls check for each local file, symlink and package among nodes. It goes on after workqueue.ErrPostponed, so that their jobs run together.
func (c *Checker) CheckEntries(nodes []*tree.Node, check func(*tree.Node) error) (postponement error) {
	for _, node := range nodes {
		if node.Local == nil || node.IsDirectory() && !names.IsPackage(node.Local.Name) {
			continue
		}
		if err := check(node); errors.Is(err, workqueue.ErrPostponed) {
			postponement = err
		} else if err != nil {
			return err
		}
	}
	return postponement
}

// checkLostMark gives a resubmitted save the mark that it had in the former history.
func (c *Checker) checkLostMark(ctx context.Context, node *tree.Node) error {
	superseded := c.Marks.FindLostMark(node)
	if superseded.Seq == 0 || !node.IsRewritten() || !c.LostChanges.IsResubmitted(node) {
		return nil
	}
	result, err := c.Classifier.RepeatMark(ctx, node, superseded)
	if result == classifier.CopiedSave {
		return c.Copies.DiscardBase(node)
	}
	return err
}

// checkResubmittedMarks turns the marks that the lost changes of members need into a conflict copy if the cluster has no marks.
func (c *Checker) checkResubmittedMarks(ctx context.Context, members []*tree.Node) (staleError error) {
	if c.LostChanges.FindMark(members...).Revision == 0 {
		return nil
	}
	if hasMarks, err := c.Session.HasMarks(ctx); hasMarks || err != nil {
		return err
	}
	for _, member := range members {
		if c.LostChanges.RemoveMark(member) && member.HasNewData() {
			staleError = c.Copies.DiscardBase(member)
		}
	}
	return staleError
}

func (c *Checker) checkMember(ctx context.Context, document, member *tree.Node) error {
	if c.LostChanges.IsResubmitted(member) {
		return nil
	}
	if member.Remote == nil || member.Synced == nil {
		return cmp.Or(c.CheckReplacement(ctx, member), c.checkRecreatedMember(ctx, document, member))
	}
	if member.Kind != localfs.KindFile {
		return nil
	}
	isDerived := c.isDerivedCompanion(member)
	if isIndex := isDerived && !names.IsDatabaseLog(member.Local.Name); isIndex || member.Local.Content == member.Synced.Content || c.keepsPackedTags(ctx, member) {
		return nil
	}
	if !document.IsDirectory() {
		document = member
	}
	hasStaleEditor := c.Usage.HasStaleEditor(member) || c.Usage.HasStaleEditor(document)
	if hasStaleEditor && !isDerived && member.IsRewritten() && !member.Local.HasSameData(member.Remote.Content) {
		return c.Copies.DiscardBase(member)
	}
	reading := classifier.PossiblyRead
	if document.HasUnreadRevision() && !isDerived && !member.HasFlag(tree.HashedWhileOpen) { // A writer that still has the file open may have mapped it.
		reading = classifier.CertainlyUnread
	} else if c.Accesses.IsKnownRead(member) {
		reading = classifier.CertainlyRead
	}
	result, err := c.Classifier.ClassifySave(ctx, member, reading)
	if result == classifier.CopiedSave {
		return c.Copies.DiscardBase(member)
	}
	return err
}

// checkRecreatedMember lists a new file as a conflict if it undoes another device's deletion from the package document.
func (c *Checker) checkRecreatedMember(ctx context.Context, document, member *tree.Node) error {
	if member.Kind != localfs.KindFile || member.ConflictOf != 0 || !document.IsDirectory() || document.Remote == nil || names.IsRewrittenByGit(member.GetPath(tree.Local)) {
		return nil
	}
	fileID := c.Predecessors.FindDeletedVersion(member)
	if fileID == 0 {
		return nil
	}
	// A restored cluster may lack the file.
	err := c.Session.CheckHistory(ctx, fileID, "")
	if remote.IsGone(err) {
		return nil
	}
	if err == nil {
		c.LinkReplacement(member, fileID)
	}
	return err
}

// CheckReplacement takes an entry that is new at its path. Without marks, it is listed as a conflict of the deleted file that had the path.
func (c *Checker) CheckReplacement(ctx context.Context, node *tree.Node) error {
	result, err := c.Classifier.ClassifyReplacement(ctx, node)
	if result == classifier.CopiedSave {
		c.LinkReplacement(node, c.Classifier.GetComparedFileID(node))
	}
	return err
}

// advanceBase follows a save that is no conflict copy. A new file or an append says nothing about an unread revision.
func (c *Checker) advanceBase(document, member *tree.Node) {
	isUnread := document.HasUnreadRevision()
	if member.Synced == nil && !isUnread || member.IsRewritten() && (!isUnread || member == document && !c.Classifier.IsAppend(member)) {
		c.Accesses.SetBase(document, readbase.Current)
	}
}

// isDerivedCompanion reports whether node is the log of a database or the index of a shapefile, which are rewritten without being read.
func (c *Checker) isDerivedCompanion(node *tree.Node) bool {
	return (names.IsDatabaseLog(node.Local.Name) || path.Ext(node.Local.Name) == ".shx") && c.Trees.FindGroup(node) != nil
}

// SetSyncedEntry executes planner.SetBase, which may find that this device wrote what the server already has.
func (c *Checker) SetSyncedEntry(node *tree.Node, synced *tree.Entry) {
	if node.Local != nil && synced != nil && node.Local.HasSameData(synced.Content) && (node.Synced == nil || !node.Synced.HasSameData(synced.Content)) {
		node.SetFlag(tree.AuthoredHere, node.HasFlag(tree.AuthoredHere) || c.Usage.IsLockFile(node))
		if c.State.IsRestoreCheckPending && node.Synced != nil { // A crash may have left its installation unrecorded.
			c.Usage.RecordStaleLock(node.Local.Location)
		}
		if node.Kind == localfs.KindFile && node.Synced == nil {
			c.Predecessors.RecordUnknownPast(node)
		}
		if document := node.FindDocument(); document.Base.IsPinned() && node.Synced != nil { // Otherwise it was only matched again, as after an exclusion.
			c.Accesses.SetBase(document, readbase.Current)
		}
	}
	if synced != nil && node.IsMoved(tree.Remote) && synced.Location == node.Remote.Location && node.Local != nil && node.Synced.Parent.IsInLocalTree() {
		c.Accesses.RecordReadPaths(node, node.Synced.GetPath(tree.Local)) // A crash may have left a planner.MoveLocal unrecorded.
	}
	if synced != nil && node.IsMoved(tree.Local) && synced.Location == node.Local.Location && node.Remote != nil && synced.Location != node.Remote.Location && !names.IsTemporaryName(synced.Name) {
		c.Store.AddNotice(node.GetPath(tree.Local), fmt.Sprintf("was moved here, and goes to %q because of another device's move", node.GetPath(tree.Remote)))
	}
	if synced != nil {
		c.Permissions.RecordModeChange(node, synced.IsExecutable)
	}
	c.Trees.SetSynced(node, synced)
}

// checkLogs returns an error if a commit of the group members would put database beside the log of another version.
func (c *Checker) checkLogs(database *tree.Node, members []*tree.Node) error {
	for _, log := range members {
		switch {
		case log == database || database.Kind != localfs.KindFile || database.Local == nil:
		case log.Local != nil && log.Local.DiffersFrom(log.Synced) && names.IsDatabaseLog(log.Local.Name) && c.Usage.HasOpenCopy(database):
			return fmt.Errorf("%q may belong to the conflict copy, which is %w", log.Local.Name, staging.ErrInUse)
		case log.Local == nil && c.Selection.IsExcluded(log) && log.Remote.Size > 0 && database.IsRewritten() && c.Volumes.IsLocalDatabase(database) &&
			!c.Scanner.Rules.WithExclusions(nil).WithOnlyPaths(nil).IsIgnored(log.GetPath(tree.Remote), false): // No device syncs an ignored log.
			return fmt.Errorf("the server has transactions in %q, which is excluded here; include it", log.GetPath(tree.Remote))
		}
	}
	return nil
}
