package repair

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
)

// A write-back is the handoff of an intake node. It runs continuously under load, so it differs in two ways. It is
// deferred foreground work, which the disk scheduler does not limit. And the members pin each block at its stamp
// on the intake node, not at the current epoch, which would preserve garbage through every GC cycle.

// GetWriteBackHorizon returns the age at which the blocks that nodeID takes as an intake node are dropped. An earlier
// compaction would copy them. It is 0 for any other node. A full node is no intake node.
func GetWriteBackHorizon(clusterMap *clustermap.Map, nodeID string, store *settings.Store) time.Duration {
	if !slices.ContainsFunc(clusterMap.Table, func(entry *placement.Partition) bool { return entry.IsIntake(nodeID) }) {
		return 0
	}
	return writeBackInterval.Get(store) * 4 / 3
}

// writeBackWindow writes back the blocks of listed that their own stamps protect, and hands off the others.
func (r *Replica) writeBackWindow(ctx context.Context, entry *placement.Partition, listed window) error {
	lowestStamp, finish := uint64(math.MaxUint64), r.config.TrackWriteBack(entry.ID)
	defer func() { finish(lowestStamp) }()
	isCondemned, minimumStamp := r.config.GetCondemnation(entry.ID), r.config.GetMinimumStamp(entry.ID)
	blocks, err := r.config.Store.ListByLocation(r.config.Store.GetRange(entry.ID).Split(listed.number, listed.count))
	if err != nil {
		return err
	}
	var others block.List
	refsByStamp := map[uint64]block.List{}
	for _, stored := range blocks {
		if stored.Stamp < minimumStamp || stored.IsUnreadable || isCondemned != nil && isCondemned(stored) {
			others = append(others, stored.Ref())
		} else {
			refsByStamp[stored.Stamp], lowestStamp = append(refsByStamp[stored.Stamp], stored.Ref()), min(lowestStamp, stored.Stamp)
		}
	}
	for _, stamp := range slices.Sorted(maps.Keys(refsByStamp)) {
		if err := r.handOffRefs(ctx, entry, refsByStamp[stamp], throttle.WriteBack); err != nil {
			return err
		}
	}
	if len(others) == 0 {
		return nil
	}
	defer r.config.TrackHandOff(entry.ID)()
	return r.handOffRefs(ctx, entry, others, throttle.Maintenance)
}

// findUnpinned pins the blocks of a write-back whose copies on the device pass their checksums, as a write of a
// stored block does, and returns the others. One write-back has stored many of them, so that they share a read.
func findUnpinned(store *segment.Store, refs block.List, epoch uint64) block.List {
	pinVerified := store.PrepareVerifiedPins(refs)
	return slices.DeleteFunc(slices.Clone(refs), func(ref block.Ref) bool { return pinVerified(ref, epoch) })
}
