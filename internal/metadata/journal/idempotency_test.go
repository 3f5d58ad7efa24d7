package journal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestRetryReturnsOriginalResultBeforeAnyOtherCheck(t *testing.T) {
	f := newFixture(t)
	put := newPut("f", 0, newBlocks("first", 1))
	original, err := f.tryCommit(f.editor, "key", put)
	require.NoError(t, err)
	f.mustCommit(newPut("f", 1, newBlocks("second", 1)))
	require.NoError(t, f.client.RaiseFence(f.ctx, 0, 9))
	require.NoError(t, f.client.RemoveMember(f.ctx, f.owner, f.editor.User))

	retry := shard.Commit{IdempotencyKey: "key", Operations: []api.Operation{put}}
	result, err := f.client.Commit(f.ctx, f.editor, retry)
	require.NoError(t, err)
	require.Equal(t, original, result)
	preview, err := f.client.PreviewCommit(f.ctx, f.editor, retry)
	require.NoError(t, err)
	require.Equal(t, &original, preview.Recorded)
	require.Len(t, f.readJournal(), 2)
}

func TestIdempotencyKeyIsBoundToDeviceAndRequest(t *testing.T) {
	f := newFixture(t)
	_, err := f.tryCommit(f.owner, "key", newPut("f", 0, nil))
	require.NoError(t, err)
	_, err = f.tryCommit(f.owner, "key", newPut("g", 0, nil))
	f.requireProblem(err, api.CodeIdempotencyKeyReused)

	otherDevice := f.owner
	otherDevice.Device = "olga-desktop"
	_, err = f.tryCommit(otherDevice, "key", newPut("g", 0, nil))
	require.NoError(t, err)
}

func TestDelayedDuplicateOfRefusedCommitStaysRefused(t *testing.T) {
	f := newFixture(t)
	f.mustCommit(newPut("f", 0, nil))
	_, err := f.tryCommit(f.editor, "key", newPut("f", 0, nil))
	f.requireProblem(err, api.CodeConflict)
	f.mustCommit(newDelete("f", 1))

	_, err = f.tryCommit(f.editor, "key", newPut("f", 0, nil))
	require.EqualValues(t, 1, *f.requireProblem(err, api.CodeConflict).CurrentRevision)
}

func TestIdempotencyRecordExpiresByAgeAndNotByWallClock(t *testing.T) {
	const retentionAges = int(journal.IdempotencyRetention / journal.AgeInterval)
	for _, initialAge := range []int{0, retentionAges - 1} {
		f := newFixture(t)
		var age uint64
		advanceAge := func(count int) {
			for range count {
				command := &journalpb.Command{Action: &journalpb.Command_AdvanceAge{AdvanceAge: &journalpb.AdvanceAge{ExpectedAge: age}}}
				for range 2 { // The duplicate has no effect.
					_, err := f.transport.Execute(f.ctx, 0, command)
					require.NoError(t, err)
				}
				age++
			}
		}
		advanceAge(initialAge)
		_, err := f.tryCommit(f.owner, "key", newPut("f", 0, nil))
		require.NoError(t, err)

		f.now = f.now.AddDate(1, 0, 0)
		advanceAge(retentionAges)
		_, err = f.tryCommit(f.owner, "key", newPut("g", 0, nil))
		f.requireProblem(err, api.CodeIdempotencyKeyReused)

		advanceAge(retentionAges)
		_, err = f.tryCommit(f.owner, "key", newPut("g", 0, nil))
		require.NoError(t, err)
	}
}
