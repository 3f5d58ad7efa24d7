package files

import (
	"sync/atomic"
	"time"
)

const (
	initialWindowBytes = 8 << 20
	// targetBlockLatency is far below chain.RequestTimeout, because hedges multiply the bytes on a slow link.
	targetBlockLatency = time.Second
)

// transferWindow limits the bytes that one transfer has in flight to storage nodes. The timeout of a
// block includes its wait behind the others, so the limit follows their latency. The zero value is ready for use.
type transferWindow struct{ addedBytes atomic.Int64 }

// getLimit returns a positive number, so that one block always fits.
func (w *transferWindow) getLimit() int64 { return initialWindowBytes + w.addedBytes.Load() }

// recordCompletion doubles the limit in each round trip up to maxBytes, or lowers it if latency exceeds the target.
func (w *transferWindow) recordCompletion(byteCount int64, latency time.Duration, maxBytes int64) {
	if latency > targetBlockLatency {
		byteCount = -byteCount
	}
	for {
		added := w.addedBytes.Load()
		if w.addedBytes.CompareAndSwap(added, min(max(added+byteCount, 1-initialWindowBytes), maxBytes-initialWindowBytes)) {
			return
		}
	}
}
