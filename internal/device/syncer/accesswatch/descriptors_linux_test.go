package accesswatch

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// foreignFilesystem has the files of another user, whose processes are hidden.
type foreignFilesystem struct{ localfs.Filesystem }

func (f foreignFilesystem) IsOpen(path string, usage localfs.Usage) bool {
	f.Filesystem.IsOpen(path, usage) // For the events of its descriptor.
	return false
}

func (f foreignFilesystem) Stat(path string) (localfs.Info, error) {
	info, err := f.Filesystem.Stat(path)
	info.HasOtherOwner = true
	return info, err
}

func TestEventsShowTheOpenFilesOfAnotherUser(t *testing.T) {
	directory, tracker := startTracker(t)
	root, err := localfs.OpenRoot(directory, false)
	require.NoError(t, err)
	defer root.Close()
	info, err := root.Stat(".")
	require.NoError(t, err)
	tracker.WatchDirectory(".", info.GetWatchKey())
	filesystem, filePath := tracker.WrapFilesystem(foreignFilesystem{root}), filepath.Join(directory, "f")
	openFile := func(flags int) *os.File {
		file, err := os.OpenFile(filePath, flags, 0)
		require.NoError(t, err)
		return file
	}
	requireUsage := func(expected localfs.Usage) {
		t.Helper()
		for _, usage := range []localfs.Usage{localfs.OpenForWriting, localfs.OpenForReading} {
			require.Equal(t, expected >= usage, filesystem.IsOpen("f", usage), "usage %d", usage)
		}
	}

	writer := openFile(os.O_WRONLY)
	own, err := filesystem.Open("f")
	require.NoError(t, err)
	require.NoError(t, own.Close())
	requireUsage(localfs.OpenForReading)
	_, err = writer.WriteString("frame")
	require.NoError(t, err)
	require.NoError(t, openFile(os.O_RDONLY).Close())
	requireUsage(localfs.OpenForWriting)
	require.NoError(t, writer.Close())
	requireUsage(localfs.Unused)

	first := openFile(os.O_RDONLY)
	requireUsage(localfs.OpenForReading)
	require.NoError(t, openFile(os.O_RDONLY).Close())
	require.NoError(t, first.Close()) // The kernel may merge the two events.
	requireUsage(localfs.Unused)

	unlinked := openFile(os.O_RDONLY)
	defer unlinked.Close()
	require.NoError(t, os.Remove(filePath))
	require.NoError(t, os.WriteFile(filePath+".tmp", nil, 0o644))
	require.NoError(t, os.Rename(filePath+".tmp", filePath))
	requireUsage(localfs.Unused)
}
