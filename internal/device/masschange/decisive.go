package masschange

import "time"

// GetDecisiveTotals returns the totals from which more files cannot change the result of CountHeld,
// so that a caller without a whole tree can stop counting. They are zero if CountHeld needs no totals.
func (g *Guard[Key]) GetDecisiveTotals(now time.Time) (totals Totals) {
	g.expireWindow(now)
	pendingCount := g.CountPending()
	count, bytes := pendingCount+len(g.committed.sizes), g.pending.bytes+g.committed.bytes
	if pendingCount == 0 || count > g.maxCount || *g.heldCount > 0 && 2*pendingCount > *g.heldCount {
		return totals
	}
	if count >= g.maxCount/majorityDivisor {
		totals.FileCount = 2 * count
	}
	if bytes >= MinHeldBytes {
		totals.Bytes = 2 * bytes
	}
	return totals
}
