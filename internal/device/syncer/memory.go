package syncer

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	minMemoryLimit = 384 << 20
	// minHeadroomPercent of the live heap is always allowed for garbage.
	minHeadroomPercent = 30
)

// LimitMemory keeps the Go runtime's soft memory limit just above the live heap until ctx ends.
// The trees are long-lived, and by default the process would grow to twice their size. GOMEMLIMIT overrides it.
func LimitMemory(ctx context.Context) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for os.Getenv("GOMEMLIMIT") == "" {
		metrics.Read(sample)
		debug.SetMemoryLimit(max(minMemoryLimit, int64(sample[0].Value.Uint64())/100*(100+minHeadroomPercent)))
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
	}
}
