package gateway

import "time"

const (
	maxYieldTime      = 2 * time.Second
	yieldPollInterval = 50 * time.Millisecond
)

// yieldToDelivery blocks for up to maxYieldTime while watch streams lack CPU time. Entries have a deadline
// and requests do not, but the Go scheduler has no priorities. See journal/load-shedding.md.
func (g *Gateway) yieldToDelivery() {
	for range maxYieldTime / yieldPollInterval {
		if !g.hub.IsLate() && !g.listener.HasUrgentWatchHandshake() {
			return
		}
		time.Sleep(yieldPollInterval)
	}
}
