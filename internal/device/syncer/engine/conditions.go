package engine

import (
	"errors"

	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// conditions gives the planner the facts that the components own. It implements planner.Conditions.
type conditions struct {
	*syncedDirectory
	usage        *usageMonitor
	holds        *changeGuard
	jobs         *jobScheduler
	restoration  *restoreDetector
	saves        *saveChecker
	commits      *committer
	uploads      *uploader
	renamedFiles *renamedFiles
}

func (c *conditions) IsBusy(node *tree.Node) bool {
	return c.jobs.isRunning(node) || c.commits.isBatched(node) || c.queue.isDelayed(node) || c.uploads.isReserved(node) || c.holds.isRewriteHeld(node)
}

func (c *conditions) FindCommittableUpload(node *tree.Node) (tree.State, bool) {
	return c.commits.findCommittableUpload(node)
}

func (c *conditions) HasStagedChange(node *tree.Node, changed *tree.Entry) bool {
	return c.saves.hasStagedChange(node, changed)
}

func (c *conditions) LacksExclusiveRename(node *tree.Node) bool {
	return errors.Is(c.checkExclusiveRename(node), errUnsafeRenames)
}

func (c *conditions) HasJob(node *tree.Node) bool                   { return c.jobs.isRunning(node) }
func (c *conditions) GetBatchedAction(node *tree.Node) planner.Kind { return c.commits.getAction(node) }
func (c *conditions) NeedsComparison(node *tree.Node) bool          { return c.jobs.needsComparison(node) }
func (c *conditions) IsExcluded(node *tree.Node) bool               { return c.isExcluded(node) }
func (c *conditions) HasOmittedEntries(node *tree.Node) bool {
	return c.scanner.HasOmittedEntries(node)
}
func (c *conditions) KeepsLocalNames() bool                  { return c.config.KeepsLocalNames }
func (c *conditions) IsRemovalHeld(node *tree.Node) bool     { return c.holds.isRemovalHeld(node) }
func (c *conditions) GetUploadHold(nodes []*tree.Node) error { return c.holds.getUploadHold(nodes) }
func (c *conditions) IsRestoreCheckPending() bool            { return c.state.IsRestoreCheckPending }
func (c *conditions) MayHaveReturned(node *tree.Node) bool {
	return c.restoration.mayHaveReturned(node)
}
func (c *conditions) IsRestoredEntry(node *tree.Node) bool {
	return c.restoration.isRestoredEntry(node)
}
func (c *conditions) IsResubmitted(node *tree.Node) bool { return c.lostChanges.IsResubmitted(node) }
func (c *conditions) FindRenamedFile(location tree.Location) *tree.Node {
	return c.renamedFiles.findFile(location)
}
func (c *conditions) HasUncommittedWrite(node *tree.Node) bool {
	return c.accesses.hasUncommittedWrite(node)
}
func (c *conditions) IsEditedBackup(node *tree.Node) bool { return c.saves.isEditedBackup(node) }
func (c *conditions) IsLockFile(node *tree.Node) bool     { return c.usage.isLockFile(node) }
