package accesswatch

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

// watchForeignFile returns the tracked file "f", with functions that open it and check its usage.
func watchForeignFile(t *testing.T) (localfs.Filesystem, string, func(flags int) *os.File, func(localfs.Usage)) {
	directory, tracker := startTracker(t)
	root, err := localfs.OpenRoot(directory, false)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, root.Close()) })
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
			require.Equal(t, expected >= usage, filesystem.IsOpen("f", usage) || filesystem.IsOpen("renamed", usage), "usage %d", usage)
		}
	}
	return filesystem, filePath, openFile, requireUsage
}

func TestEventsShowTheOpenFilesOfAnotherUser(t *testing.T) {
	filesystem, filePath, openFile, requireUsage := watchForeignFile(t)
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

func TestFileOfAnotherUserIsOpenUntilItsLastClose(t *testing.T) {
	for _, operation := range []string{"read", "write", "rename", "own read"} {
		for _, isProbedFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(operation, " ", isProbedFirst), func(t *testing.T) {
				filesystem, filePath, openFile, requireUsage := watchForeignFile(t)
				document := openFile(os.O_RDWR)
				_, err := document.Read(make([]byte, 1)) // The kernel would merge two consecutive opens.
				if require.NoError(t, err); isProbedFirst {
					requireUsage(localfs.OpenForReading)
				}
				switch operation {
				case "read":
					require.NoError(t, openFile(os.O_RDONLY).Close())
				case "write":
					require.NoError(t, os.WriteFile(filePath, []byte("r2"), 0))
				case "rename":
					require.NoError(t, os.Rename(filePath, filepath.Join(filepath.Dir(filePath), "renamed")))
				default:
					own, err := filesystem.Open("f")
					require.NoError(t, err)
					requireUsage(localfs.OpenForReading)
					require.NoError(t, own.Close())
				}
				requireUsage(localfs.OpenForReading)
				require.NoError(t, document.Close())
				requireUsage(localfs.Unused)
			})
		}
	}
}

func TestOnlyDescriptorsWhoseCloseMayBeMissedExpire(t *testing.T) {
	now := time.Now()
	laterTime, file := now.Add(2*uncertaintyTimeout), openFile{descriptorCount: 1}
	require.Equal(t, localfs.OpenForReading, file.getUsage(laterTime))
	file.markUncertain(now)
	require.Equal(t, localfs.OpenForReading, file.getUsage(now))
	require.Equal(t, localfs.OpenForReading, file.getReportedUsage(now.Add(9*time.Second)))
	require.Equal(t, localfs.Unused, file.getReportedUsage(now.Add(11*time.Second)))
	require.Equal(t, localfs.Unused, file.getUsage(laterTime))
	file.applyEvent(unix.IN_OPEN, now)
	require.Equal(t, localfs.OpenForReading, file.getUsage(laterTime))
	file.applyEvent(unix.IN_MODIFY, laterTime)
	file.applyEvent(unix.IN_CLOSE_WRITE, laterTime)
	require.Equal(t, localfs.Unused, file.getUsage(laterTime))
}
