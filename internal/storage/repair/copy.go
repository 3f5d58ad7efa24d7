package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/repair/repairpb"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
)

// errUnreadableSource means that every block was copied except those that a source holds and cannot read now.
var errUnreadableSource = errors.New("a source cannot read its copy of a missing block")

// copyGroup copies the blocks of group, rotating batches over its sources. A batch runs on a copy
// worker if one is free, and otherwise on the calling goroutine.
func (r *Replica) copyGroup(ctx context.Context, partition placement.PartitionID, group copyGroup) (err error) {
	workers, ctx := errgroup.WithContext(ctx)
	var hasUnreadableBlocks atomic.Bool
	copyBatch := func(batch copyGroup, rotation int) error {
		err := r.copyBatch(ctx, partition, batch, rotation)
		if errors.Is(err, errUnreadableSource) {
			hasUnreadableBlocks.Store(true)
			return nil
		}
		return err
	}
	for rotation := int(partition); len(group.refs) > 0 && err == nil; rotation++ {
		batch := group
		batch.refs, group.refs = r.CutBatch(group.refs)
		if !r.copyWorkers.TryAcquire(1) {
			err = copyBatch(batch, rotation)
			continue
		}
		workers.Go(func() error {
			defer r.copyWorkers.Release(1)
			return copyBatch(batch, rotation)
		})
		err = ctx.Err()
	}
	if err = errors.Join(workers.Wait(), err); err == nil && hasUnreadableBlocks.Load() {
		return errUnreadableSource
	}
	return err
}

// copyBatch asks each source in turn for the blocks that are still missing. It fails only if a
// source that may hold one of them failed. A block that no source returns was swept or is damaged
// everywhere; fsck reports the latter.
func (r *Replica) copyBatch(ctx context.Context, partition placement.PartitionID, batch copyGroup, rotation int) error {
	class := throttle.Repair
	if batch.isRebalancing {
		class = throttle.Maintenance
	} else if len(batch.sources) == 1 {
		class = throttle.LastCopy
	}
	if class != throttle.LastCopy && r.config.AdmitBlocks != nil {
		if err := r.config.AdmitBlocks(ctx, len(batch.refs)); err != nil {
			return err
		}
	}
	var failures, unreadableError error
	missing := batch.refs
	for attempt := 0; attempt < len(batch.sources) && len(missing) > 0; attempt++ {
		source := batch.sources[(rotation+attempt)%len(batch.sources)]
		if remainder, err := r.copyBlocks(ctx, source, missing, class); errors.Is(err, errUnreadableSource) {
			missing, unreadableError = remainder, err
		} else if err != nil {
			failures = errors.Join(failures, err)
		} else {
			missing = remainder
		}
	}
	if err := cmp.Or(failures, unreadableError); len(missing) > 0 && err != nil {
		return err
	}
	r.reduceBacklog(partition, batch.refs)
	return nil
}

// copyBlocks durably stores the blocks of refs that source returns intact, and returns the rest, also with errUnreadableSource.
func (r *Replica) copyBlocks(ctx context.Context, source string, refs block.List, class throttle.Class) (missing block.List, err error) {
	// Admission precedes the request, so that the rate also limits the network.
	if err := r.config.Throttle.Acquire(ctx, class, computeCost(refs)); err != nil {
		return nil, err
	}
	response, err := r.config.GetPeer(source).Fetch(ctx, &repairpb.FetchRequest{Refs: refs.Pack(), Class: uint32(class)})
	if err != nil {
		return nil, fmt.Errorf("fetch from %s: %w", source, err)
	}
	if len(response.Blocks) != len(refs) {
		return nil, fmt.Errorf("%s returned %d blocks, expected %d", source, len(response.Blocks), len(refs))
	}
	verified := make([]segment.Block, 0, len(refs))
	for index, ref := range refs {
		if fetched := segment.NewBlock(response.Blocks[index]); fetched.Hash == ref.Hash {
			verified = append(verified, fetched)
		} else {
			missing = append(missing, ref)
		}
	}
	// A copy is not a pin: the minimum stamp of the partition protects it. With fresh stamps, the
	// members would sweep a garbage block in different cycles and keep restoring it to each other.
	if err := r.config.Store.Put(verified, 0); err != nil {
		return nil, fmt.Errorf("store %d repaired blocks: %w", len(verified), err)
	}
	r.copiedBlocks.Add(uint64(len(verified)))
	r.copiedBytes.Add(uint64(refs.Size() - missing.Size()))
	if response.HasUnreadableBlocks {
		return missing, errUnreadableSource
	}
	return missing, nil
}
