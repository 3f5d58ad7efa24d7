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
	// A TLS handshake allocates about 60 KiB, so a gateway that accepts more than
	// stormConnectionsPerSecond uses stormGCPercent, and returns the memory afterwards.
	stormConnectionsPerSecond = 1000
	stormGCPercent            = 100
	heapSamplesPerSecond      = 4
)

func computeGCPercent(liveBytes, savesPerSecond uint64) int {
	liveBytes = max(liveBytes, minHeapGoal/4)
	busyPercent := min(maxBusyGCPercent, 100*savesPerSecond*savesPerSecond*headroomPerSquaredRate/liveBytes)
	return max(minGCPercent, int(100*minHeapGoal/liveBytes)-100, int(busyPercent))
}

// peakRate is the decaying maximum of a counter's increase in one second.
type peakRate struct {
	counts [heapSamplesPerSecond]uint64 // Oldest first.
	rate   uint64
}

func (r *peakRate) addSample(count uint64, decayFactor float64) uint64 {
	r.rate = max(count-r.counts[0], uint64(float64(r.rate)*decayFactor))
	r.counts[copy(r.counts[:], r.counts[1:])] = count
	return r.rate
}

// adjustGCPercent runs until ctx ends. The GOGC environment variable disables it.
func (g *Gateway) adjustGCPercent(ctx context.Context) error {
	liveHeap := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	var saves, connections peakRate
	for appliedPercent, wasStorm := 0, false; os.Getenv("GOGC") == "" && ctx.Err() == nil; {
		runtimemetrics.Read(liveHeap)
		// The save rate decays slowly, so that a stall does not trigger a collection.
		percent := computeGCPercent(liveHeap[0].Value.Uint64(), saves.addSample(g.saveCount.Load(), 0.985))
		isStorm := connections.addSample(g.listener.GetAcceptedCount(), 0.7) > stormConnectionsPerSecond
		if isStorm {
			percent = max(percent, stormGCPercent)
		}
		if percent != appliedPercent { // SetGCPercent stops the world.
			debug.SetGCPercent(percent)
		}
		if wasStorm && !isStorm {
			debug.FreeOSMemory()
		}
		appliedPercent, wasStorm = percent, isStorm
		select {
		case <-ctx.Done():
		case <-time.After(time.Second / heapSamplesPerSecond):
		}
	}
	return nil
}
