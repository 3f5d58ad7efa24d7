package e2e

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)

// readPeakMemory returns the peak resident size in bytes of a running process, or 0 after it has exited.
func readPeakMemory(pid int) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	match := peakMemoryPattern.FindSubmatch(status)
	if match == nil {
		return 0
	}
	kibibytes, _ := strconv.Atoi(string(match[1]))
	return kibibytes << 10
}

func measurePeakMemory(t *testing.T, command *exec.Cmd) (peak int) {
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	results := make(chan error)
	go func() { results <- command.Wait() }()
	for {
		select {
		case err := <-results:
			require.NoError(t, err)
			require.Positive(t, peak)
			return peak
		case <-time.After(10 * time.Millisecond):
			peak = max(peak, readPeakMemory(command.Process.Pid))
		}
	}
}

func TestGibibyteFileTransfersInBoundedMemory(t *testing.T) {
	const fileSize, memoryLimit = 1 << 30, 640 << 20
	f := startFixture(t, localcluster.Options{Executable: testcluster.BuildReleaseCommand(t, "tessera")})
	file, err := os.Create(filepath.Join(t.TempDir(), "render.mov"))
	require.NoError(t, err)
	expected, actual := sha256.New(), sha256.New()
	_, err = io.CopyN(io.MultiWriter(file, expected), testcluster.NewContentReader(1), fileSize)
	require.NoError(t, err)
	require.NoError(t, file.Close())

	require.Less(t, measurePeakMemory(t, f.NewCommand(f.AdminToken, "put", file.Name(), "project:")), memoryLimit)
	download := f.NewCommand(f.AdminToken, "get", "project:render.mov", "-")
	download.Stdout = actual
	require.Less(t, measurePeakMemory(t, download), memoryLimit)
	require.Equal(t, expected.Sum(nil), actual.Sum(nil))
	for _, member := range f.Nodes {
		require.Less(t, readPeakMemory(member.PID), memoryLimit, member.ID)
	}
}
