package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// waitForDemoSync replaces a sleep of the demo's steps.
func waitForDemoSync(t *testing.T, demoDirectory string) {
	testcluster.WaitUntil(t, "both demo directories are synced at one revision", func() bool {
		var reports []status.Report
		for _, user := range []string{"alice", "bob"} {
			root, err := syncer.ResolvePath(filepath.Join(demoDirectory, user))
			require.NoError(t, err)
			report, err := ipc.Send(root, ipc.GetStatus)
			if reports = append(reports, report); err != nil || report.State != status.Synced {
				return false
			}
		}
		return reports[0].Cursor == reports[1].Cursor
	})
}

func TestDemoStepsTurnAStaleSaveIntoAConflict(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer output.Close()
	_, stop := startDemo(t, directory, output)
	defer stop()
	var steps string
	testcluster.WaitUntil(t, "the steps are printed", func() bool {
		printed, err := os.ReadFile(output.Name())
		require.NoError(t, err)
		steps = strings.ReplaceAll(string(regexp.MustCompile(`(?s)echo 'first cut'.*head alice`).Find(printed)), "\n  ", "\n")
		return steps != ""
	})
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	require.Contains(t, string(readme), steps)

	var result []byte
	for _, script := range regexp.MustCompile(`sleep \d+`).Split(steps+"/*.txt", -1) {
		waitForDemoSync(t, filepath.Join(directory, "demo"))
		command := exec.Command("sh", "-ec", script)
		command.Dir = filepath.Join(directory, "demo")
		result, err = command.CombinedOutput()
		require.NoError(t, err, "%s", result)
	}
	require.Contains(t, string(result), "alice/notes.txt <==\nby alice\n")
	require.Regexp(t, `alice/notes \(conflict bob laptop .*\).txt <==\nby bob\n`, string(result))
}
