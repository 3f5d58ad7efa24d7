package drive

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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
	owner   *device
	path    string
	process *os.Process
	stop    func()
}

func (d *device) startSyncedCopy(name string, flags ...string) syncedCopy {
	started := d.launchSyncedCopy(name, flags...)
	started.waitUntilSynced()
	return started
}

func (d *device) launchSyncedCopy(name string, flags ...string) syncedCopy {
	path := filepath.Join(d.home, name)
	process := d.newCommand(append([]string{"sync", d.namespace.String(), path}, flags...)...)
	require.NoError(d.t, process.Start())
	d.t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	testcluster.WaitUntil(d.t, "sync is running", func() bool { return ipc.IsListening(path) })
	return syncedCopy{d, path, process.Process, func() {
		require.NoError(d.t, process.Process.Signal(syscall.SIGTERM))
		require.NoError(d.t, process.Wait())
	}}
}

func (c syncedCopy) waitUntilSynced() {
	testcluster.WaitUntil(c.owner.t, "the directory is at the end of the journal", func() bool {
		var report status.Report
		require.NoError(c.owner.t, json.Unmarshal([]byte(c.owner.runCLI(0, "status", c.path, "--json", "--wait", "--timeout", testcluster.Timeout.String())), &report))
		return report.Cursor == c.owner.getSeq()
	})
}

func runScenarios(t *testing.T, scenarios map[string]scenario) {
	t.Parallel()
	cluster := startCluster(t)
	for name, run := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ana, ben := createDevices(t, cluster, strings.ToLower(name))
			run(t, ana, ben)
		})
	}
}

func TestSecondCopies(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"SyncedProjectIsASymlink": testSyncedProjectIsASymlink,
		"MovesBetweenCopies":      testMovesBetweenCopies,
		"MovesToLaggingCopy":      testMovesToLaggingCopy,
		"RenamesBetweenCopies":    testRenamesBetweenCopies,
		"MovesToRestartedCopy":    testMovesToRestartedCopy,
		"MoveOfUnsentSave":        testMoveOfUnsentSave,
		"CopyOfAnotherUser":       testCopyOfAnotherUser,
	})
}

// waitUntilBlocked returns once the directory at path has nothing left to do, and exactly expectedPaths are blocked.
func (d *device) waitUntilBlocked(path string, expectedPaths ...string) {
	d.t.Helper()
	testcluster.WaitUntil(d.t, fmt.Sprint(path, " blocks ", expectedPaths), func() bool {
		var report status.Report
		require.NoError(d.t, json.Unmarshal([]byte(d.runCLI(0, "status", path, "--json")), &report))
		return report.State == status.Blocked && slices.EqualFunc(report.Blocked, expectedPaths, func(item status.Item, path string) bool { return item.Path == path })
	})
}

// testSyncedProjectIsASymlink runs sync beside mount (T363).
func testSyncedProjectIsASymlink(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("day1/clip", "clip")
	ben.saveRemoteFile("deleted", "deleted")
	synced := ana.startSyncedCopy("synced")
	ana.startDrive()
	requireSymlink := func() {
		target, err := os.Readlink(ana.root)
		require.NoError(t, err)
		require.Equal(t, synced.path, target)
	}
	requireSymlink()
	ana.runShell(`! mv day1 ~/synced/day1; rm deleted; printf saved > saved`)
	ana.runCLI(0, "status", ana.mountpoint, "--wait")
	ben.requireRemoteFiles(map[string]string{"day1/clip": "clip", "saved": "saved"})

	synced.stop()
	ana.stopDrive()
	ana.startDrive()
	requireSymlink()
	require.Contains(t, ana.runCLI(0, "status", ana.mountpoint), "tessera sync is not running")
	require.NoError(t, os.RemoveAll(synced.path))
	ana.stopDrive()
	ana.startDrive()
	requireSymlink() // X581: the directory may be on a disk that is unplugged.
	ana.stopDrive()
	require.NoError(t, os.Remove(filepath.Join(ana.cacheDirectory, "tessera-drive", "links", ana.namespace.String())))
	ana.startDrive()
	testcluster.WaitUntil(t, "the project is on the drive", func() bool {
		content, _ := os.ReadFile(ana.getPath("saved"))
		return string(content) == "saved"
	})
}

// testMovesBetweenCopies moves files to their own paths in another copy of the namespace (T246, T362, T364).
func testMovesBetweenCopies(t *testing.T, ana, ben *device) {
	files := map[string]string{}
	for _, name := range strings.Fields("renamed to-drive from-drive in-place new-mtime skipped deleted cut.prproj cut.prlock") {
		files[name] = name
		ben.saveRemoteFile(name, name)
	}
	ana.startDrive()
	ana.waitUntilSynced()
	synced := ana.startSyncedCopy("synced")
	ana.runShell(`cd ~/synced; mv to-drive "$0"; mv "$0/from-drive" .; cp -p in-place new-mtime "$0"; touch "$0/new-mtime"; rm skipped cut.prlock`)
	delete(files, "cut.prlock")
	ana.waitUntilBlocked(ana.root, "from-drive")
	ana.waitUntilBlocked(synced.path, "skipped", "to-drive")
	ana.runShell(`rm ~/synced/in-place`)
	ana.waitUntilBlocked(synced.path, "in-place", "skipped", "to-drive")
	require.Equal(t, files, ben.readRemoteFiles())
	for _, path := range []string{ana.root, synced.path} {
		ana.runCLI(0, "resolve", path, "--restore-deletes")
	}
	ana.waitUntilSynced()
	synced.waitUntilSynced()
	require.Equal(t, files, ben.readRemoteFiles())

	// A confirmed deletion stays, whatever has happened to the counterpart (T420), and does not wait for the other client (T422).
	ana.runShell(`chmod 600 ~/synced/deleted; chmod 644 ~/synced/deleted`)
	require.NoError(t, synced.process.Signal(syscall.SIGSTOP))
	ana.runShell(`rm deleted`)
	ana.waitUntilBlocked(ana.root, "deleted")
	ana.runCLI(0, "resolve", ana.root, "--confirm-deletes")
	ana.waitUntilSynced()
	require.NoError(t, synced.process.Signal(syscall.SIGCONT))
	synced.waitUntilSynced()
	delete(files, "deleted")
	require.Equal(t, files, ben.readRemoteFiles())
	require.NoFileExists(t, filepath.Join(synced.path, "deleted"))
}

// testMovesToLaggingCopy moves files to a copy that has not received them (T360), while the source is stopped and then starts with --confirm (T365).
func testMovesToLaggingCopy(t *testing.T, ana, ben *device) {
	source := ana.startSyncedCopy("source")
	ana.runShellAt(source.path, `printf 1 > edited; printf 1 > copied`)
	source.waitUntilSynced()
	ana.startSyncedCopy("synced").stop()
	ana.runShellAt(source.path, `printf 22 > edited; printf 22 > created; printf 22 > unreceived`)
	source.waitUntilSynced()
	source.stop()
	ana.runShellAt(source.path, `mv edited ~/synced; cp created copied ~/synced; rm created copied unreceived`)
	source = ana.launchSyncedCopy("source", "--confirm")
	ana.waitUntilBlocked(source.path, "copied", "created")
	require.Equal(t, map[string]string{"edited": "22", "created": "22", "copied": "1"}, ben.readRemoteFiles())
	require.FileExists(t, filepath.Join(source.path, "edited"), "a rename onto the counterpart needs no confirmation")
}

// testRenamesBetweenCopies renames entries onto their own paths in a running and a stopped copy (T246). That needs no confirmation.
func testRenamesBetweenCopies(t *testing.T, ana, ben *device) {
	files := map[string]string{"renamed": "renamed", "to-stopped": "to-stopped"}
	first, second := ana.startSyncedCopy("first"), ana.startSyncedCopy("second")
	waitForBoth := func() {
		for range 2 { // The second round receives the commits of the first.
			first.waitUntilSynced()
			second.waitUntilSynced()
		}
	}
	ana.runShellAt(first.path, `printf renamed > renamed; printf to-stopped > to-stopped; mkdir empty`)
	waitForBoth()
	seq := ana.getSeq()
	ana.runShellAt(first.path, `mv renamed empty ~/second`)
	waitForBoth()
	second.stop()
	ana.runShellAt(first.path, `mv to-stopped ~/second`)
	first.waitUntilSynced()
	require.Equal(t, files, ben.readRemoteFiles())
	require.Equal(t, seq, ana.getSeq(), "no move commits anything")
	require.FileExists(t, filepath.Join(first.path, "renamed"))
	require.FileExists(t, filepath.Join(first.path, "to-stopped"))
	require.DirExists(t, filepath.Join(first.path, "empty"))
}

// testMovesToRestartedCopy moves files to a copy that has not received them (T360), and to one that restarts before the source asks it (T361).
func testMovesToRestartedCopy(t *testing.T, ana, ben *device) {
	source, synced := ana.startSyncedCopy("source"), ana.startSyncedCopy("synced")
	ana.runShellAt(source.path, `printf 1 > edited; printf 1 > restarted; printf 1 > deleted`)
	source.waitUntilSynced()
	synced.waitUntilSynced()

	synced.stop()
	ana.runShellAt(source.path, `printf 22 > created; printf 22 > unreceived`)
	source.waitUntilSynced()
	ana.runShellAt(source.path, `mv created ~/synced; mkdir ~/synced/other; printf 333 > ~/synced/other/unreceived; rm unreceived`)
	source.waitUntilSynced()
	require.Equal(t, map[string]string{"edited": "1", "created": "22", "restarted": "1", "deleted": "1"}, ben.readRemoteFiles())

	// The destination finds the server's version of "edited" and "adopted" on its disk while the source is stopped.
	ana.runShellAt(source.path, `printf 333 > edited; printf 333 > adopted`)
	source.waitUntilSynced()
	source.stop()
	ana.runShellAt(source.path, `mv edited adopted restarted ~/synced; rm deleted`)
	ana.startSyncedCopy("synced").stop()
	ana.startSyncedCopy("synced")
	source = ana.launchSyncedCopy("source", "--confirm")
	ana.waitUntilBlocked(source.path, "deleted") // It cannot be told from a move (T364).
	ana.runCLI(0, "resolve", source.path, "--confirm-deletes")
	source.waitUntilSynced()
	require.Equal(t, map[string]string{"edited": "333", "adopted": "333", "created": "22", "restarted": "1", "other/unreceived": "333"}, ben.readRemoteFiles())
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

// testCopyOfAnotherUser has two users on one computer, as in the demo (T420, T421).
func testCopyOfAnotherUser(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("deleted", "deleted")
	ben.saveRemoteFile("renamed", "renamed")
	ben.home = ana.home
	own, other := ana.startSyncedCopy("ana"), ben.startSyncedCopy("ben")
	ana.runShellAt(own.path, `cp -p ../ben/deleted ../copy; mv ../copy ../ben/deleted; rm deleted; mv renamed ../ben`)
	own.waitUntilSynced()
	other.waitUntilSynced()
	require.Equal(t, map[string]string{"renamed": "renamed"}, ben.readRemoteFiles())
}
