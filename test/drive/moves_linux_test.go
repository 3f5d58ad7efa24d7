package drive

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// moveScenarios move a file to a destination that ignores it (T204). Such a move is a copy and a deletion, although both sides are on one volume.
var moveScenarios = map[string]scenario{
	"MoveToIgnoringNamespace": testMoveToIgnoringNamespace,
	"MovesWithSyncProcess":    testMovesWithSyncProcess,
}

// waitForHeldMove fails if the client of directory commits the deletion of name.
func (d *device) waitForHeldMove(directory, name string) {
	d.t.Helper()
	testcluster.WaitUntil(d.t, "the deletion is held", func() bool {
		output := d.runCLI(0, "status", "--json", directory)
		var report status.Report
		require.NoError(d.t, json.Unmarshal([]byte(output), &report))
		require.NotEqual(d.t, status.Synced, report.State)
		return slices.ContainsFunc(report.Blocked, func(entry status.Item) bool {
			return entry.Path == name && strings.Contains(entry.Reason, "which is not synced")
		})
	})
}

func testMoveToIgnoringNamespace(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("clip.mov", "clip")
	archive := ana.cluster.CreateNamespace(ana.Client, "archive")
	_, err := ana.WriteFile(t.Context(), archive, ".tesseraignore", 0, []byte("*.mov\n"))
	require.NoError(t, err)
	ana.startDrive()
	ana.runShell("cat ../archive/.tesseraignore; mv clip.mov ../archive")
	ana.waitForHeldMove(ana.root, "clip.mov")
	ben.requireRemoteFiles(map[string]string{"clip.mov": "clip"})
}

func testMovesWithSyncProcess(t *testing.T, ana, ben *device) {
	remoteFiles := map[string]string{".tesseraignore": "*.wav\n", "clip.mov": "clip"}
	for path, content := range remoteFiles {
		ben.saveRemoteFile(path, content)
	}
	archive, syncedDirectory := ana.cluster.CreateNamespace(ana.Client, "archive"), filepath.Join(ana.home, "synced")
	for path, content := range map[string]string{".tesseraignore": "*.mov\n", "sound.wav": "sound"} {
		_, err := ana.WriteFile(t.Context(), archive, path, 0, []byte(content))
		require.NoError(t, err)
	}
	syncProcess := ana.newCommand("sync", archive.String(), syncedDirectory)
	require.NoError(t, syncProcess.Start())
	defer func() { _, _ = syncProcess.Process.Kill(), syncProcess.Wait() }()
	testcluster.WaitUntil(t, "sync has downloaded the file", func() bool { _, err := os.Stat(filepath.Join(syncedDirectory, "sound.wav")); return err == nil })
	ana.runCLI(0, "status", syncedDirectory, "--wait", "--timeout", testcluster.Timeout.String())
	ana.startDrive()
	ana.waitUntilSynced()

	ana.runShell(`mv clip.mov "$HOME/synced"; mv "$HOME/synced/sound.wav" .`)
	ana.waitForHeldMove(ana.root, "clip.mov")
	ana.waitForHeldMove(syncedDirectory, "sound.wav")
	ben.requireRemoteFiles(remoteFiles)
}
