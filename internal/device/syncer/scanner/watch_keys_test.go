package scanner

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/memfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// snapshotVolume gives each subdirectory of the root one identity and its own device, as Btrfs snapshots have.
type snapshotVolume struct{ memfs.FS }

func (v snapshotVolume) ReadDirectory(directoryPath string) ([]localfs.Info, error) {
	entries, err := v.FS.ReadDirectory(directoryPath)
	for index := range entries {
		entries[index].Identity, entries[index].Device = 256, uint64(index+1)
	}
	return entries, err
}

func TestSnapshotAndItsSourceAreWatchedUnderDifferentKeys(t *testing.T) {
	disk := snapshotVolume{memfs.FS{Volume: memfs.NewVolume(time.Now)}}
	require.NoError(t, errors.Join(disk.MakeDirectory("job"), disk.MakeDirectory("job-v1")))
	scanner, keys := New(disk, tree.New()), map[string]uint64{}
	scanner.OnDirectory = func(directoryPath string, key uint64) { keys[directoryPath] = key }
	_, err := scanner.ScanChanges(&Changes{isRecursive: true})
	require.NoError(t, err)
	require.NotEqual(t, keys["job"], keys["job-v1"])
}
