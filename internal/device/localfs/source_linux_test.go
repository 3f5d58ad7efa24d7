package localfs

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWriteToDirtyMappedPageIsDetectedAfterNewReadGuard(t *testing.T) {
	for name, directory := range map[string]string{"temporary directory": t.TempDir(), "tmpfs": "/dev/shm"} {
		t.Run(name, func(t *testing.T) { requireDetectedMappedWrite(t, directory) })
	}
}

// requireDetectedMappedWrite accepts a new mtime or an error of the guard.
func requireDetectedMappedWrite(t *testing.T, directory string) {
	writer, err := os.CreateTemp(directory, "mapped")
	require.NoError(t, err)
	defer os.Remove(writer.Name())
	defer writer.Close()
	require.NoError(t, writer.Truncate(4096))
	mapping, err := unix.Mmap(int(writer.Fd()), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer unix.Munmap(mapping) //nolint:errcheck // The test has ended.
	mapping[0] = 1
	initialTime := time.Unix(1, 0)
	require.NoError(t, os.Chtimes(writer.Name(), initialTime, initialTime))
	reader, err := os.Open(writer.Name())
	require.NoError(t, err)
	defer reader.Close()

	guard, err := NewReadGuard(reader, 4096)
	require.NoError(t, err)
	require.NoError(t, guard.CheckContent())
	mapping[0] = 2
	if info, err := reader.Stat(); err != nil || info.ModTime().Equal(initialTime) {
		require.ErrorIs(t, guard.CheckContent(), ErrChanged)
	}
}

func TestReadGuardRefusesBytesBeyondTheReportedSize(t *testing.T) {
	file, err := os.Open("/proc/self/status")
	require.NoError(t, err)
	defer file.Close()
	guard, err := NewReadGuard(file, 0)
	require.NoError(t, err)
	require.ErrorIs(t, guard.CheckContent(), ErrExceedsSize)
}
