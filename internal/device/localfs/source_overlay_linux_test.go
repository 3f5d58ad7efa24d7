package localfs

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
)

func TestWriteToDirtyMappedPageIsDetectedOnOverlay(t *testing.T) {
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
	requireDetectedMappedWrite(t, directory)
}
