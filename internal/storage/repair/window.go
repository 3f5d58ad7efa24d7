package repair

import (
	"context"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/index"
	"github.com/tessera-drive/tessera/internal/storage/repair/repairpb"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
)

const (
	// defaultWindowLength blocks take about 10 MB while they are compared and copied.
	defaultWindowLength = 1 << 15
	maxWindowCount      = 1 << 16
	// listedBlockCost is what the disk scheduler is charged for reading, sorting and comparing one index entry.
	listedBlockCost = 32
)

// window is one of count equal hash ranges of a partition. A task lists one window at a time, so
// its memory does not depend on the size of the partition.
type window struct {
	partition     placement.PartitionID
	number, count int
}

// splitPartition returns windows of about Config.WindowLength blocks.
func (r *Replica) splitPartition(partition placement.PartitionID, blockCount uint64) []window {
	windows := make([]window, min(blockCount/uint64(r.config.WindowLength)+1, maxWindowCount))
	for number := range windows {
		windows[number] = window{partition, number, len(windows)}
	}
	return windows
}

// copyFilter selects whether a listing includes the unreadable copies.
type copyFilter bool

const (
	// readableCopies are those that this node need not replace.
	readableCopies copyFilter = false
	// heldCopies are those that it offers to other nodes. Each fetch of an unreadable one reads it again.
	heldCopies copyFilter = true
)

func (f copyFilter) includesCopy(stored segment.Info) bool {
	return f == heldCopies || !stored.IsUnreadable
}

// listWindow returns the blocks of a window in their order on disk, split by whether the last GC mark condemned them.
func (r *Replica) listWindow(ctx context.Context, listed window, filter copyFilter) (retained, condemned block.List, err error) {
	if blockCount := r.config.Store.Count(listed.partition) / listed.count; blockCount > 0 {
		if err := r.config.Throttle.Acquire(ctx, throttle.Repair, blockCount*listedBlockCost); err != nil {
			return nil, nil, err
		}
	}
	r.listMutex.Lock()
	defer r.listMutex.Unlock()
	isCondemned := r.config.GetCondemnation(listed.partition)
	blocks, err := r.config.Store.ListByLocation(r.config.Store.GetRange(listed.partition).Split(listed.number, listed.count))
	for _, stored := range blocks {
		if !filter.includesCopy(stored) {
			continue
		}
		if isCondemned != nil && isCondemned(stored) {
			condemned = append(condemned, stored.Ref())
		} else {
			retained = append(retained, stored.Ref())
		}
	}
	return retained, condemned, err
}

// summarizePartition describes the retained blocks. It scans only between a mark that condemned blocks and its sweep.
func (r *Replica) summarizePartition(partition placement.PartitionID, filter copyFilter) (_ *repairpb.Summary, err error) {
	var summary index.Summary
	switch isCondemned := r.config.GetCondemnation(partition); {
	case isCondemned == nil && filter == heldCopies:
		summary, err = r.config.Store.SummarizeHeld(partition)
	case isCondemned == nil:
		summary, err = r.config.Store.Summarize(partition)
	default:
		err = r.config.Store.Scan(r.config.Store.GetRange(partition), func(stored segment.Info) bool {
			if filter.includesCopy(stored) && !isCondemned(stored) {
				summary.Add(&stored.Hash, stored.Size, 1)
			}
			return true
		})
	}
	return &repairpb.Summary{BlockCount: uint64(summary.BlockCount), ByteCount: uint64(summary.ByteCount), Digest: summary.Digest}, err
}
