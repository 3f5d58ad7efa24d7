package engine

import (
	"errors"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/access"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/commits"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/holds"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/jobs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/restorecheck"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/selection"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/stale"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/storage"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/uploads"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/usage"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/volumes"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// conditions gives the planner the facts that the components own. It implements planner.Conditions.
type conditions struct {
	State        *statedb.State
	Scanner      *scanner.Scanner
	LostChanges  *fork.Tracker
	Queue        *workqueue.Queue
	Selection    *selection.Selection
	Accesses     *access.Log
	Volumes      *volumes.Table
	Usage        *usage.Monitor
	Storage      *storage.Policy
	Holds        *holds.Guard
	Jobs         *jobs.Scheduler
	Commits      *commits.Queue
	Saves        *stale.Checker
	Uploads      *uploads.Uploader
	Restoration  *restorecheck.Detector
	RenamedFiles *renamedFiles
	HasAliases   bool
}

func (c *conditions) IsBusy(node *tree.Node) bool {
	return c.Jobs.IsRunning(node) || c.Commits.IsBatched(node) || c.Queue.IsDelayed(node) || c.Uploads.IsReserved(node) || c.Holds.IsRewriteHeld(node)
}

func (c *conditions) FindCommittableUpload(node *tree.Node) (tree.State, bool) {
	return c.Commits.FindCommittableUpload(node)
}

func (c *conditions) HasStagedChange(node *tree.Node, changed *tree.Entry) bool {
	return c.Saves.HasStagedChange(node, changed)
}

func (c *conditions) LacksExclusiveRename(node *tree.Node) bool {
	return errors.Is(c.Volumes.CheckExclusiveRename(node), volumes.ErrUnsafeRenames)
}

func (c *conditions) HasJob(node *tree.Node) bool { return c.Jobs.IsRunning(node) }

func (c *conditions) GetBatchedAction(node *tree.Node) planner.Kind { return c.Commits.GetAction(node) }

func (c *conditions) NeedsComparison(node *tree.Node) bool { return c.Jobs.NeedsComparison(node) }

func (c *conditions) IsExcluded(node *tree.Node) bool { return c.Selection.IsExcluded(node) }

func (c *conditions) HasOmittedEntries(node *tree.Node) bool {
	return c.Scanner.HasOmittedEntries(node)
}

func (c *conditions) KeepsLocalNames() bool { return c.HasAliases }

func (c *conditions) IsRemovalHeld(node *tree.Node) bool { return c.Holds.IsRemovalHeld(node) }

func (c *conditions) GetUploadHold(nodes []*tree.Node) error { return c.Holds.GetUploadHold(nodes) }

func (c *conditions) IsRestoreCheckPending() bool { return c.State.IsRestoreCheckPending }

func (c *conditions) MayHaveReturned(node *tree.Node) bool {
	return c.Holds.MayHaveReturned(node)
}

func (c *conditions) IsRestoredEntry(node *tree.Node) bool {
	return c.Restoration.IsRestoredEntry(node)
}

func (c *conditions) IsResubmitted(node *tree.Node) bool { return c.LostChanges.IsResubmitted(node) }

func (c *conditions) IsPurged(node *tree.Node) bool { return c.LostChanges.IsPurged(node) }

func (c *conditions) FindRenamedFile(location tree.Location) *tree.Node {
	return c.RenamedFiles.findFile(location)
}

func (c *conditions) HasUncommittedWrite(node *tree.Node) bool {
	return c.Accesses.HasUncommittedWrite(node)
}

func (c *conditions) IsEditedBackup(node *tree.Node) bool { return c.Saves.IsEditedBackup(node) }

func (c *conditions) IsLockFile(node *tree.Node) bool { return c.Usage.IsLockFile(node) }

func (c *conditions) NeedsHydration(node *tree.Node) bool {
	return c.Storage.NeedsHydration(node)
}

func (c *conditions) NeedsStub(node *tree.Node) bool {
	return c.Storage.NeedsStub(node)
}

func (c *conditions) IsContentGone(node *tree.Node) bool { return c.Jobs.IsContentGone(node) }

func (c *conditions) MayContentReturn(node *tree.Node) bool { return c.Jobs.MayContentReturn(node) }

// renamedFiles indexes, by synced location, the files that the server has renamed and that have left that location
// on disk too. An application may be between the steps of a save, which then belongs to the renamed file.
type renamedFiles struct {
	nodes     map[tree.Location]*tree.Node
	locations map[*tree.Node]tree.Location
}

func newRenamedFiles() *renamedFiles {
	return &renamedFiles{nodes: map[tree.Location]*tree.Node{}, locations: map[*tree.Node]tree.Location{}}
}

func (r *renamedFiles) findFile(location tree.Location) *tree.Node { return r.nodes[location] }

func (r *renamedFiles) trackNode(node *tree.Node) {
	if location, isTracked := r.locations[node]; isTracked {
		delete(r.nodes, location)
		delete(r.locations, node)
	}
	if node.Kind == localfs.KindFile && node.IsMoved(tree.Remote) && (node.Local == nil || node.IsMoved(tree.Local) && node.Local.Location != node.Remote.Location) {
		r.nodes[node.Synced.Location], r.locations[node] = node, node.Synced.Location
	}
}
