package chain

import (
	"cmp"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/transport/latency"
)

const (
	// Bulk writes yield while an interactive write is in flight, and for yieldDuration after one has succeeded.
	yieldDuration = time.Second
	// targetLinkDelay is the queueing delay that bulk writes may then add to the gateway's link.
	targetLinkDelay = 15 * time.Millisecond
	// One window of tickets changes the limit by a share within these bounds.
	minWindowChange, maxWindowChange = -0.9, 1
	// minGroupBytes in flight is the guaranteed share of bulk writes.
	minGroupBytes = 128 << 10
)

// yieldWindow bounds the bulk bytes in flight, so that they fill the gateway's link but not its queue, in which
// interactive writes would wait. The mutex of a creditQueue guards it. See journal/narrow-links.md.
type yieldWindow struct {
	// limit is 0 while the link window alone applies.
	limit int64
	// baseRoundTrip is the shortest round trip since the limit last was at its minimum.
	baseRoundTrip time.Duration
}

func (w *yieldWindow) getLimit(linkWindow int64) int64 {
	return min(cmp.Or(w.limit, linkWindow), linkWindow)
}

// adjustLimit takes the round trip of a probe that preceded the blocks of sent. Over one window of tickets,
// the limit changes by the share of roundTrip by which the queueing delay misses targetLinkDelay.
func (w *yieldWindow) adjustLimit(sent *ticket, roundTrip time.Duration, linkWindow int64) {
	// If no bulk write was in flight at the minimum limit, a longer round trip has another cause.
	if w.baseRoundTrip == 0 || roundTrip < w.baseRoundTrip || w.limit == minGroupBytes && sent.windowBytes == sent.byteCount {
		w.baseRoundTrip = roundTrip
	}
	limit := w.getLimit(linkWindow)
	change := min(max(float64(w.baseRoundTrip+targetLinkDelay-roundTrip)/float64(max(roundTrip, 1)), minWindowChange), maxWindowChange)
	if change < 0 || 2*sent.windowBytes >= limit {
		limit += int64(change * float64(limit) * float64(sent.byteCount) / float64(sent.windowBytes))
	}
	if w.limit = max(limit, minGroupBytes); limit >= linkWindow {
		w.limit = 0
	}
}

func (c *Client) isYielding(traffic *lane) bool {
	if !traffic.isBulk() {
		return false
	}
	interactive := &c.smallWrites.credit
	interactive.mutex.Lock()
	defer interactive.mutex.Unlock()
	return interactive.usedWindow > 0 || time.Since(interactive.progressTime) < yieldDuration
}

// getGroupBytes returns the size of the groups of traffic. While it yields, maxParallelGroupCount of them fill its window.
func (c *Client) getGroupBytes(traffic *lane) int {
	if !c.isYielding(traffic) {
		return maxGroupBytes
	}
	queue := &traffic.credit
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return int(min(max(queue.yield.getLimit(queue.getLinkWindowLocked())/maxParallelGroupCount, minGroupBytes), maxGroupBytes))
}

// probeLink measures the queue that the first block of a bulk ticket will enter. Unlike the latency
// of the write, the probe's round trip includes neither the disks' queues nor the block's own transmission.
func (c *Client) probeLink(traffic *lane, admitted *ticket, first block.Hash) {
	queue := &traffic.credit
	if !c.isYielding(traffic) {
		queue.updateYieldWindow(func() { queue.yield.limit = 0 })
		return
	}
	list := c.getView().locateHolders(first)
	if quorum := list.selectWriteQuorum(queue.class, memberSet); quorum != 0 {
		latency.SendProbe(traffic.pool, list.appendChain(nil, quorum)[0].Address, func(roundTrip time.Duration, err error) {
			if err == nil {
				queue.updateYieldWindow(func() { queue.yield.adjustLimit(admitted, roundTrip, queue.getLinkWindowLocked()) })
			}
		})
	}
}

// updateYieldWindow calls update under the mutex, and then admits the waiters that fit.
func (q *creditQueue) updateYieldWindow(update func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	update()
	q.admitWaitersLocked(time.Now())
}
