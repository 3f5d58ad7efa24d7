package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

// A timeout cannot tell a slow cache from a slow link of the office, and leaving a healthy cache multiplies that link's
// load. So when a read is late, the device requests the same blocks from a gateway too. It leaves the cache only if
// that one request delivers them before all of its reads together have received as many bytes from the cache.
const (
	initialHedgeDelay = time.Second
	hedgePollInterval = 20 * time.Millisecond
	// sharedHedgeDelay bounds the effect of api.HeaderCacheShared, because the cache is not trusted. It exceeds 4 MiB at 300 kbit/s.
	sharedHedgeDelay = 2 * time.Minute
)

var errCacheSlow = errors.New("a gateway delivers faster")

// cacheHedging allows a cacheSession one hedge at a time.
type cacheHedging struct {
	isRunning atomic.Bool
	// delay is the time.Duration after which a read is late: twice the age of the last one that beat its hedge, until one is prompt.
	delay atomic.Int64
}

// cacheHedge monitors one cacheRead.
type cacheHedge struct {
	read      *cacheRead
	refs      block.List
	startTime time.Time
	// isReceiving is set while the read waits for its caller instead of the cache.
	isReceiving atomic.Bool
	cancel      context.CancelFunc
	finished    chan struct{}
}

func (r *cacheRead) startHedge(ctx context.Context) *cacheHedge {
	hedge := &cacheHedge{read: r, refs: r.refs, startTime: time.Now(), finished: make(chan struct{})}
	ctx, hedge.cancel = context.WithCancel(ctx)
	go func() {
		defer close(hedge.finished)
		hedge.monitorRead(ctx)
	}()
	return hedge
}

func (h *cacheHedge) stop() {
	h.cancel()
	<-h.finished
	if time.Since(h.startTime) < initialHedgeDelay {
		h.read.session.hedging.delay.Store(0)
	}
}

// monitorRead hedges whenever the read is late. While the cache sends bytes, a read that shares a fetch
// leaves the hedge to the device that the cache has selected. Otherwise every device of the office would hedge the same block.
func (h *cacheHedge) monitorRead(ctx context.Context) {
	session := h.read.session
	previousBytes, previousTime := session.receivedBytes.Load(), h.startTime
	for wait.Sleep(ctx, hedgePollInterval) == nil {
		hedgeDelay := max(initialHedgeDelay, time.Duration(session.hedging.delay.Load()))
		if h.read.isShared.Load() {
			hedgeDelay = max(hedgeDelay, sharedHedgeDelay)
		}
		if receivedBytes := session.receivedBytes.Load(); receivedBytes != previousBytes {
			previousBytes, previousTime = receivedBytes, time.Now()
		}
		isStalled := time.Since(previousTime) >= initialHedgeDelay
		isLate := time.Since(h.startTime) >= hedgeDelay
		if (isStalled || isLate) && !h.isReceiving.Load() && session.hedging.isRunning.CompareAndSwap(false, true) {
			if h.raceGateway(ctx) {
				h.read.client.suspendCache(session, errCacheSlow, time.Since(h.startTime))
			}
			session.hedging.delay.Store(int64(2 * time.Since(h.startTime)))
			session.hedging.isRunning.Store(false)
			previousTime = time.Now()
		}
	}
}

// raceGateway reports whether a gateway delivered the blocks before the cache sent as many bytes.
func (h *cacheHedge) raceGateway(ctx context.Context) (hasWon bool) {
	session := h.read.session
	targetBytes := session.receivedBytes.Load() + h.refs.Size()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		result <- h.read.client.requestBlocks(ctx, h.read.namespace, h.refs, func([]byte) error { return nil })
	}()
	ticker := time.NewTicker(hedgePollInterval)
	defer ticker.Stop()
	for {
		select {
		case err := <-result:
			return err == nil && session.receivedBytes.Load() < targetBytes && !h.isReceiving.Load()
		case <-ticker.C:
			if session.receivedBytes.Load() >= targetBytes {
				cancel()
			}
		}
	}
}
