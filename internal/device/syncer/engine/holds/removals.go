package holds

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// holdPollInterval applies to a deletion that waits for another engine or for a scan.
const holdPollInterval = 50 * time.Millisecond

// removalState tracks the local deletions and moves that are not yet committed.
type removalState struct {
	// startTimes holds the time at which each node left its synced location.
	startTimes map[*tree.Node]time.Time
	// runByNode has a subset of those keys. openRuns holds, by top-level node, the run that the next deletion extends.
	runByNode, openRuns map[*tree.Node]*deletionRun
	// packageByWrittenFile holds the members of packages that have uncommitted content. writtenCounts counts them by package.
	packageByWrittenFile map[*tree.Node]*tree.Node
	writtenCounts        map[*tree.Node]int
}

// TrackRemoval follows every change of node.
func (g *Guard) TrackRemoval(node *tree.Node) {
	node.SetFlag(tree.RewrittenRemotely, node.HasFlag(tree.RewrittenRemotely) && node.IsDeletedLocally())
	g.trackDestructiveChange(node)
	g.removals.trackWrite(node)
	if !node.IsDeletedLocally() && !node.IsMoved(tree.Local) {
		delete(g.removals.startTimes, node)
		if delete(g.removals.runByNode, node); len(g.removals.runByNode) == 0 {
			clear(g.removals.openRuns)
		} else if node.Local != nil && node.Synced == nil && node.Remote == nil {
			g.removals.trackCreation(node)
		}
	} else if _, isKnown := g.removals.startTimes[node]; !isKnown {
		g.removals.startTimes[node] = g.Now()
		if node.IsDeletedLocally() {
			g.removals.extendRun(node)
		}
	}
}

// IsRemovalHeld reports whether the deletion or move of node must wait. It schedules a pass for when that ends.
func (g *Guard) IsRemovalHeld(node *tree.Node) bool {
	endTime := g.getRemovalEndTime(node)
	switch isHeldBySibling, isSiblingStopped := g.Siblings.CheckDeletion(g.Namespace, node); {
	case node.Local != nil:
	case g.CountHeldDeletions() > 0, isSiblingStopped:
		return true
	case isHeldBySibling, g.RemovalDelay == 0 && g.Inbox.HasChanges():
		endTime = g.Now().Add(holdPollInterval)
	}
	if !g.Now().Before(endTime) {
		return false
	}
	g.Queue.AddDeadline(endTime)
	return true
}

// CountRemovals returns the number of uncommitted local deletions and moves.
func (g *Guard) CountRemovals() int { return len(g.removals.startTimes) }

// ListRemovals returns their nodes in ID order.
func (g *Guard) ListRemovals() []*tree.Node { return tree.ListSortedNodes(g.removals.startTimes) }

// GetRemovalTime returns the time at which node left its synced location, or the zero time.
func (g *Guard) GetRemovalTime(node *tree.Node) time.Time { return g.removals.startTimes[node] }

// ConfirmDeletions requests a scan, whose changes are then exempt from holds.
func (g *Guard) ConfirmDeletions() {
	g.isConfirmationPending = true
	g.Queue.ReportProgress()
	g.Inbox.RequestScan(".", true)
}

// RestoreDeletions cancels all uncommitted local deletions.
func (g *Guard) RestoreDeletions() {
	g.Accesses.ForgetLocalDeletions(g.ListRemovals())
}

// maxDeletionRunLength bounds the wait of a deletion for later ones, in multiples of RemovalDelay.
const maxDeletionRunLength = 100

// deletionRun is a sequence of local deletions in one top-level directory. They share
// one delay, so that a slow recursive deletion becomes one operation, which an undeletion reverses whole.
type deletionRun struct {
	// nodes are in the order of their deletion. A node may exist again.
	nodes []*tree.Node
	// hasNewChild holds the directories that have received an entry, and so are not being deleted. Their deletions leave the run.
	hasNewChild map[*tree.Node]bool
}

// getTopLevelNode returns the child of the root directory that is, or has, node on side.
func getTopLevelNode(node *tree.Node, side tree.Side) *tree.Node {
	for parent := node.GetEntry(side).Parent; parent.ID != tree.RootID && parent.GetEntry(side) != nil; parent = parent.GetEntry(side).Parent {
		node = parent
	}
	return node
}

// extendRun adds node, which is deleted locally.
func (r *removalState) extendRun(node *tree.Node) {
	root := getTopLevelNode(node, tree.Remote)
	run := r.openRuns[root]
	if run == nil || r.getLastDeletionTime(run).IsZero() {
		run = &deletionRun{hasNewChild: map[*tree.Node]bool{}}
	}
	run.nodes = append(run.nodes, node)
	r.openRuns[root], r.runByNode[node] = run, run
}

func (r *removalState) trackCreation(node *tree.Node) {
	if run := r.openRuns[getTopLevelNode(node, tree.Local)]; run != nil {
		run.hasNewChild[node.Local.Parent] = true
	}
}

// findRun returns the run to which the pending deletion of node belongs, or nil.
func (r *removalState) findRun(node *tree.Node) *deletionRun {
	if run := r.runByNode[node]; run != nil && node.IsDeletedLocally() && !run.hasNewChild[node.Remote.Parent] {
		return run
	}
	return nil
}

// getLastDeletionTime returns the zero time if run has no pending deletion.
func (r *removalState) getLastDeletionTime(run *deletionRun) time.Time {
	for ; len(run.nodes) > 0; run.nodes = run.nodes[:len(run.nodes)-1] {
		if last := run.nodes[len(run.nodes)-1]; r.findRun(last) == run {
			return r.startTimes[last]
		}
	}
	return time.Time{}
}

func hasUncommittedContent(node *tree.Node) bool {
	return node.Local != nil && !node.IsDirectory() && !node.NeedsHash() && (node.Synced == nil || !node.Local.HasSameData(node.Synced.Content))
}

func (r *removalState) trackWrite(node *tree.Node) {
	if root := r.packageByWrittenFile[node]; root != nil {
		delete(r.packageByWrittenFile, node)
		if r.writtenCounts[root]--; r.writtenCounts[root] == 0 {
			delete(r.writtenCounts, root)
		}
	}
	if hasUncommittedContent(node) {
		if root := tree.FindPackage(tree.Local, node); root != nil {
			r.packageByWrittenFile[node] = root
			r.writtenCounts[root]++
		}
	}
}

// isPartOfSave reports whether the package or group of deleted has new content, which is committed only with that deletion.
func (g *Guard) isPartOfSave(deleted *tree.Node) bool {
	return g.removals.writtenCounts[tree.FindPackage(tree.Remote, deleted)] > 0 || slices.ContainsFunc(g.Trees.FindGroup(deleted), hasUncommittedContent)
}

// getRemovalEndTime returns the time at which the removal of node has waited long enough.
func (g *Guard) getRemovalEndTime(node *tree.Node) time.Time {
	startTime, delay := g.removals.startTimes[node], g.RemovalDelay
	if run := g.removals.findRun(node); run != nil && !g.isPartOfSave(node) {
		delay += max(0, min(g.removals.getLastDeletionTime(run).Sub(startTime), maxDeletionRunLength*delay))
	}
	return startTime.Add(delay)
}
