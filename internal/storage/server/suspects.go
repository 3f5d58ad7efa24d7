package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

const (
	// repairGracePeriod lets repair replace a quarantined copy before its partition counts as suspect.
	repairGracePeriod = 3 * time.Second
	// A partition with more quarantined copies in one period is suspect whatever repair does.
	maxTrackedHashes = 16
)

// suspectReporter asks for a check of the partitions in which this node may have lost the last copy of a block.
type suspectReporter struct {
	control *control.Client

	mutex       sync.Mutex
	quarantined map[placement.PartitionID][]block.Hash
}

func (r *suspectReporter) addDamage(hash block.Hash) {
	partition := r.control.Map().Table.Locate(hash).ID
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.quarantined == nil {
		r.quarantined = map[placement.PartitionID][]block.Hash{}
	}
	if len(r.quarantined[partition]) < maxTrackedHashes {
		r.quarantined[partition] = append(r.quarantined[partition], hash)
	}
}

// run reports until ctx ends. It begins with initial.
func (r *suspectReporter) run(ctx context.Context, store *segment.Store, initial []placement.PartitionID) {
	isAbsent := func(hash block.Hash) bool {
		_, isFound := store.Lookup(hash)
		return !isFound
	}
	suspects := map[placement.PartitionID]bool{}
	for _, partition := range initial {
		suspects[partition] = true
	}
	for {
		if len(suspects) > 0 && r.control.ReportSuspects(ctx, slices.Collect(maps.Keys(suspects))) == nil {
			clear(suspects)
		}
		r.mutex.Lock()
		quarantined := r.quarantined
		r.quarantined = nil
		r.mutex.Unlock()
		if wait.Sleep(ctx, repairGracePeriod) != nil {
			return
		}
		for partition, hashes := range quarantined {
			if len(hashes) == maxTrackedHashes || slices.ContainsFunc(hashes, isAbsent) {
				suspects[partition] = true
			}
		}
	}
}

// listInitialSuspects returns this node's partitions if a used disk seems to have lost segments while the node was stopped.
func (m *maintenance) listInitialSuspects(store *segment.Store) (suspects []placement.PartitionID) {
	if m.runtime.Disk.GetState().OpenedGeneration == 0 || !store.MayLackSegments() {
		return nil
	}
	for _, partition := range m.control.Map().Table {
		if slices.Contains(partition.Holders(), m.runtime.NodeID) {
			suspects = append(suspects, partition.ID)
		}
	}
	return suspects
}
