package storage

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
)

// heapTuner keeps a node under 100 bytes per block, and an idle node under 40 MiB. By default the
// Go heap grows to twice its live size between collections, although the index is long-lived and
// has no pointers to scan.
type heapTuner struct {
	appliedPercent     int
	lastBlockCount     int64
	lastAllocatedBytes uint64
	// inactiveCount is the number of consecutive calls that observed no activity.
	inactiveCount int
	wasEverActive bool
}

const (
	defaultGCPercent = 100
	minGCPercent     = 20
	// With gcPercentStep blocks the index is about as large as the rest of the heap.
	gcPercentStep = 500_000
	// After idleCallCount calls without activity, a node is idle and returns its free heap to the system.
	idleCallCount = 8
	// Allocating activeAllocationBytes between two calls counts as activity, which covers read-only load.
	activeAllocationBytes = 32 << 20
)

// adjust is called about once a second. It does not override an explicit GOGC.
func (h *heapTuner) adjust(blockCount int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	percent := h.computePercent(blockCount, samples[0].Value.Uint64())
	if h.inactiveCount == idleCallCount {
		go debug.FreeOSMemory() // The caller sends heartbeats and must not wait for a collection.
	}
	if percent != h.appliedPercent && os.Getenv("GOGC") == "" {
		h.appliedPercent = percent
		debug.SetGCPercent(percent)
	}
}

// computePercent records one observation and returns the GOGC value for it. allocatedBytes is cumulative.
func (h *heapTuner) computePercent(blockCount int64, allocatedBytes uint64) int {
	h.inactiveCount++
	if blockCount != h.lastBlockCount || allocatedBytes-h.lastAllocatedBytes >= activeAllocationBytes {
		h.inactiveCount, h.wasEverActive = 0, true
	}
	h.lastBlockCount, h.lastAllocatedBytes = blockCount, allocatedBytes
	if !h.wasEverActive || h.inactiveCount >= idleCallCount {
		return minGCPercent
	}
	return max(defaultGCPercent/int(1+blockCount/gcPercentStep), minGCPercent)
}
