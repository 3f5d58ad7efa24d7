package heaptuning

import "runtime/debug"

// StorageTuner keeps a node under 100 bytes per block, and an idle node under 40 MiB. By default the
// Go heap grows to twice its live size between collections, although the index is long-lived and
// has no pointers to scan.
type StorageTuner struct {
	setter             gcPercentSetter
	lastBlockCount     int64
	lastAllocatedBytes uint64
	// inactiveCount is the number of consecutive calls that observed no activity.
	inactiveCount int
	wasEverActive bool
}

const (
	defaultGCPercent    = 100
	minStorageGCPercent = 20
	// With gcPercentStep blocks the index is about as large as the rest of the heap.
	gcPercentStep = 500_000
	// After idleCallCount calls without activity, a node is idle and returns its free heap to the system.
	idleCallCount = 8
	// Allocating activeAllocationBytes between two calls counts as activity, which covers read-only load.
	activeAllocationBytes = 32 << 20
)

// AdjustHeap is called about once a second. It does not override an explicit GOGC.
func (h *StorageTuner) AdjustHeap(blockCount int64) {
	percent := h.computePercent(blockCount, readRuntimeMetric("/gc/heap/allocs:bytes"))
	if h.inactiveCount == idleCallCount {
		go debug.FreeOSMemory() // The caller sends heartbeats and must not wait for a collection.
	}
	h.setter.setPercent(percent)
}

// computePercent records one observation and returns the GOGC value for it. allocatedBytes is cumulative.
func (h *StorageTuner) computePercent(blockCount int64, allocatedBytes uint64) int {
	h.inactiveCount++
	if blockCount != h.lastBlockCount || allocatedBytes-h.lastAllocatedBytes >= activeAllocationBytes {
		h.inactiveCount, h.wasEverActive = 0, true
	}
	h.lastBlockCount, h.lastAllocatedBytes = blockCount, allocatedBytes
	if !h.wasEverActive || h.inactiveCount >= idleCallCount {
		return minStorageGCPercent
	}
	return max(defaultGCPercent/int(1+blockCount/gcPercentStep), minStorageGCPercent)
}
