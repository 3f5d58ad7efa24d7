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
}

const (
	defaultGCPercent = 100
	minGCPercent     = 20
	// With gcPercentStep blocks the index is about as large as the rest of the heap.
	gcPercentStep = 500_000
)

// adjust leaves an explicit GOGC, and the default of a small node, alone.
func (h *heapTuner) adjust(blockCount int64) {
	percent := max(defaultGCPercent/int(1+blockCount/gcPercentStep), minGCPercent)
	if percent != cmp.Or(h.appliedPercent, defaultGCPercent) && os.Getenv("GOGC") == "" {
		h.appliedPercent = percent
		debug.SetGCPercent(percent)
	}
}
