package heaptuning

import (
	"context"
	"runtime/debug"
	"time"
)

// Between collections the heap grows by minGatewayGCPercent or to minHeapGoal, whichever is more. The first
// bounds the memory per device, and the second the collection rate of a gateway with few devices.
const (
	minGatewayGCPercent = 30
	minHeapGoal         = 256 << 20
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

func computeGatewayGCPercent(liveBytes, savesPerSecond uint64) int {
	liveBytes = max(liveBytes, minHeapGoal/4)
	busyPercent := min(maxBusyGCPercent, 100*savesPerSecond*savesPerSecond*headroomPerSquaredRate/liveBytes)
	return max(minGatewayGCPercent, int(100*minHeapGoal/liveBytes)-100, int(busyPercent))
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

// RunGatewayTuner adjusts GOGC until ctx ends, and returns nil. Both counts are cumulative.
// The GOGC environment variable disables it.
func RunGatewayTuner(ctx context.Context, getSaveCount, getConnectionCount func() uint64) error {
	var setter gcPercentSetter
	var saves, connections peakRate
	for wasStorm := false; !hasExplicitGOGC() && ctx.Err() == nil; {
		// The save rate decays slowly, so that a stall does not trigger a collection.
		percent := computeGatewayGCPercent(readRuntimeMetric("/gc/heap/live:bytes"), saves.addSample(getSaveCount(), 0.985))
		isStorm := connections.addSample(getConnectionCount(), 0.7) > stormConnectionsPerSecond
		if isStorm {
			percent = max(percent, stormGCPercent)
		}
		setter.setPercent(percent)
		if wasStorm && !isStorm {
			debug.FreeOSMemory()
		}
		wasStorm = isStorm
		select {
		case <-ctx.Done():
		case <-time.After(time.Second / heapSamplesPerSecond):
		}
	}
	return nil
}
