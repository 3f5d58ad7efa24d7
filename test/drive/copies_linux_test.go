package drive

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// syncedCopy is a synced directory of the namespace that the drive also has. Scripts reach it as $HOME/NAME.
type syncedCopy struct {
	owner *device
	path  string
	stop  func()
}

func (d *device) startSyncedCopy(name string, flags ...string) syncedCopy {
	path := filepath.Join(d.home, name)
	process := d.newCommand(append([]string{"sync", d.namespace.String(), path}, flags...)...)
	require.NoError(d.t, process.Start())
	d.t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	testcluster.WaitUntil(d.t, "sync is running", func() bool { return ipc.IsListening(path) })
	started := syncedCopy{d, path, func() {
		require.NoError(d.t, process.Process.Signal(syscall.SIGTERM))
		require.NoError(d.t, process.Wait())
	}}
	started.waitUntilSynced()
	return started
}

func (c syncedCopy) waitUntilSynced() {
	testcluster.WaitUntil(c.owner.t, "the directory is at the end of the journal", func() bool {
		var report status.Report
		require.NoError(c.owner.t, json.Unmarshal([]byte(c.owner.runCLI(0, "status", c.path, "--json", "--wait", "--timeout", testcluster.Timeout.String())), &report))
		return report.Cursor == c.owner.getSeq()
	})
}

// testMovesBetweenCopies moves files to their own paths in another copy of the namespace (T246).
func testMovesBetweenCopies(t *testing.T, ana, ben *device) {
	files := map[string]string{}
	for _, name := range strings.Fields("renamed to-drive from-drive in-place to-stopped new-mtime") {
		files[name] = name
		ben.saveRemoteFile(name, name)
	}
	ana.startDrive()
	first, second := ana.startSyncedCopy("first"), ana.startSyncedCopy("second")
	// Files that were saved through the API have another mtime in each copy, so a move would commit that.
	ana.runShell(`cd ~/first; touch -d 2020-01-01 *; printf authored > authored; printf downloaded > downloaded; printf moved > unmoved; mkdir empty`)
	waitForAll := func() {
		for range 2 { // The second round receives the commits of the first.
			first.waitUntilSynced()
			second.waitUntilSynced()
			ana.waitUntilSynced()
		}
	}
	waitForAll()
	ana.runShell(`cd ~/first; mv unmoved moved`)
	files["authored"], files["downloaded"], files["moved"] = "authored", "downloaded", "moved"
	waitForAll()

	seq := ana.getSeq()
	ana.runShell(`mv ~/first/renamed ~/first/empty ~/second; mv ~/first/to-drive .; mv from-drive ~/first; cp -p ~/second/in-place .; rm ~/second/in-place`)
	waitForAll()
	require.Equal(t, files, ben.readRemoteFiles())
	require.Equal(t, seq, ana.getSeq(), "no move commits anything")
	require.FileExists(t, filepath.Join(first.path, "renamed"))

	// The destination commits only the mtime (T362).
	ana.runShell(`cp ~/first/new-mtime .`)
	first.stop()
	ana.runShell(`rm ~/first/new-mtime`)
	ana.waitUntilSynced()
	first = ana.startSyncedCopy("first")
	waitForAll()
	require.Equal(t, files, ben.readRemoteFiles())

	// Each of these has a recent ctime in the other copies. The overwrite of "to-drive" cancels only one deletion.
	ana.runShell(`rm ~/second/authored ~/second/moved ~/first/to-drive downloaded`)
	for _, name := range strings.Fields("authored moved to-drive downloaded") {
		delete(files, name)
	}
	waitForAll()
	require.Equal(t, files, ben.readRemoteFiles())

	second.stop()
	ana.runShell(`mv to-stopped ~/second; rm ~/first/renamed`)
	delete(files, "renamed")
	first.waitUntilSynced()
	ana.waitUntilSynced()
	require.Equal(t, files, ben.readRemoteFiles())
	content, err := os.ReadFile(ana.getPath("to-stopped"))
	require.NoError(t, err)
	require.Equal(t, "to-stopped", string(content))
}

// testMovesToLaggingCopy moves files to a copy that has not received them (T360), and to one that restarts before the source asks it (T361).
func testMovesToLaggingCopy(t *testing.T, ana, ben *device) {
	ana.startDrive()
	synced := ana.startSyncedCopy("synced")
	ana.runShell(`printf 1 > edited; printf 1 > restarted; printf 1 > deleted`)
	ana.waitUntilSynced()
	synced.waitUntilSynced()

	synced.stop()
	ana.runShell(`printf 22 > created; printf 22 > unreceived`)
	ana.waitUntilSynced()
	ana.runShell(`mv created ~/synced; mkdir ~/synced/other; printf 33 > ~/synced/other/unreceived; rm unreceived`)
	ana.waitUntilSynced()
	files := map[string]string{"edited": "1", "created": "22", "restarted": "1", "deleted": "1"}
	require.Equal(t, files, ben.readRemoteFiles())

	// The destination finds the server's version of "edited" and "adopted" on its disk while the source is stopped.
	source := ana.startSyncedCopy("source")
	ana.runShell(`cd ~/source; printf 333 > edited; printf 333 > adopted`)
	source.waitUntilSynced()
	source.stop()
	ana.runShell(`cd ~/source; mv edited adopted restarted ~/synced; rm deleted`)
	ana.startSyncedCopy("synced").stop()
	ana.startSyncedCopy("synced")
	ana.startSyncedCopy("source", "--confirm") // It confirms only the deletion of "deleted" (T365).
	files = map[string]string{"edited": "333", "adopted": "333", "created": "22", "restarted": "1", "other/unreceived": "33"}
	require.Equal(t, files, ben.readRemoteFiles())
}

// testMoveOfUnsentSave moves a save that the offline source has not committed, so that the destination commits it (T366).
func testMoveOfUnsentSave(t *testing.T, ana, ben *device) {
	ana.startDrive()
	ana.writeFile("cut", "1")
	ana.waitUntilSynced()
	ana.prepareCommand = func(command *exec.Cmd) { command.Env = append(command.Env, "TESSERA_URL="+ana.cluster.Gateways[0]) }
	synced := ana.startSyncedCopy("synced") // It stays connected.
	ana.disconnect()
	ana.writeFile("cut", "22")
	testcluster.WaitUntil(t, "the drive has scanned the save", func() bool { return ana.getStatus().PendingCount > 0 })
	ana.runShell(`sleep 1; mv cut ~/synced`) // The delay lets the drive hash the save. The result must not depend on it.
	synced.waitUntilSynced()
	ana.link.setConnected(true)
	ana.waitUntilSynced()
	require.Equal(t, map[string]string{"cut": "22"}, ben.readRemoteFiles())
}
