package datadir

import (
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

func openDirectory(t *testing.T, path string) *Directory {
	require.NoError(t, os.MkdirAll(path, 0o700))
	directory, err := Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { directory.Close() })
	require.NoError(t, directory.LoadDiskState())
	require.NoError(t, directory.AdvanceGeneration())
	return directory
}

func TestFsyncFailsOnceARestartWouldNotFindTheFile(t *testing.T) {
	for name, test := range map[string]struct {
		disturb  func(path string) error
		expected error
	}{
		"file deleted":      {os.Remove, ErrFileReplaced},
		"file renamed":      {func(path string) error { return os.Rename(path, path+".old") }, ErrFileReplaced},
		"file replaced":     {func(path string) error { return atomicfile.WriteBytes(path, 0o600, nil) }, ErrFileReplaced},
		"directory deleted": {func(path string) error { return os.RemoveAll(filepath.Dir(path)) }, ErrMoved},
		"directory renamed": {func(path string) error { return os.Rename(filepath.Dir(path), filepath.Dir(path)+".old") }, ErrMoved},
	} {
		path := filepath.Join(t.TempDir(), "data", "file")
		file, err := openDirectory(t, filepath.Dir(path)).NewFS().Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.SyncData())
		require.NoError(t, test.disturb(path))
		require.ErrorIs(t, file.SyncData(), test.expected, name)
		require.ErrorIs(t, file.Sync(), test.expected, name)
		require.NoError(t, file.Close())
	}
}

func TestAnotherDirectoryAtThePathIsNotChanged(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux resolves paths through a descriptor")
	}
	root := filepath.Join(t.TempDir(), "data")
	filesystem, path := openDirectory(t, root).NewFS(), filepath.Join(root, "file")
	require.NoError(t, os.Rename(root, root+".hidden"))
	require.NoError(t, os.Mkdir(root, 0o700))
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))

	_, err := filesystem.Open(path)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.ErrorContains(t, err, path)
	file, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, filesystem.Remove(path))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}

func TestDiskStateRevealsAnOlderCopyAndAnotherDisk(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	directory := openDirectory(t, path)
	require.NoError(t, os.CopyFS(path+".copy", os.DirFS(path)))
	require.NoError(t, directory.AdvanceGeneration())
	recorded := directory.GetState()

	require.Equal(t, DiskState{ID: recorded.ID, OpenedGeneration: 2, Generation: 3}, openDirectory(t, path).GetState())
	require.Equal(t, DiskState{ID: recorded.ID, OpenedGeneration: 1, Generation: 2}, openDirectory(t, path+".copy").GetState())
	require.NotEqual(t, recorded.ID, openDirectory(t, path+".empty").GetState().ID)

	require.NoError(t, directory.ReplaceDiskID())
	require.NotEqual(t, recorded.ID, directory.GetState().ID)
	require.Equal(t, directory.GetState().ID, openDirectory(t, path).GetState().ID)
}

func TestOnlyTheSameDiskMayReplaceARecordedMount(t *testing.T) {
	root := t.TempDir()
	path, recordPath := filepath.Join(root, "data"), filepath.Join(root, "mount.json")
	require.NoError(t, CheckMounted(path, recordPath))
	directory := openDirectory(t, path)
	require.NoError(t, directory.RecordMount(recordPath))
	require.NoError(t, CheckMounted(path, recordPath))

	require.NoError(t, atomicfile.WriteJSON(recordPath, mountRecord{FormatVersion: mountFormatVersion, DataDirectory: path, MountPoint: path, DiskID: directory.GetState().ID}))
	require.NoError(t, CheckMounted(path, recordPath))
	require.NoError(t, directory.ReplaceDiskID())
	require.ErrorContains(t, CheckMounted(path, recordPath), "is not mounted")
	require.NoError(t, os.RemoveAll(path))
	require.ErrorContains(t, CheckMounted(path, recordPath), "is not mounted")
	require.NoError(t, CheckMounted(path+"-other", recordPath))
}
