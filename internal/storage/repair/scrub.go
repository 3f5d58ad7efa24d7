package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
)

// Scrub verifies every block from start, in the order on disk. It calls pace before each read.
func (r *Replica) Scrub(ctx context.Context, start segment.ScrubPosition, pace func(position segment.ScrubPosition, byteCount int) error) error {
	return r.config.Store.Scrub(start, func(position segment.ScrubPosition, byteCount int) error {
		if err := pace(position, byteCount); err != nil {
			return err
		}
		return r.config.Throttle.Acquire(ctx, throttle.Scrub, byteCount)
	}, func(byteCount, damagedCount int) {
		r.scrubbedBytes.Add(uint64(byteCount))
		r.damagedBlocks.Add(uint64(damagedCount))
	})
}

// VerifyBlocks reads a batch from the device and checks its hashes. Each result is nil for a valid copy,
// segment.ErrNotFound for an absent one, or another error for a corrupt or unreadable one.
func (r *Replica) VerifyBlocks(ctx context.Context, batch block.List, class throttle.Class) (results []error, err error) {
	if err := r.config.Throttle.Acquire(ctx, class, computeCost(batch)); err != nil {
		return nil, err
	}
	results = make([]error, len(batch))
	for index, ref := range batch {
		_, results[index] = r.readVerified(ref.Hash, r.config.Store.ReadUncached)
	}
	return results, r.config.Store.GetIndexError()
}

// readVerified returns a block's bytes. A corrupt copy is quarantined, and the store reports it.
func (r *Replica) readVerified(hash block.Hash, readBlock func(block.Hash) ([]byte, error)) ([]byte, error) {
	data, err := readBlock(hash)
	if err == nil && block.Sum(data) != hash {
		r.config.Store.Quarantine(hash)
		data, err = nil, fmt.Errorf("SHA-256 mismatch in block %s: %w", hash, segment.ErrCorrupt)
	}
	if errors.Is(err, segment.ErrCorrupt) && !errors.Is(err, segment.ErrUnreadable) {
		r.damagedBlocks.Add(1)
	}
	return data, err
}

// ReportDamage records that the local copy of hash was quarantined.
func (r *Replica) ReportDamage(hash block.Hash) {
	partition := placement.FindPartition(hash, len(r.config.Cluster.Map().Table))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.damaged[partition] = struct{}{}
}

// takeDamagedPartitions returns the partitions that lost a copy since the previous call.
func (r *Replica) takeDamagedPartitions() []placement.PartitionID {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer clear(r.damaged)
	return slices.Sorted(maps.Keys(r.damaged))
}
