package localfs

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
)

func TestMappingWithoutADescriptorIsDetectedOnOverlayfs(t *testing.T) {
	runtime.LockOSThread() // The thread and its mount namespace end with the test.
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		prerequisite.ReportMissing(t, "cannot create a mount namespace: %v", err)
	}
	require.NoError(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	directory := t.TempDir()
	if err := unix.Mount("overlay", directory, "overlay", 0, "lowerdir="+t.TempDir()+",upperdir="+t.TempDir()+",workdir="+t.TempDir()); err != nil {
		prerequisite.ReportMissing(t, "cannot mount an overlayfs: %v", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(directory, unix.MNT_DETACH) })
	root, err := OpenRoot(directory, false)
	require.NoError(t, err)
	defer root.Close()
	file, err := os.Create(filepath.Join(directory, "final mix"))
	require.NoError(t, err)
	data, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, errors.Join(err, file.Close()))
	for deadline := time.Now().Add(2 * time.Minute); !root.IsOpen("final mix", OpenForReading); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout after 2 minutes: the mapping is not detected")
	}
	require.NoError(t, unix.Munmap(data))
	require.False(t, root.IsOpen("final mix", OpenForReading))
}
