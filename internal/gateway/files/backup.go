package files

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

// maxParallelBackupReads bounds the calls to storage nodes, and to shards, of one request.
const maxParallelBackupReads = 32

// ReadBlocksForBackup returns the bytes of each of refs, which it reads as background traffic.
// An element is nil only if no shard references that block. The caller has reserved the memory.
func (s *Service) ReadBlocksForBackup(ctx context.Context, refs block.List) ([][]byte, error) {
	blocks, readErrors := make([][]byte, len(refs)), make([]error, len(refs))
	readBlocks := func(shouldAskDownNodes bool, isSelected func(block.Ref) bool) (failed block.List) {
		var reads errgroup.Group
		reads.SetLimit(maxParallelBackupReads)
		for index, ref := range refs {
			if readErrors[index] = nil; isSelected(ref) {
				reads.Go(func() error {
					blocks[index], readErrors[index] = s.blocks.ReadInBackground(ctx, ref, shouldAskDownNodes)
					return nil
				})
			}
		}
		_ = reads.Wait() // The errors are in readErrors.
		for index, err := range readErrors {
			if err != nil {
				failed = append(failed, refs[index])
			}
		}
		return failed
	}
	failed := readBlocks(false, func(block.Ref) bool { return true })
	if len(failed) == 0 {
		return blocks, nil
	}
	isReferenced, err := s.findReferencedBlocks(ctx, failed)
	if err == nil {
		_, err = s.control.Refresh(ctx)
	}
	if err != nil {
		return nil, err
	}
	// A rebalance may have moved a block during the first read, or a device may have uploaded it again since.
	if failed = readBlocks(true, func(ref block.Ref) bool { return isReferenced[ref] }); len(failed) == 0 {
		return blocks, nil
	}
	readError := readErrors[slices.Index(refs, failed[0])]
	if !errors.Is(readError, chain.ErrNotFound) {
		return nil, readError
	}
	return nil, s.explainReadError(ctx, failed[0], readError, func(ctx context.Context) error {
		isReferenced, err := s.findReferencedBlocks(ctx, failed[:1])
		if err == nil && !isReferenced[failed[0]] {
			return api.NewProblem(api.CodeUnavailable, "block %s was collected during the request; repeat it", failed[0].Hash)
		}
		return err
	})
}

// findReferencedBlocks returns the set of those of refs that any shard references.
func (s *Service) findReferencedBlocks(ctx context.Context, refs block.List) (map[block.Ref]bool, error) {
	var mutex sync.Mutex
	isReferenced := map[block.Ref]bool{}
	return isReferenced, s.shards.CoverShards(ctx, func(ctx context.Context, routes routing.Table) error {
		queries, ctx := errgroup.WithContext(ctx)
		queries.SetLimit(maxParallelBackupReads)
		for _, shardIndex := range routes.ListShards() {
			queries.Go(func() error {
				referenced, err := s.shards.FilterReferencedBlocks(ctx, shardIndex, refs)
				mutex.Lock()
				defer mutex.Unlock()
				for _, ref := range referenced {
					isReferenced[ref] = true
				}
				return err
			})
		}
		return queries.Wait()
	})
}
