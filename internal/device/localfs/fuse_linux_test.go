package localfs

import (
	"errors"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
)

// openFuseRoot runs script, which mounts a volume on "mount", in a mount namespace of this thread. The thread ends with the test.
func openFuseRoot(t *testing.T, programName, script string) Root {
	runtime.LockOSThread()
	_, programErr := exec.LookPath(programName)
	if err := errors.Join(programErr, unix.Access("/dev/fuse", unix.W_OK), unix.Unshare(unix.CLONE_NEWNS)); err != nil {
		prerequisite.ReportMissing(t, "cannot mount a volume with %s: %v", programName, err)
	}
	require.NoError(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	command := exec.Command("sh", "-ec", "mkdir mount; "+script+"; mkdir mount/job mount/"+names.StateDirectory+"; echo r1 > mount/job/cut")
	command.Dir = t.TempDir()
	t.Cleanup(func() { _ = unix.Unmount(filepath.Join(command.Dir, "mount"), unix.MNT_DETACH) })
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	root, err := OpenRoot(filepath.Join(command.Dir, "mount"), false)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, root.Close()) })
	return root
}

func TestModifiedTimeIsSetOnLibfuse(t *testing.T) {
	const expected = int64(1e18)
	root := openFuseRoot(t, "bindfs", "mkdir backing; bindfs backing mount")
	require.NoError(t, root.SetModifiedTime("job/cut", expected))
	info, err := root.Stat("job/cut")
	require.NoError(t, err)
	require.Equal(t, expected, info.ModifiedTime)
}

func TestCaseOnlyRenameOnExfatKeepsOneDirectory(t *testing.T) {
	root := openFuseRoot(t, "mount.exfat-fuse", "truncate --size 16M image; mkfs.exfat image; mount -t exfat-fuse -o loop image mount")
	require.True(t, root.Traits().IsCaseInsensitive)
	require.NoError(t, root.Rename("job", "Job"))
	entries, err := root.ReadDirectory(".")
	require.NoError(t, err)
	require.Len(t, entries, 2)
	require.ElementsMatch(t, []string{"Job", names.StateDirectory}, []string{entries[0].Name, entries[1].Name})
	_, err = root.Stat("Job/cut")
	require.NoError(t, err)
}

func TestRenamedFileStaysOpenOnLibfuse(t *testing.T) {
	root := openFuseRoot(t, "bindfs", "mkdir backing; bindfs backing mount")
	filePath := "job/cut"
	file, err := root.OpenWritable(filePath)
	require.NoError(t, err)
	defer file.Close()
	for _, newPath := range []string{names.StateDirectory + "/swap", "job/copy", "job/final"} {
		require.NoError(t, root.Rename(filePath, newPath))
		require.True(t, root.IsOpen(newPath, OpenForWriting), newPath)
		filePath = newPath
	}
	for _, directoryPath := range []string{"job", names.StateDirectory} { // The second has the probe of OpenRoot.
		entries, err := root.ReadDirectory(directoryPath)
		require.NoError(t, err)
		require.Len(t, entries, 1)
	}
}
