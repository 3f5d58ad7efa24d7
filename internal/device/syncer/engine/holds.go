package engine

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/masschange"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// changeGuard holds back the local changes that may be one step of a save, or that need the user's confirmation.
type changeGuard struct {
	*syncedDirectory

	removals removalState
	// isConfirmationPending makes the next scan exempt what it finds.
	isConfirmationPending bool
	// rewrites also counts the files that have a new name.
	deletions, rewrites *masschange.Guard[*tree.Node]
	// confirmed nodes are exempt until their local change is committed.
	confirmed tree.Set
	// moveTargets holds, by identity, the files onto which another file was moved. An element may be out of date.
	moveTargets map[uint64]*tree.Node
	// deletionStartSeq is the cursor at the first pending deletion. Newer files may be encrypted copies of the deleted ones.
	deletionStartSeq api.Seq
	// census is computed at most once per step.
	census *census
}

type census struct {
	syncedCount, olderCount int
	bytes                   int64
}

func newChangeGuard(directory *syncedDirectory) *changeGuard {
	maxDeletionCount, state := directory.config.MaxDeletionCount, directory.state
	holds := &changeGuard{
		syncedDirectory: directory, removals: newRemovalState(), isConfirmationPending: directory.config.IsConfirmed,
		deletions: masschange.NewGuard[*tree.Node](maxDeletionCount, &state.HeldDeletionCount),
		rewrites:  masschange.NewGuard[*tree.Node](max(maxDeletionCount, masschange.DefaultMaxCount), &state.HeldRewriteCount),
		confirmed: tree.Set{}, moveTargets: map[uint64]*tree.Node{},
	}
	holds.deletions.Alarm, holds.rewrites.Alarm = &state.Alarm, &state.Alarm
	return holds
}

// trackDestructiveChange updates the guards. A commit's effects are applied while it is still the pending one.
func (g *changeGuard) trackDestructiveChange(node *tree.Node) {
	if identity := node.Fingerprint.Identity; node.HasFlag(tree.OverwrittenByMove) {
		g.moveTargets[identity] = node
	} else if g.moveTargets[identity] == node {
		delete(g.moveTargets, identity)
	}
	g.trackSuspectedChange(node)
	g.releaseReturnedAncestor(node)
	if node.Local == node.Synced {
		delete(g.confirmed, node)
	}
	if g.confirmed.Contains(node) || node.IsDirectory() {
		return
	}
	if node.Synced != nil && node.Synced == node.Remote && node.Local != node.Synced {
		g.transfers.Monitor.RecordChange(g.state.Cursor, g.config.Now())
	}
	if node.IsDeletedLocally() && !isRepositoryInternal(node) && !g.lostChanges.IsResubmitted(node) {
		if g.deletions.CountPending() == 0 {
			g.deletionStartSeq = g.state.Cursor
		}
		g.deletions.AddPending(node, node.Synced.Size)
	} else if g.deletions.IsPending(node) {
		g.deletions.RemovePending(node, g.state.Commit != nil && node.Synced == nil, g.config.Now())
	}
	if g.isRewritten(node) && !isRepositoryInternal(node) && !g.lostChanges.IsResubmitted(node) {
		g.rewrites.AddPending(node, 0)
	} else if g.rewrites.IsPending(node) {
		g.rewrites.RemovePending(node, g.state.Commit != nil && node.Local != nil, g.config.Now())
	}
}

// isRepositoryInternal exempts the files that git deletes and rewrites in bulk by itself. node has a remote entry.
func isRepositoryInternal(node *tree.Node) bool {
	return names.IsRepositoryInternal(node.GetPath(tree.Remote))
}

// isRewritten reports whether a synced file has a new name, or new content that is not the output of a render.
func (g *changeGuard) isRewritten(node *tree.Node) bool {
	switch {
	case node.Local == nil || node.Synced == nil || node.Remote == nil:
		return false
	case node.Local.Name != node.Synced.Name && node.Local.Name != node.Remote.Name:
		return true
	case node.NeedsHash():
		return g.rewrites.IsPending(node)
	case node.Local.HasSameData(node.Synced.Content) || node.Local.HasSameData(node.Remote.Content):
		return false
	case g.state.IsAlarmed() || node.Kind != localfs.KindFile || !masschange.IsMediaName(node.Local.Name):
		return true
	}
	var header [masschange.HeaderBytes]byte
	if file, err := g.config.Filesystem.Open(g.trees.LookupLocalPath(node.ID)); err == nil {
		_, _ = file.ReadAt(header[:], 0) // An unreadable header has no signature.
		file.Close()
	}
	return !masschange.HasMediaSignature(node.Local.Name, header)
}

func (g *changeGuard) takeCensus() census {
	if g.census == nil {
		var result census
		for node := range g.trees.All() {
			if node.Local != nil {
				result.bytes += node.Local.Size
			} else if node.IsDeletedLocally() {
				result.bytes += node.Synced.Size
			}
			if node.Synced != nil && !node.IsDirectory() {
				if result.syncedCount++; node.Revision <= g.deletionStartSeq || node.Local == nil {
					result.olderCount++
				}
			}
		}
		g.census = &result
	}
	return *g.census
}

func (g *changeGuard) countHeldDeletions() int {
	return g.deletions.CountHeld(g.config.Now(), func() masschange.Totals {
		current, deleted := g.takeCensus(), g.deletions.GetCommitted()
		return masschange.Totals{FileCount: current.olderCount + deleted.FileCount, Bytes: current.bytes + deleted.Bytes}
	})
}

// countHeldRewrites is 0 until the restore check has examined the files that were changed while the client was stopped.
func (g *changeGuard) countHeldRewrites() int {
	if g.state.IsRestoreCheckPending {
		return 0
	}
	return g.rewrites.CountHeld(g.config.Now(), func() masschange.Totals { return masschange.Totals{FileCount: g.takeCensus().syncedCount} })
}

func (g *changeGuard) isRewriteHeld(node *tree.Node) bool {
	return g.rewrites.IsPending(node) && !node.NeedsHash() && g.countHeldRewrites() > 0
}

// confirmLocalChanges exempts every change that scans have found so far.
func (g *changeGuard) confirmLocalChanges() {
	g.transfers.Monitor.Reset(&g.state.Alarm)
	for id := range g.state.SuspectedChanges { // The user has chosen them over the revisions that they replace.
		if node := g.trees.FindByID(id); node != nil {
			g.predecessors.forgetVersions(node)
		}
	}
	g.state.ReturnedEntries, g.state.SuspectedChanges = nil, nil
	g.lostChanges.ReleaseHolds()
	g.deletions.Reset()
	g.rewrites.Reset()
	for node := range g.trees.All() {
		g.confirmed.SetMembership(node, node.Local != node.Synced)
	}
	g.queue.requeueDelayed(never)
}

func (g *changeGuard) rejectHeldChanges() error {
	defer g.transfers.Monitor.Reset(&g.state.Alarm)
	g.restoreDeletions()
	g.rejectLostDeletions()
	g.queue.requeueDelayed(never)
	g.keepEditedDocuments()
	areRewritesHeld := g.countHeldRewrites() > 0
	if !areRewritesHeld && len(g.state.SuspectedChanges) == 0 {
		return nil
	}
	var rewritten []*tree.Node
	for node := range g.trees.All() {
		switch {
		case (!areRewritesHeld || !g.rewrites.IsPending(node)) && (!g.hasSuspectedChange(node) || !node.HasNewData()):
		case node.Local.HasSameData(node.Synced.Content):
			g.trees.SetSynced(node, node.Synced.WithLocation(node.Local.Location))
		default:
			g.trees.SetSynced(node, nil) // After a crash the file becomes a conflict copy, and its absence is no deletion.
			rewritten = append(rewritten, node)
		}
	}
	if areRewritesHeld {
		g.rewrites.Reset()
	}
	if err := g.saveStateDurably(); err != nil {
		return err
	}
	g.accesses.applyEventsBeforeScan()
	label := g.config.Now().UTC().Format("2006-01-02T150405Z")
	for _, node := range rewritten {
		if directory, err := g.getStagingArea(node.Local.Parent).RejectFile(node.GetPath(tree.Local), label); err == nil {
			g.unsyncedDirectories[node.Local.Parent] = struct{}{}
			if node.FindDocument() == node { // An application may have loaded the rejected version. The download pins a package.
				g.accesses.setBase(node, node.Base.ApplyReplacement(node.Local.ID))
			}
			g.predecessors.recordDeparture(node)
			g.trees.SetLocal(node, nil)
			g.addNotice(directory, "holds the rejected versions of the files that are downloaded again; delete it when you no longer need them")
		}
	}
	return nil
}

// checkDeletable returns an error if a locally deleted subtree has a file that another user has
// locked, or an entry that was only moved to a path that is blocked or not synced.
func (g *changeGuard) checkDeletable(root *tree.Node) error {
	if !g.confirmed.Contains(root) {
		link := g.trees.FindChild(tree.Local, root.Remote.Location)
		if link != nil && link.Kind == localfs.KindSymlink && root.Kind != localfs.KindSymlink && pointsOutsideRoot(link) {
			return newMoveError(root, link.Local.Target)
		}
	}
	for _, node := range g.trees.ListSubtree(tree.Remote, root) {
		if err := g.state.Locks.CheckWritable(node.FileID); err != nil {
			return fmt.Errorf("deleted here, but %q is %w; it is restored when the lock ends", node.GetPath(tree.Remote), err)
		}
		if g.lostChanges.IsHeld(node) {
			return errLostDeletion
		}
		if g.confirmed.Contains(node) || !node.IsDeletedLocally() {
			continue
		}
		if g.hasSuspectedChange(node) {
			return errSuspectedChange
		}
		if target := g.findBlockedMoveTarget(node); target != nil {
			return fmt.Errorf("%q was moved to %q, which is blocked, so the server keeps it", node.GetPath(tree.Remote), target.GetPath(tree.Local))
		}
		if omittedPath := cmp.Or(g.scanner.FindOmittedPath(node), g.config.Siblings.takeOmittedPath(g.config.Namespace, node)); omittedPath != "" {
			return newMoveError(node, omittedPath)
		}
		if unreadablePath := g.scanner.FindUnreadableDirectory(g.state.PresenceTime); unreadablePath != "" {
			return fmt.Errorf("%q may have been moved into %q, which cannot be read, so the server keeps it; make that directory readable, "+
				"or run \"tessera resolve\" with --confirm-deletes or --restore-deletes", node.GetPath(tree.Remote), unreadablePath)
		}
	}
	return nil
}

func newMoveError(node *tree.Node, newPath string) error {
	return fmt.Errorf("%q was moved to %q, which is not synced, so the server keeps it; move it back, "+
		"or run \"tessera resolve\" with --confirm-deletes or --restore-deletes", node.GetPath(tree.Remote), newPath)
}

func pointsOutsideRoot(link *tree.Node) bool {
	return filepath.IsAbs(link.Local.Target) || !filepath.IsLocal(filepath.Join(link.Local.Parent.GetPath(tree.Local), link.Local.Target))
}

// findBlockedMoveTarget returns the file onto which source was moved, if that file cannot be committed.
func (g *changeGuard) findBlockedMoveTarget(source *tree.Node) *tree.Node {
	target := g.moveTargets[source.Fingerprint.Identity]
	if target == nil || target.Local == nil || target.Fingerprint.Identity != source.Fingerprint.Identity {
		return nil
	}
	if g.isBlocked(target) || g.isRewriteHeld(target) || g.state.Locks.CheckWritable(target.FileID) != nil {
		return target
	}
	return nil
}

// awaitsBlockedDeletion reports whether node is deleted with, or needs the name of, an entry whose deletion is blocked.
func (g *changeGuard) awaitsBlockedDeletion(node *tree.Node) bool {
	if node.Local != nil {
		occupant := g.trees.FindChild(tree.Remote, node.Local.Location)
		return occupant != nil && occupant.IsDeletedLocally() && g.isBlocked(occupant)
	}
	for node.IsDeletedLocally() {
		if node = node.Remote.Parent; node.IsDeletedLocally() && g.isBlocked(node) {
			return true
		}
	}
	return false
}

func describeHolds(report status.Report) string {
	var changes []string
	for index, count := range []int{report.HeldDeletionCount, report.HeldRewriteCount} {
		if count > 0 {
			changes = append(changes, english.Plural(count, "file was", "files were")+[]string{" deleted", " rewritten or renamed"}[index])
		}
	}
	return english.WordSeries(changes, "and") + ` here; run "tessera resolve" with --confirm-deletes to commit that, or --restore-deletes to undo it`
}

// getUploadHold returns the reason why the upload of one of nodes waits for a user's decision, or nil.
func (g *changeGuard) getUploadHold(nodes []*tree.Node) error {
	switch {
	case slices.ContainsFunc(nodes, g.lostChanges.IsHeld):
		return errLostDeletion
	case slices.ContainsFunc(nodes, g.isReturnedEntry):
		return errReturnedEntry
	case slices.ContainsFunc(nodes, g.hasSuspectedChange):
		return errSuspectedChange
	}
	return nil
}
