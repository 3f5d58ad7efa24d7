package segment

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/storage/segment/segmenttest"
)

func TestAnyNumberOfUnreadableCopiesStaysUncountedAfterARestart(t *testing.T) {
	disk, blocks := segmenttest.NewDisk(), makeBlocks(newRandom(1), maxDamageMarks+100, 16)
	store := openTestStore(t, disk)
	require.NoError(t, store.Put(blocks, 1))
	disk.CapacityBytes.Store(1) // Only empty files can be written.
	disk.UnreadablePath.Store(new("/segments/0000000001.seg"))
	for _, unreadable := range blocks[1 : len(blocks)-1] {
		_, err := store.Read(unreadable.Hash)
		require.ErrorIs(t, err, ErrUnreadable)
	}
	for range 2 {
		store.AcknowledgeDamage(store.GetDamage())
		require.NoError(t, store.Close())
		store = openTestStore(t, disk)
		require.EqualValues(t, 2, store.Stats().BlockCount)
	}
	require.NoError(t, store.RereadUnreadableCopies(t.Context(), nil))
	require.EqualValues(t, 2, store.Stats().BlockCount)

	disk.UnreadablePath.Store(nil)
	require.NoError(t, store.RereadUnreadableCopies(t.Context(), nil))
	require.NoError(t, store.Close())
	require.EqualValues(t, len(blocks), openTestStore(t, disk).Stats().BlockCount)
	names, err := disk.List(segmenttest.Directory)
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "unreadable+") }), names)
}
