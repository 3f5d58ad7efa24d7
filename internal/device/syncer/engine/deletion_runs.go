package engine

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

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
func (g *changeGuard) isPartOfSave(deleted *tree.Node) bool {
	return g.removals.writtenCounts[tree.FindPackage(tree.Remote, deleted)] > 0 || slices.ContainsFunc(g.trees.FindGroup(deleted), hasUncommittedContent)
}

// getRemovalEndTime returns the time at which the removal of node has waited long enough.
func (g *changeGuard) getRemovalEndTime(node *tree.Node) time.Time {
	startTime, delay := g.removals.startTimes[node], g.config.RemovalDelay
	if run := g.removals.findRun(node); run != nil && !g.isPartOfSave(node) {
		delay += max(0, min(g.removals.getLastDeletionTime(run).Sub(startTime), maxDeletionRunLength*delay))
	}
	return startTime.Add(delay)
}
