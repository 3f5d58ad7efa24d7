package gateway

import (
	"context"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

// The heap grows by minGCPercent or minHeapHeadroom between collections, whichever
// is more. The first bounds the memory per device, and the second the collection
// rate of a gateway with few devices; see journal/gateway-connections.md.
const (
	minGCPercent    = 50
	minHeapHeadroom = 160 << 20
)

// adjustGCPercent runs until ctx ends. The GOGC environment variable disables it.
func adjustGCPercent(ctx context.Context) error {
	liveHeap := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for appliedPercent := 0; os.Getenv("GOGC") == "" && ctx.Err() == nil; {
		runtimemetrics.Read(liveHeap)
		percent := max(minGCPercent, int(100*minHeapHeadroom/max(liveHeap[0].Value.Uint64(), minHeapHeadroom/4)))
		if percent != appliedPercent { // SetGCPercent stops the world.
			debug.SetGCPercent(percent)
			appliedPercent = percent
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
	return nil
}
