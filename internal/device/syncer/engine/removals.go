package engine

import (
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

func newRemovalState() removalState {
	return removalState{
		startTimes: map[*tree.Node]time.Time{}, runByNode: map[*tree.Node]*deletionRun{}, openRuns: map[*tree.Node]*deletionRun{},
		packageByWrittenFile: map[*tree.Node]*tree.Node{}, writtenCounts: map[*tree.Node]int{},
	}
}

func (g *changeGuard) trackRemoval(node *tree.Node) {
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
		g.removals.startTimes[node] = g.config.Now()
		if node.IsDeletedLocally() {
			g.removals.extendRun(node)
		}
	}
}

func (g *changeGuard) isRemovalHeld(node *tree.Node) bool {
	endTime := g.getRemovalEndTime(node)
	switch isHeldBySibling, isSiblingStopped := g.config.Siblings.checkDeletion(g.config.Namespace, node); {
	case node.Local != nil:
	case g.countHeldDeletions() > 0, isSiblingStopped:
		return true
	case isHeldBySibling, g.config.RemovalDelay == 0 && g.hasChanges():
		endTime = g.config.Now().Add(holdPollInterval)
	}
	if !g.config.Now().Before(endTime) {
		return false
	}
	g.queue.holdEndTime = getEarlier(g.queue.holdEndTime, endTime)
	return true
}

func (g *changeGuard) confirmDeletions() {
	g.isConfirmationPending, g.queue.hasProgress = true, true
	g.RequestScan(".", true)
}

func (g *changeGuard) restoreDeletions() {
	g.forgetLocalDeletions(tree.ListSortedNodes(g.removals.startTimes))
}
