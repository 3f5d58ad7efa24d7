package references

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
)

func TestWalkVisitsEachReferenceOnceWhileShardsSplit(t *testing.T) {
	errSplit := errors.New("the shard has split")
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		namespaces, all := map[block.Hash]uint64{}, block.List{}
		for namespace := range uint64(100) {
			all = append(all, block.New([]byte{byte(seed), byte(namespace)}).Ref)
			namespaces[all[namespace].Hash] = namespace
		}
		all = sortDistinct(all)
		actual, stated := routing.Table{BaseCount: 2}, routing.Table{}
		index := Index{PartitionCount: 1 + random.IntN(4), PageLength: 1 + random.IntN(8), WindowLength: 1 + random.IntN(8)}
		index.Cover = func(ctx context.Context, scan func(context.Context, routing.Table) error) (err error) {
			for err = errSplit; errors.Is(err, errSplit); err = scan(ctx, stated) {
				stated = actual
			}
			return err
		}
		index.List = func(_ context.Context, shard int, from, _ block.Hash, limit int) (block.List, bool, error) {
			if shardCount := len(actual.ListShards()); shardCount < 10 && random.IntN(5) == 0 {
				first := random.Uint64N(100)
				actual = actual.WithSplits([]routing.Split{{Parent: random.IntN(shardCount), Child: shardCount, First: first, Last: first + 50}})
			}
			if stated.CountChildren(shard) != actual.CountChildren(shard) {
				return nil, false, errSplit
			}
			refs := slices.DeleteFunc(slices.Clone(all), func(ref block.Ref) bool {
				return actual.FindShard(namespaces[ref.Hash]) != shard || CompareHashes(ref.Hash, from) < 0
			})
			return refs[:min(len(refs), limit)], len(refs) > limit, nil
		}
		var visited block.List
		var next block.Hash
		require.NoError(t, index.Walk(t.Context(), func(_ context.Context, window *Window) error {
			require.Equal(t, next, window.First, "seed %d", seed)
			visited, next = append(visited, window.Refs...), incrementHash(window.Last)
			return nil
		}))
		require.Equal(t, all, visited, "seed %d", seed)
		require.True(t, next.IsZero(), "seed %d", seed)
	}
}
