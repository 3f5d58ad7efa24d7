package references

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
)

func sortDistinct(refs block.List) block.List {
	slices.SortFunc(refs, func(a, b block.Ref) int { return CompareHashes(a.Hash, b.Hash) })
	return slices.Compact(refs)
}

// newFixedCover returns an Index.Cover for shardCount shards that never split.
func newFixedCover(shardCount int) func(context.Context, func(context.Context, routing.Table) error) error {
	return func(ctx context.Context, scan func(context.Context, routing.Table) error) error {
		return scan(ctx, routing.Table{BaseCount: shardCount})
	}
}

// newRandomIndex includes the hashes at partition boundaries, and blocks shared between shards.
func newRandomIndex(random *rand.Rand) (Index, block.List) {
	shardCount := 1 + random.IntN(4)
	index := Index{
		Cover: newFixedCover(shardCount), PartitionCount: 1 + random.IntN(9),
		PageLength: 1 + random.IntN(8), WindowLength: 1 + random.IntN(8),
	}
	shards := make([]block.List, shardCount)
	for range random.IntN(120) {
		partition, shard := random.IntN(index.PartitionCount), random.IntN(len(shards))
		hash := block.Sum([]byte{byte(random.Int())})
		hash = [...]block.Hash{hash, hash, hash, index.computeFirstHash(partition), index.computeLastHash(partition)}[random.IntN(5)]
		shards[shard] = sortDistinct(append(shards[shard], block.Ref{Hash: hash, Size: 1}))
	}
	index.List = func(_ context.Context, shard int, from, last block.Hash, limit int) (block.List, bool, error) {
		refs := slices.DeleteFunc(slices.Clone(shards[shard]), func(ref block.Ref) bool {
			return CompareHashes(ref.Hash, from) < 0 || CompareHashes(ref.Hash, last) > 0
		})
		return refs[:min(limit, len(refs))], len(refs) > limit, nil
	}
	return index, sortDistinct(slices.Concat(shards...))
}

func TestWindowsCoverEveryHashOnceAndListEveryReference(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		index, expected := newRandomIndex(random)
		var windows []*Window
		selections := []map[placement.PartitionID]bool{{}, {}, {}}[:1+random.IntN(3)]
		for partition := range placement.PartitionID(index.PartitionCount) {
			selections[random.IntN(len(selections))][partition] = true
		}
		for _, index.Selected = range selections {
			require.NoError(t, index.Walk(t.Context(), func(_ context.Context, window *Window) error {
				windows = append(windows, window)
				return nil
			}), "seed %d", seed)
		}
		slices.SortFunc(windows, func(a, b *Window) int { return CompareHashes(a.First, b.First) })
		var next block.Hash
		var actual block.List
		for _, window := range windows {
			require.Equal(t, next, window.First, "seed %d", seed)
			require.LessOrEqual(t, len(window.Refs), index.WindowLength, "seed %d", seed)
			for _, ref := range window.Refs {
				require.True(t, window.Covers(ref.Hash) && window.Contains(ref.Hash), "seed %d", seed)
				require.Equal(t, window.Partition, placement.FindPartition(ref.Hash, index.PartitionCount), "seed %d", seed)
			}
			next, actual = incrementHash(window.Last), append(actual, window.Refs...)
		}
		require.True(t, next.IsZero(), "seed %d", seed)
		require.True(t, slices.Equal(expected, actual), "seed %d", seed)
	}
}

func TestIncompleteAnswerProducesNoWindow(t *testing.T) {
	answers := map[string]struct {
		refs    block.List
		hasMore bool
		err     error
	}{
		"error":              {err: errors.New("shard is unavailable")},
		"empty partial page": {hasMore: true},
		"unordered page":     {refs: block.List{{Hash: block.Hash{2}}, {Hash: block.Hash{1}}}},
	}
	for name, answer := range answers {
		index := Index{Cover: newFixedCover(2), PartitionCount: 4, PageLength: 8, WindowLength: 8}
		index.List = func(_ context.Context, shard int, _, _ block.Hash, _ int) (block.List, bool, error) {
			if shard == 0 {
				return nil, false, nil
			}
			return answer.refs, answer.hasMore, answer.err
		}
		windowCount := 0
		require.ErrorContains(t, index.Walk(t.Context(), func(context.Context, *Window) error {
			windowCount++
			return nil
		}), "shard 1", name)
		require.Zero(t, windowCount, name)
	}
}
