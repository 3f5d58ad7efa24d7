package engine

import (
	"time"

	"github.com/tessera-drive/tessera/internal/syncer/tree"
)

// Deleting more than half of all entries also needs confirmation, from a tenth of Options.MaxDeletionCount files.
const majorityThresholdDivisor = 10

// holdPollInterval applies to a deletion that waits for another engine or for a scan.
const holdPollInterval = 50 * time.Millisecond

// removalState tracks the local deletions and moves that are not yet committed.
type removalState struct {
	// startTimes holds the time at which each node left its synced location.
	startTimes map[*tree.Node]time.Time
	// unconfirmedFiles are the deleted files that count toward the threshold.
	unconfirmedFiles map[*tree.Node]struct{}
}

func newRemovalState() removalState {
	return removalState{startTimes: map[*tree.Node]time.Time{}, unconfirmedFiles: map[*tree.Node]struct{}{}}
}

func (s *removalState) confirmDeletions() { clear(s.unconfirmedFiles) }

func (e *Engine) trackRemoval(node *tree.Node) {
	node.SetFlag(tree.RewrittenRemotely, node.HasFlag(tree.RewrittenRemotely) && node.IsDeletedLocally())
	setMembership(e.removals.unconfirmedFiles, node, node.IsDeletedLocally() && !node.IsDirectory())
	if !node.IsDeletedLocally() && !node.IsMoved(tree.Local) {
		delete(e.removals.startTimes, node)
	} else if _, isKnown := e.removals.startTimes[node]; !isKnown {
		e.removals.startTimes[node] = e.config.Now()
	}
}

// countHeldDeletions returns the number of deleted files if they need confirmation, or else 0.
func (e *Engine) countHeldDeletions() int {
	count, limit := len(e.removals.unconfirmedFiles), e.config.MaxDeletionCount
	if count > limit || count >= limit/majorityThresholdDivisor && 2*count > e.trees.Len() {
		return count
	}
	return 0
}

func (e *Engine) isRemovalHeld(node *tree.Node) bool {
	endTime := e.removals.startTimes[node].Add(e.config.RemovalDelay)
	switch isHeldBySibling, isSiblingStopped := e.config.Siblings.checkDeletion(e.config.Namespace, node); {
	case node.Local != nil:
	case e.countHeldDeletions() > 0, isSiblingStopped:
		return true
	case isHeldBySibling, e.config.RemovalDelay == 0 && e.hasChanges():
		endTime = e.config.Now().Add(holdPollInterval)
	}
	if !e.config.Now().Before(endTime) {
		return false
	}
	e.queue.holdEndTime = getEarlier(e.queue.holdEndTime, endTime)
	return true
}

// ConfirmDeletions lets the held deletions, and those caused by a mount change, proceed.
func (e *Engine) ConfirmDeletions() {
	e.local.isConfirmationPending, e.queue.hasProgress = true, true
	e.RequestScan(".", true)
}

// RestoreDeletions cancels all uncommitted local deletions, so the entries are downloaded again.
func (e *Engine) RestoreDeletions() { e.forgetLocalDeletions(listSortedNodes(e.removals.startTimes)) }
