package journal_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestLongPurgeIsAtomicForReadersAndBoundedInEachCommand(t *testing.T) {
	const revisionCount, blocksPerRevision, maxReleasedBlocks = 300, 32, 2048
	f := newFixture(t)
	for base := range api.Seq(revisionCount) {
		f.mustCommit(newPut("secret", base, newBlocks(fmt.Sprint(base), blocksPerRevision)))
	}
	_, err := f.client.Purge(f.ctx, f.owner, "", "secret")
	require.NoError(t, err)
	journalAfterPurge, historyAfterPurge := f.readJournal(), f.listHistory(shard.Selector{Path: "secret"})

	referenceCount := revisionCount * blocksPerRevision
	for hasMore := true; hasMore; {
		_, _, err := f.client.OpenFile(f.ctx, f.viewer, shard.Selector{Path: "secret", Seq: revisionCount - 1})
		f.requireProblem(err, api.CodePurged)
		f.requireRefusal(api.CodePurged, api.Operation{Op: api.OpCopy, Path: "copy", Source: "secret", SourceRevision: revisionCount - 1})

		result, err := f.transport.Execute(f.ctx, 0, &journalpb.Command{Action: &journalpb.Command_ExpirePages{ExpirePages: &journalpb.ExpirePages{}}})
		require.NoError(t, err)
		remainingCount := len(f.listReferences())
		require.LessOrEqual(t, referenceCount-remainingCount, maxReleasedBlocks)
		referenceCount, hasMore = remainingCount, result.HasMore
	}
	require.Zero(t, referenceCount)
	require.Equal(t, journalAfterPurge, f.readJournal())
	require.Equal(t, historyAfterPurge, f.listHistory(shard.Selector{Path: "secret"}))
}
