package localfs

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
)

func TestOpenFileOfAnotherOwnerIsDetected(t *testing.T) {
	if os.Geteuid() != 0 {
		prerequisite.ReportMissing(t, "creating a file of another user needs root")
	}
	directory := t.TempDir()
	file, err := os.Create(filepath.Join(directory, "render"))
	require.NoError(t, err)
	root, err := OpenRoot(directory, false)
	require.NoError(t, errors.Join(err, file.Chown(1, 1)))
	defer root.Close()

	runtime.LockOSThread() // This thread and its child lose CAP_LEASE. It ends with the test.
	header, capabilities := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	require.NoError(t, errors.Join(unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), unix.Capget(&header, &capabilities[0])))
	capabilities[0].Effective &^= 1 << unix.CAP_LEASE
	capabilities[0].Permitted &^= 1 << unix.CAP_LEASE
	require.NoError(t, unix.Capset(&header, &capabilities[0]))

	writer := exec.CommandContext(t.Context(), "sleep", "600")
	writer.Stdout = file
	require.NoError(t, errors.Join(writer.Start(), file.Close()))
	for deadline := time.Now().Add(2 * time.Minute); !root.IsOpen("render", OpenForWriting); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout after 2 minutes: the writer is not detected")
	}
	require.NoError(t, writer.Process.Kill())
	require.Error(t, writer.Wait())
	require.False(t, root.IsOpen("render", OpenForReading))
}
