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
	// Marking every connection delays saves, so a busy gateway trades memory
	// for fewer collections; see journal/peak-tuning.md.
	headroomPerSaveRate = 1 << 20 // Bytes for each save per second.
	maxBusyGCPercent    = 300
)

func computeGCPercent(liveBytes, savesPerSecond uint64) int {
	liveBytes = max(liveBytes, minHeapHeadroom/4)
	busyPercent := min(maxBusyGCPercent, 100*savesPerSecond*headroomPerSaveRate/liveBytes)
	return int(max(minGCPercent, 100*minHeapHeadroom/liveBytes, busyPercent))
}

// adjustGCPercent runs until ctx ends. The GOGC environment variable disables it.
func (g *Gateway) adjustGCPercent(ctx context.Context) error {
	liveHeap := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	var savesPerSecond uint64
	for appliedPercent := 0; os.Getenv("GOGC") == "" && ctx.Err() == nil; {
		// The rate decays slowly, so that a stall does not trigger a collection.
		savesPerSecond = max(g.recentSaveCount.Swap(0), savesPerSecond*15/16)
		runtimemetrics.Read(liveHeap)
		percent := computeGCPercent(liveHeap[0].Value.Uint64(), savesPerSecond)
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
