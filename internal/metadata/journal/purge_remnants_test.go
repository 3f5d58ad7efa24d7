package journal_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

func TestPurgeReleasesTheStagedPagesThatHoldItsBlocks(t *testing.T) {
	for _, blockCount := range []int{24, 100, 5 * block.PageLength} {
		f := newFixture(t)
		secret, unrelated := newBlocks("secret", blockCount), newBlocks("unrelated", 3)
		for checkpoint := range slices.Chunk(secret, blockCount/8) {
			f.stagePages("", checkpoint)
		}
		f.mustCommit(f.stagePages("secret", secret))
		upload := f.stagePages("unrelated", unrelated)

		_, err := f.client.Purge(f.ctx, f.owner, "", "secret")
		require.NoError(t, err)
		require.NoError(t, f.client.FinishPurges(f.ctx, 0))
		require.Equal(t, len(unrelated), len(f.listReferences()))
		f.mustCommit(upload)

		// No mark remains that would remove a later upload of the same content.
		upload = f.stagePages("again", secret)
		f.stagePages("", unrelated[:1])
		_, err = f.client.Purge(f.ctx, f.owner, "", "unrelated")
		require.NoError(t, err)
		require.NoError(t, f.client.FinishPurges(f.ctx, 0))
		f.mustCommit(upload)
	}
}

func TestPurgeMasksTheSizeInLockChanges(t *testing.T) {
	f := newFixture(t)
	keptID := f.mustCommit(newPut("kept", 0, newBlocks("kept", 1)), newPut("secret", 0, newBlocks("secret", 1))).Files[0].FileID
	for _, path := range []string{"kept", "secret"} {
		_, err := f.client.AcquireLock(f.ctx, f.owner, path)
		require.NoError(t, err)
		_, err = f.client.ReleaseLock(f.ctx, f.owner, path, false)
		require.NoError(t, err)
	}
	_, err := f.client.Purge(f.ctx, f.owner, "", "secret")
	require.NoError(t, err)
	require.NoError(t, f.client.FinishPurges(f.ctx, 0))
	for _, entry := range f.readJournal() {
		for _, change := range entry.Changes {
			require.Equal(t, change.FileID == keptID, change.Size > 0, "%+v", change)
		}
	}
}

func TestPurgeRemovesAnnouncedPages(t *testing.T) {
	f := newFixture(t)
	rewritten, running, checkpoint := newBlocks("rewritten", 5*block.PageLength), newBlocks("running", 2), newBlocks("checkpoint", 3)
	for page := range slices.Concat(rewritten, running).Pages() {
		_, err := f.client.StageAnnouncedPage(f.ctx, f.owner, page, f.newPins())
		require.NoError(t, err)
	}
	upload := f.stagePages("unrelated", checkpoint)
	f.mustCommit(newPut("secret", 0, newBlocks("secret", 1))) // It shares no block with a page.

	_, err := f.client.Purge(f.ctx, f.owner, "", "secret")
	require.NoError(t, err)
	require.NoError(t, f.client.FinishPurges(f.ctx, 0))
	require.Equal(t, len(checkpoint), len(f.listReferences()))
	f.mustCommit(upload, newPut("running", 0, running))
}
