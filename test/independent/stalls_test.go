package independent

import (
	"context"
	"os"
	"path/filepath"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	stallProbeInterval = 20 * time.Millisecond
	// stallThreshold is above the latency of a wakeup and an fsync on an idle machine.
	stallThreshold = 30 * time.Millisecond
)

// startStallMonitor repeats a sleep and an fsync, and records each round that ends more than stallThreshold late.
// Nodes on this machine wait for the same CPUs and the same disk, while no injected fault delays the monitor.
func (w *workload) startStallMonitor(t *testing.T) (stop func()) {
	file, err := os.Create(filepath.Join(t.TempDir(), "stall-probe"))
	require.NoError(t, err)
	return startTasks(t, []func(context.Context){func(ctx context.Context) {
		defer file.Close()
		for end := w.getTime(); ctx.Err() == nil && *discountsStalls; {
			start := end + stallProbeInterval
			time.Sleep(stallProbeInterval)
			_, err := file.WriteAt([]byte{1}, 0)
			assert.NoError(t, err)
			assert.NoError(t, file.Sync())
			if end = w.getTime(); end-start > stallThreshold {
				w.updateRecord(func(r *record) { r.Stalls = append(r.Stalls, interval{start, end}) })
			}
		}
	}})
}

// sumStalls returns the part of span that is within r.Stalls.
func (r *record) sumStalls(span interval) (sum time.Duration) {
	for _, stall := range r.Stalls[sort.Search(len(r.Stalls), func(i int) bool { return r.Stalls[i].End > span.Start }):] {
		if stall.Start >= span.End {
			break
		}
		sum += min(stall.End, span.End) - max(stall.Start, span.Start)
	}
	return sum
}
