package chain

import (
	"context"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
)

const fencePollInterval = 5 * time.Millisecond

// EpochFence keeps a write or pin that was sent before a GC cycle from taking effect after the
// cycle has listed the node's blocks, where it would preserve garbage unreported. The shards
// refuse such pins anyway. The fence need not survive a restart, which changes the partition versions.
type EpochFence struct {
	mutex    sync.Mutex
	minEpoch uint64
	// runningCounts holds the number of admitted requests by their senders' epochs.
	runningCounts map[uint64]int
}

// tryAdmit reports whether a request of epoch may run. If so, the caller calls release afterwards.
func (f *EpochFence) tryAdmit(epoch uint64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if epoch < f.minEpoch {
		return false
	}
	if f.runningCounts == nil {
		f.runningCounts = map[uint64]int{}
	}
	f.runningCounts[epoch]++
	return true
}

func (f *EpochFence) release(epoch uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.runningCounts[epoch]--; f.runningCounts[epoch] == 0 {
		delete(f.runningCounts, epoch)
	}
}

// Raise refuses the requests below epoch, and waits for those that are running.
func (f *EpochFence) Raise(ctx context.Context, epoch uint64) error {
	for f.raiseAndFindOlder(epoch) {
		if err := wait.Sleep(ctx, fencePollInterval); err != nil {
			return err
		}
	}
	return nil
}

func (f *EpochFence) raiseAndFindOlder(epoch uint64) (isOlderRunning bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.minEpoch = max(f.minEpoch, epoch)
	for running := range f.runningCounts {
		if running < epoch {
			return true
		}
	}
	return false
}
