package segment

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

func openOnDisk(t testing.TB, directory string) *Store {
	store, err := Open(Options{FS: vfs.Default, Directory: directory, PartitionCount: 4})
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

func TestBlocksOfVanishedFilesAreQuarantinedAndNewOnesSurviveARestart(t *testing.T) {
	first, second, third := NewBlock([]byte("first")), NewBlock([]byte("second")), NewBlock([]byte("third"))
	for name, test := range map[string]struct {
		damage            func(path string) error
		expectedLostCount int
	}{
		"deleted":           {os.Remove, 2},
		"directory deleted": {func(path string) error { return os.RemoveAll(filepath.Dir(path)) }, 2},
		"truncated":         {func(path string) error { return os.Truncate(path, headerSize+int64(len(first.Data))) }, 1},
	} {
		directory := filepath.Join(t.TempDir(), DirectoryName)
		store := openOnDisk(t, directory)
		require.NoError(t, store.Put([]Block{first, second}, 1))
		require.True(t, store.PinVerified(second.Ref(), 1))
		require.NoError(t, test.damage(store.files.getPath(1, segmentSuffix)))

		require.NoError(t, store.Put([]Block{third}, 1), name)
		require.Equal(t, FileLoss{SegmentCount: 1, BlockCount: test.expectedLostCount}, store.CheckFiles(), name)
		require.Zero(t, store.CheckFiles(), name)
		require.False(t, store.Pin(second.Ref(), 1), name)
		require.NoError(t, store.Close())
		require.True(t, openOnDisk(t, directory).PinVerified(third.Ref(), 1), name)
	}
}

func TestSegmentsThatAppearAfterOpenAreNeitherReplacedNorDeleted(t *testing.T) {
	store := openOnDisk(t, t.TempDir())
	replacedPath, nextPath := store.files.getPath(1, segmentSuffix), store.files.getPath(2, segmentSuffix)
	require.NoError(t, store.Put([]Block{NewBlock([]byte("first"))}, 1))
	foreign := make([]byte, 1000)
	for _, path := range []string{replacedPath, nextPath} {
		require.NoError(t, atomicfile.WriteBytes(path, 0o600, foreign))
	}
	require.NoError(t, store.Put([]Block{NewBlock([]byte("second"))}, 1))
	require.Equal(t, FileLoss{SegmentCount: 1, BlockCount: 1}, store.CheckFiles())
	_, err := store.Compact(t.Context(), 0, nil)
	require.NoError(t, err)
	for _, path := range []string{replacedPath, nextPath} {
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, foreign, actual)
	}
}

func TestDeletionOfAnySegmentIsCountedAtOnce(t *testing.T) {
	store, err := Open(Options{FS: vfs.Default, Directory: t.TempDir(), PartitionCount: 4, SegmentSize: 1})
	require.NoError(t, err)
	defer store.Close()
	const segmentCount = filesPerCheck + 8
	for index := range segmentCount {
		require.NoError(t, store.Put([]Block{NewBlock([]byte{byte(index)})}, 1))
	}
	require.Zero(t, store.CountLostFiles())
	for deletedCount := range uint32(3) {
		require.NoError(t, os.Remove(store.files.getPath(segmentCount-1-deletedCount, segmentSuffix)))
		require.EqualValues(t, deletedCount+1, store.CountLostFiles())
	}
	require.Equal(t, FileLoss{SegmentCount: 3, BlockCount: 3}, store.CheckFiles())
}
