package journal_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

func (f *fixture) getStoredBytes() int64 {
	f.Helper()
	answer, err := f.transport.Query(f.ctx, 0, &journalpb.Query{Type: journalpb.Query_GET_SUMMARY, Namespace: uint64(f.owner.Namespace), User: f.owner.User})
	require.NoError(f, err)
	return answer.Summaries[0].Accounting.StoredBytes
}

// countReservedPages does what the shard's leader does.
func (f *fixture) countReservedPages() (commandCount int) {
	f.Helper()
	for hasMore := true; hasMore; commandCount++ {
		result, err := f.transport.Execute(f.ctx, 0, &journalpb.Command{
			Namespace: uint64(f.owner.Namespace), IsAdministrator: true, Action: &journalpb.Command_CountUsage{CountUsage: &journalpb.CountUsage{}},
		})
		require.NoError(f, err)
		require.Nil(f, result.Refusal)
		hasMore = result.HasMore
	}
	return commandCount
}

// It is the regression test of X281. The pages overlap, so the reservations exceed the usage.
func TestCommitUnderAQuotaDoesNotReadEveryBlockOfALargeFile(t *testing.T) {
	const pageCount = 48
	f := newFixture(t)
	distinct := newBlocks("large", block.PageLength+pageCount)
	var blocks block.List
	for index := range pageCount {
		blocks = append(blocks, distinct[index:index+block.PageLength]...)
	}
	f.setQuota(1 << 40)
	f.mustCommit(f.stagePages("large", blocks))
	require.Greater(t, f.countReservedPages(), pageCount/4)
	require.Equal(t, distinct[:len(distinct)-1].Size(), f.getStoredBytes())
}

func TestReservationsEnforceTheQuotaAndEndWithTheirPages(t *testing.T) {
	f := newFixture(t)
	blocks, known := newBlocks("large", 1<<15+2*block.PageLength), newBlocks("known", 20)
	f.mustCommit(newPut("known", 0, known))
	total := blocks.Size() + known.Size()
	f.setQuota(total - 1)
	put := f.stagePages("large", slices.Concat(blocks[:len(blocks)-1], known, blocks[len(blocks)-1:], blocks[len(blocks)-1:]))
	f.requireRefusal(api.CodeQuotaExceeded, put)
	require.Equal(t, known.Size(), f.getStoredBytes())

	f.setQuota(total)
	f.mustCommit(put)
	require.Equal(t, total, f.getStoredBytes())
	f.requireRefusal(api.CodeQuotaExceeded, newPut("small", 0, newBlocks("small", 1)))

	_, err := f.client.Purge(f.ctx, f.owner, "", "large")
	require.NoError(t, err)
	require.NoError(t, f.client.FinishPurges(f.ctx, 0))
	require.Equal(t, known.Size(), f.getStoredBytes())
	require.Equal(t, 1, f.countReservedPages())
	require.Equal(t, known.Size(), f.getStoredBytes())
}
