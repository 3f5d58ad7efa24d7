package storage

import (
	"cmp"
	"os"
	"runtime/debug"
)

// heapTuner keeps a node under 100 bytes per block. By default the Go heap grows to twice its live
// size between collections, although the index is long-lived and has no pointers to scan.
type heapTuner struct {
	appliedPercent int
	// unchangedCount is the number of consecutive calls that saw lastBlockCount.
	lastBlockCount, unchangedCount int64
}

const (
	defaultGCPercent = 100
	minGCPercent     = 20
	// With gcPercentStep blocks the index is about as large as the rest of the heap.
	gcPercentStep = 500_000
	// After idleCallCount calls without a new block, a node returns its free heap to the system.
	idleCallCount = 8
)

// adjust is called about once a second. It leaves an explicit GOGC, and the default of a small node, alone.
func (h *heapTuner) adjust(blockCount int64) {
	if blockCount != h.lastBlockCount {
		h.lastBlockCount, h.unchangedCount = blockCount, 0
	} else if h.unchangedCount++; h.unchangedCount == idleCallCount {
		go debug.FreeOSMemory() // The caller sends heartbeats and must not wait for a collection.
	}
	percent := max(defaultGCPercent/int(1+blockCount/gcPercentStep), minGCPercent)
	if percent != cmp.Or(h.appliedPercent, defaultGCPercent) && os.Getenv("GOGC") == "" {
		h.appliedPercent = percent
		debug.SetGCPercent(percent)
	}
}
