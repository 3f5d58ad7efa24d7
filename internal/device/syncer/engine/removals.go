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
}

func newRemovalState() removalState {
	return removalState{startTimes: map[*tree.Node]time.Time{}}
}

func (g *changeGuard) trackRemoval(node *tree.Node) {
	node.SetFlag(tree.RewrittenRemotely, node.HasFlag(tree.RewrittenRemotely) && node.IsDeletedLocally())
	g.trackDestructiveChange(node)
	if !node.IsDeletedLocally() && !node.IsMoved(tree.Local) {
		delete(g.removals.startTimes, node)
	} else if _, isKnown := g.removals.startTimes[node]; !isKnown {
		g.removals.startTimes[node] = g.config.Now()
	}
}

func (g *changeGuard) isRemovalHeld(node *tree.Node) bool {
	endTime := g.removals.startTimes[node].Add(g.config.RemovalDelay)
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
	g.forgetLocalDeletions(listSortedNodes(g.removals.startTimes))
}
