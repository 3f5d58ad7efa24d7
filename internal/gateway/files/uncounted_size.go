package files

import (
	"context"
	"hash/maphash"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// A shard does not read every block of a large commit, and charges a block once for each page that has it. If the quota
// refuses that estimate, the gateway measures the distinct blocks, and proposes the commit again with their size.

const (
	// uncountedSizeClusterVersion is the first cluster version with shard.Pins.UncountedSize.
	uncountedSizeClusterVersion = 5
	// maxRememberedBlocks bounds the memory of one measurement. A later block is counted in each page that has it.
	maxRememberedBlocks = 1 << 20
)

// mayOverestimateUsage reports whether the commit has several pages, and is not measured yet.
func (s *save) mayOverestimateUsage() bool {
	pageCount := 0
	for index := range s.commit.Operations {
		pageCount += len(s.commit.Operations[index].Pages)
	}
	return pageCount > 1 && s.commit.Pins.UncountedSize == nil && s.service.shards.GetClusterVersion() >= uncountedSizeClusterVersion
}

// measureUncountedSize returns the size of the distinct blocks of the commit that the quota does not count yet.
func (s *save) measureUncountedSize(ctx context.Context) (size *int64, err error) {
	size = new(int64)
	seed, isVisited := maphash.MakeSeed(), map[uint64]struct{}{}
	addBlocks := func(refs block.List) error {
		var unvisited block.List
		sizeByHash := map[block.Hash]uint32{}
		for _, ref := range refs {
			key := maphash.Comparable(seed, ref)
			if _, isRepeated := isVisited[key]; isRepeated {
				continue
			}
			if len(isVisited) < maxRememberedBlocks {
				isVisited[key] = struct{}{}
			}
			unvisited, sizeByHash[ref.Hash] = append(unvisited, ref), max(sizeByHash[ref.Hash], ref.Size)
		}
		if s.request.Monitor.RecordProgress(); len(unvisited) == 0 {
			return nil
		}
		uncounted, err := s.service.shards.FindUncommittedBlocks(ctx, s.request.Scope, unvisited)
		for _, hash := range uncounted {
			*size += int64(sizeByHash[hash])
		}
		return err
	}
	for index := range s.commit.Operations {
		if err := s.visitBlocks(ctx, &s.commit.Operations[index], addBlocks); err != nil {
			return nil, err
		}
	}
	return size, nil
}

// visitBlocks passes the blocks that operation names to visit, at most a page at a time.
func (s *save) visitBlocks(ctx context.Context, operation *api.Operation, visit func(block.List) error) error {
	claimed := make(block.List, len(operation.Blocks))
	for index, claim := range operation.Blocks {
		claimed[index] = claim.Ref
	}
	for refs := range claimed.Pages() {
		if err := visit(refs); err != nil {
			return err
		}
	}
	for _, page := range operation.Pages {
		refs, _, err := s.service.shards.DescribePage(ctx, s.request.Scope, page)
		if err == nil {
			err = visit(refs)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
