package journal_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func (f *fixture) listLostRanges(t *testing.T) (ranges []api.LostRange) {
	for next := new(api.FilePosition); next != nil; {
		page, err := f.client.ListLostRanges(f.ctx, f.viewer, *next)
		require.NoError(t, err)
		ranges, next = append(ranges, page.Ranges...), page.Next
	}
	return ranges
}

func TestLostBlocksAreLocatedInCurrentFilesAcrossPages(t *testing.T) {
	f := newFixture(t)
	large, small, deleted := newBlocks("large", 2*block.PageLength+5), newBlocks("small", 2), newBlocks("deleted", 1)
	f.mustCommit(f.stagePages("d/large", large), newPut("small", 0, small), newPut("gone/file", 0, deleted))
	f.mustCommit(newMove("d", 1, "e"), api.Operation{Op: api.OpDelete, Path: "gone", BaseRevision: 1})
	require.Empty(t, f.listLostRanges(t))

	lost := slices.Concat(large[1:], small[1:], deleted)
	require.NoError(t, f.client.RecordLostBlocks(f.ctx, 0, slices.Concat(lost, newBlocks("unreferenced", 1)), true))
	recorded, hasMore, err := f.client.ListLostBlocks(f.ctx, 0, block.Hash{}, len(lost))
	require.NoError(t, err)
	require.False(t, hasMore)
	require.Equal(t, newBlockSet(lost), newBlockSet(recorded))

	ranges := f.listLostRanges(t)
	require.Len(t, ranges, len(large))
	for index, actual := range ranges[:len(large)-1] {
		require.Equal(t, []any{"e/large", large[index+1], uint64(large[:index+1].Size())}, []any{actual.Path, actual.Ref(), actual.Offset})
	}
	require.Equal(t, "small", ranges[len(large)-1].Path)

	_, err = f.client.ListLostRanges(f.ctx, shard.Scope{Namespace: f.owner.Namespace, User: "outsider"}, api.FilePosition{})
	f.requireProblem(err, api.CodeNamespaceNotFound)
	require.NoError(t, f.client.RecordLostBlocks(f.ctx, 0, lost, false))
	require.Empty(t, f.listLostRanges(t))
}
