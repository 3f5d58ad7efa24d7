package segment

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReusedBlocksAreVerifiedOnTheDevice(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	imagePath, mountPoint := mountImage(t)
	store, err := Open(Options{FS: vfs.Default, Directory: filepath.Join(mountPoint, DirectoryName), PartitionCount: 1})
	require.NoError(t, err)
	defer store.Close()
	putAndCorruptDevice := func(target Block) {
		require.NoError(t, store.Put([]Block{target}, 1))
		require.True(t, store.PinVerified(target.Ref(), 1))
		requireReadable(t, store, []Block{target}) // Fills the page cache.
		content, err := os.ReadFile(imagePath)
		require.NoError(t, err)
		image, err := os.OpenFile(imagePath, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = image.WriteAt([]byte{^target.Data[0]}, int64(bytes.Index(content, target.Data[:32])))
		require.NoError(t, errors.Join(err, image.Close()))
	}
	pinned, uploaded := makeBlock(newRandom(1), 4500), makeBlock(newRandom(2), 4500)

	putAndCorruptDevice(pinned)
	require.False(t, store.PinVerified(pinned.Ref(), 1))

	putAndCorruptDevice(uploaded)
	require.NoError(t, store.Put([]Block{uploaded}, 1))
	data, err := store.ReadUncached(uploaded.Hash)
	require.NoError(t, err)
	require.Equal(t, uploaded.Data, data)
}
