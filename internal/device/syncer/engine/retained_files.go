package engine

import (
	"context"
	"fmt"
	"time"

	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// This file connects package retention to the trees.

// formerListLifetime bounds how often the block lists of former versions are compared with the local tree.
const formerListLifetime = 10 * time.Minute

func newRetentionStore(config Config, inbox *Inbox, state *statedb.State) *retention.Store {
	return retention.NewStore(retention.Config{
		Filesystem: config.Filesystem, Now: config.Now, FindBlockList: config.Database.FindListByContentKey,
		HashedFiles: &state.RetainedFiles, StartJob: newJobStarter(config, inbox),
	})
}

// newJobStarter returns a function that runs work in a job, and then complete in the next step.
func newJobStarter(config Config, inbox *Inbox) func(work, complete func()) {
	return func(work, complete func()) {
		config.StartJob(func() {
			work()
			inbox.postEvent(func() { inbox.completions = append(inbox.completions, complete) })
		})
	}
}

// describeOrigins returns staging.Area.Origins for the local files of the subtree root, which may be nil, and for successors, which take its path.
func (d *syncedDirectory) describeOrigins(root *tree.Node, successors map[string]versionedNode) map[string]retention.Origin {
	origins := map[string]retention.Origin{}
	describeNode := func(node *tree.Node) retention.Origin {
		origin := retention.Origin{NodeID: node.ID, FileID: node.FileID, HistoryKey: retention.GetHistoryKey(d.state.HistoryID)}
		if node.Local != nil {
			origin.ParentID = d.findRemainingParent(node).FileID
			location := tree.Location{Parent: node.Local.Parent, Name: companions.GetPrimaryName(node.Local.Name)}
			if primary := d.trees.FindChild(tree.Local, location); primary != nil && primary.Kind == localfs.KindFile {
				origin.GroupKey = getGroupKey(primary)
			}
		}
		return origin
	}
	if root != nil && root.Local != nil {
		for _, member := range d.trees.ListSubtree(tree.Local, root) {
			if origin := describeNode(member); member.Kind == localfs.KindFile {
				origin.ContentKeys[0] = retention.GetContentKey(member.Local.ID)
				origins[tree.GetRelativePath(tree.Local, root, member)] = origin
			}
		}
	}
	for relativePath, successor := range successors {
		origin, exists := origins[relativePath]
		if !exists {
			origin = describeNode(successor.node)
		}
		if origin.ContentKeys[1] = retention.GetContentKey(successor.version.ID); successor.node.Kind == localfs.KindFile {
			origins[relativePath] = origin
		}
	}
	return origins
}

// getGroupKey is the same after the local file primary has become a conflict copy.
func getGroupKey(primary *tree.Node) uint32 {
	return retention.GetGroupKey(names.RemoveConflictLabels(primary.Local.Name), primary.Fingerprint.Identity)
}

// findRemainingParent returns the nearest local directory above the document of node that is neither deleted on the server nor excluded.
func (d *syncedDirectory) findRemainingParent(node *tree.Node) *tree.Node {
	parent := node.FindDocumentParent()
	for parent != d.trees.Root() && (parent.Remote == nil || d.isExcluded(parent)) {
		parent = parent.Local.Parent
	}
	return parent
}

// versionedNode is a node with the remote entry that is about to be installed.
type versionedNode struct {
	node    *tree.Node
	version *tree.Entry
}

// checkRetentionCapacity returns an error if a file of the subtree root would stay retained on a volume that has reached its bound.
func (d *syncedDirectory) checkRetentionCapacity(root *tree.Node) error {
	err := d.retained.CheckCapacity(d.getStagingArea(root.Local.Parent).VolumePath)
	if err == nil {
		return nil
	}
	for _, member := range d.trees.ListSubtree(tree.Local, root) {
		if member.Kind == localfs.KindFile && !d.config.Filesystem.IsKnownClosed(member.GetPath(tree.Local)) {
			return err
		}
	}
	return nil
}

// loadRetainedFiles is part of each full scan.
func (d *syncedDirectory) loadRetainedFiles() {
	for _, area := range d.listStagingAreas() {
		if err := d.retained.LoadVolume(area.VolumePath); err != nil {
			d.addNotice(area.VolumePath, fmt.Sprintf("cannot check whether replaced files were changed afterwards: %v", err))
		}
	}
}

// examineRetainedFiles waits for the restore check, which would take a recovered file for part of a backup.
func (e *Engine) examineRetainedFiles(ctx context.Context, maxIdleTime time.Duration) (idleTime time.Duration) {
	if e.state.IsRestoreCheckPending {
		return maxIdleTime
	}
	e.retained.RunStep(ctx, e.transfers.Chunking, e.copies.recoverRetainedGroup)
	return e.retained.GetIdleTime(maxIdleTime)
}

// reportRetainedFiles adds the files that may hold a change.
func (d *syncedDirectory) reportRetainedFiles(report *status.Report) {
	for _, problem := range d.retained.ListProblems() {
		if _, location := d.locateRetainedFile(problem.File); problem.Err != nil {
			addPathItem(&report.Blocked, &report.BlockedCount, location.GetPath(tree.Local), problem.Err.Error())
		} else {
			addPathItem(&report.Pending, &report.PendingCount, location.GetPath(tree.Local), "checking that its replaced version has no unsynced change")
		}
	}
}

// deleteFormerLists runs while no job can record a list.
func (e *Engine) deleteFormerLists() {
	if e.config.Now().Sub(e.formerListTime).Abs() < formerListLifetime {
		return
	}
	e.formerListTime = e.config.Now()
	var isNeeded map[uint64]bool
	// The next Save reports a failure of the store.
	_ = e.config.Database.DeleteFormerLists(func(contentKey uint64) bool {
		if isNeeded == nil {
			isNeeded = e.retained.ListContentKeys()
			for node := range e.trees.All() {
				if node.Local != nil && node.Local.Size > 0 {
					if _, isCurrent := e.config.Database.FindBlockList(node.ID, tree.Local, node.Local.ID); !isCurrent { // Its successor is staged, or was abandoned.
						isNeeded[retention.GetContentKey(node.Local.ID)] = true
					}
				}
			}
		}
		return !isNeeded[contentKey]
	})
}
