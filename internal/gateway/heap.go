package gateway

import (
	"context"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

// Between collections the heap grows by minGCPercent or to minHeapGoal, whichever is more. The first
// bounds the memory per device, and the second the collection rate of a gateway with few devices.
const (
	minGCPercent = 30
	minHeapGoal  = 256 << 20
	// Marking every connection delays saves, and more so the busier the processors are.
	// So the headroom grows with the square of the save rate; see journal/peak-tuning.md.
	headroomPerSquaredRate = 80 // Bytes.
	maxBusyGCPercent       = 300
)

func computeGCPercent(liveBytes, savesPerSecond uint64) int {
	liveBytes = max(liveBytes, minHeapGoal/4)
	busyPercent := min(maxBusyGCPercent, 100*savesPerSecond*savesPerSecond*headroomPerSquaredRate/liveBytes)
	return max(minGCPercent, int(100*minHeapGoal/liveBytes)-100, int(busyPercent))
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
