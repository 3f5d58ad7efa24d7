package references

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

func TestReferenceThatOneReplicaHasLostStaysInItsWindow(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var expected block.List
		var replicas [2]block.List
		for index := range random.IntN(200) {
			expected = append(expected, block.New([]byte{byte(index), byte(seed)}).Ref)
		}
		slices.SortFunc(expected, func(a, b block.Ref) int { return CompareHashes(a.Hash, b.Hash) })
		lossRate := random.Float64()
		for _, ref := range expected {
			damagedIndex := random.IntN(len(replicas))
			for index := range replicas {
				if index != damagedIndex || random.Float64() > lossRate {
					replicas[index] = append(replicas[index], ref)
				}
			}
		}
		index := Index{Cover: newFixedCover(1), PartitionCount: 1 + random.IntN(8), PageLength: 1 + random.IntN(20), WindowLength: 1 + random.IntN(30)}
		index.List = func(_ context.Context, _ int, from, _ block.Hash, limit int) (block.List, bool, error) {
			var pages []Page
			for _, refs := range replicas {
				refs = slices.DeleteFunc(slices.Clone(refs), func(ref block.Ref) bool { return CompareHashes(ref.Hash, from) < 0 })
				pages = append(pages, Page{refs[:min(limit, len(refs))], len(refs) > limit})
			}
			union := UnitePages(pages)
			return union.Refs, union.HasMore, nil
		}
		var actual block.List
		require.NoError(t, index.Walk(t.Context(), func(_ context.Context, window *Window) error {
			actual = append(actual, window.Refs...)
			return nil
		}))
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}
