package gc

import (
	"sync"

	"github.com/tessera-drive/tessera/internal/placement"
)

// handOffTracker records the epochs in which handoffs ran. A handoff pins garbage like any other
// block, so a cycle that overlaps one can leave garbage. Safety does not depend on this record.
type handOffTracker struct {
	mu          sync.Mutex
	newestEpoch uint64
	states      map[placement.PartitionID]handOffState
}

type handOffState struct {
	runningCount int
	// epoch is the value of newestEpoch when a handoff last began or ended.
	epoch uint64
}

func (t *handOffTracker) observeEpoch(epoch uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.newestEpoch = max(t.newestEpoch, epoch)
}

func (t *handOffTracker) addRunningCount(partition placement.PartitionID, delta int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.states[partition] = handOffState{runningCount: t.states[partition].runningCount + delta, epoch: t.newestEpoch}
}

func (t *handOffTracker) hasRunSince(partition placement.PartitionID, epoch uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	state := t.states[partition]
	return state.runningCount > 0 || state.epoch >= epoch
}
