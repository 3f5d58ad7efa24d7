package sync

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
)

var waitingScenarios = map[string]scenario{
	"status --wait returns once every earlier change is acknowledged": func(t *testing.T, ana, _ *device) {
		ana.startSync("--delete-delay", "300ms")
		ana.waitForState(status.Synced)
		for _, script := range []string{"echo 1 > f", "echo 22 > f", "mkdir d; head -c 3000000 /dev/urandom > d/f; rm f"} {
			seq := ana.getSeq()
			ana.runShell(script)
			ana.runCLI(0, "status", "--wait", "--timeout", "2m", ana.root)
			require.Greater(t, ana.getSeq(), seq, script)
		}
		ana.requireRemoteContent("d/f", []byte(ana.runShell("cat d/f")))
		require.NotContains(t, ana.runCLI(0, "ls", ana.namespace.String()+":"), "f\n")

		writer, err := os.Create(filepath.Join(ana.root, "render"))
		require.NoError(t, err)
		_, err = writer.WriteString("unfinished")
		require.NoError(t, err)
		require.Contains(t, ana.runCLI(1, "status", "--wait", "--timeout", "1s", ana.root), "render")
		require.NoError(t, writer.Close())
		ana.runCLI(0, "status", "--wait", "--timeout", "2m", ana.root)
		ana.requireRemoteContent("render", []byte("unfinished"))

		ana.stopSync()
		ana.runShell("echo 1 > unsent")
		ana.runCLI(1, "status", "--wait", "--timeout", "1s", ana.root)
	},
	"bandwidth limits set the least duration of a transfer": func(t *testing.T, ana, ben *device) {
		ana.runShell("head -c 1200000 /dev/urandom > clip")
		for _, transfer := range []struct {
			device *device
			flag   string
		}{{ana, "--upload-limit"}, {ben, "--download-limit"}} {
			startTime := time.Now()
			transfer.device.syncOnce(0, transfer.flag, "500kB")
			require.Greater(t, time.Since(startTime), 2*time.Second, transfer.flag)
		}
		require.Equal(t, ana.describeTree(), ben.describeTree())
	},
}
