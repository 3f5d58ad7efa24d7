package gc

import (
	"math"
	"sync"

	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// transferTracker records the epochs in which transfers between nodes ran. They treat garbage like any
// other block, so a cycle that overlaps one can leave garbage. Safety does not depend on this record.
type transferTracker struct {
	mu          sync.Mutex
	newestEpoch uint64
	states      map[placement.PartitionID]transferState
}

type transferState struct {
	runningCount int
	// newestEpoch is the newest epoch that was observed for this partition alone.
	newestEpoch uint64
	// epoch is the newest observed epoch when a transfer last began or ended.
	epoch uint64
}

func (t *transferTracker) observeEpoch(epoch uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.newestEpoch = max(t.newestEpoch, epoch)
}

func (t *transferTracker) observePartitionEpoch(partition placement.PartitionID, epoch uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	state := t.states[partition]
	state.newestEpoch = max(state.newestEpoch, epoch)
	t.states[partition] = state
}

func (t *transferTracker) addRunningCount(partition placement.PartitionID, delta int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	state := t.states[partition]
	state.runningCount, state.epoch = state.runningCount+delta, max(t.newestEpoch, state.newestEpoch)
	t.states[partition] = state
}

// startStampedTransfer is addRunningCount for a transfer that leaves no record if no observed epoch could condemn its blocks.
func (t *transferTracker) startStampedTransfer(partition placement.PartitionID) (finish func(lowestStamp uint64)) {
	addRunningCount := func(delta int, lowestStamp uint64) {
		t.mu.Lock()
		defer t.mu.Unlock()
		state := t.states[partition]
		if state.runningCount += delta; lowestStamp < max(t.newestEpoch, state.newestEpoch) {
			state.epoch = max(t.newestEpoch, state.newestEpoch)
		}
		t.states[partition] = state
	}
	addRunningCount(1, math.MaxUint64)
	return func(lowestStamp uint64) { addRunningCount(-1, lowestStamp) }
}

func (t *transferTracker) hasRunSince(partition placement.PartitionID, epoch uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	state := t.states[partition]
	return epoch > 0 && (state.runningCount > 0 || state.epoch >= epoch) // No stamp is below epoch 0.
}
