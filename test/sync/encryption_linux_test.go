package sync

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/masschange"
	"github.com/tessera-drive/tessera/internal/device/status"
)

const frameCount = 24

func (d *device) getFramePath(index int) string {
	return filepath.Join(d.root, fmt.Sprintf("%02d.png", index))
}

// runUndoCommand runs the restore that the status names.
func (d *device) runUndoCommand() {
	match := regexp.MustCompile(`run: tessera (restore .*)`).FindStringSubmatch(d.runCLI(0, "status", d.root))
	require.NotNil(d.t, match, "the status names no restore command")
	d.runCLI(0, strings.Fields(match[1])...)
}

// newEncryptionScenario encrypts a range of one frame at a time, and gives the result the name suffix.
func newEncryptionScenario(suffix string) scenario {
	return func(t *testing.T, ana, ben *device) {
		frame := append([]byte("\x89PNG\r\n\x1a\n"), make([]byte, 16<<10)...)
		for index := range frameCount {
			_, _ = rand.Read(frame[8:])
			require.NoError(t, os.WriteFile(ana.getFramePath(index), frame, 0o644))
		}
		ana.runShell("echo r1 > notes")
		ana.startSync("--delete-delay", "0s")
		ben.startSync()
		requireConvergence(ana, ben)
		expected := ana.runShell("sha256sum *.png")
		heldCount := 0
		for index := range frameCount {
			data, err := os.ReadFile(ana.getFramePath(index))
			require.NoError(t, err)
			_, _ = rand.Read(data[1024:9000])
			require.NoError(t, os.WriteFile(ana.getFramePath(index)+suffix, append(data, "footer"...), 0o644))
			if suffix != "" {
				ana.waitForReport("the copy is committed", func(report status.Report) bool { return report.PendingCount == heldCount })
				require.NoError(t, os.Remove(ana.getFramePath(index)))
			}
			ana.waitForReport("the change is committed or held", func(report status.Report) bool {
				heldCount = report.HeldDeletionCount + report.HeldRewriteCount
				return report.State == status.Synced || report.State == status.Blocked
			})
		}
		ben.runShell("echo r2 > notes; echo r1 > new")
		ben.waitForState(status.Synced)
		ana.stopSync()
		ana.startSync()
		ana.waitForReport("the rest is held", func(report status.Report) bool {
			return report.HeldDeletionCount+report.HeldRewriteCount == frameCount-(masschange.UnexaminedCount+masschange.AlarmCount-1)
		})
		ana.runUndoCommand()
		ana.runCLI(0, "resolve", "--restore-deletes", ana.root)
		requireConvergence(ana, ben)
		require.Equal(t, expected, ben.runShell("sha256sum *.png"))
		require.Equal(t, "r1\nr2\n", ben.runShell("rm *.png; cat *"))
	}
}

var encryptionScenarios = map[string]scenario{
	"partial encryption that keeps the header is held and undone": newEncryptionScenario(""),
	"encrypted copies hold the deletion of their originals":       newEncryptionScenario(".locked"),
}
