package sync

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestMovesBetweenSyncedDirectories(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{})
	for name, run := range map[string]scenario{
		"suspended process": testMoveToASuspendedProcess,
		"stopped process":   testMoveToAStoppedProcess,
		"stopped process, other volume": func(t *testing.T, films, archive *device) {
			archive.useOtherVolume()
			testMoveToAStoppedProcess(t, films, archive)
		},
		"other user":                         testMoveToAnotherUsersNamespace,
		"ignored path":                       testMoveToAnIgnoredPathOfAnotherProcess,
		"one process, other volume":          testMoveToAnotherVolumeOfOneProcess,
		"copy of an upload without an mtime": testCopyOfAFileWithoutAnMtimeDelaysNoDeletion,
		"older links and copies":             testOlderLinksAndCopiesDelayNoDeletion,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			films, _ := createDevices(t, cluster)
			archive, _ := createDevices(t, cluster)
			films.syncScript("mkdir job; echo master > job/master; echo clip > clip; echo notes > notes")
			run(t, films, archive)
		})
	}
}

func (d *device) useOtherVolume() {
	root, err := os.MkdirTemp("/dev/shm", "tessera-test-")
	require.NoError(d.t, err)
	d.root = root
	d.t.Cleanup(func() { _ = os.RemoveAll(root) })
}

func testMoveToASuspendedProcess(t *testing.T, films, archive *device) {
	films.startSync("--delete-delay", "0")
	archive.syncOnce(0)
	archive.startSync()
	archive.waitForState(status.Synced)
	archive.sendSignal(syscall.SIGSTOP)
	_, err := syscall.Wait4(archive.process.Process.Pid, nil, syscall.WUNTRACED, nil)
	require.NoError(t, err)
	films.runShell("mv clip '" + archive.root + "'; rm notes")
	films.waitForReport("only the move waits", func(report status.Report) bool {
		return len(report.Pending) == 1 && report.Pending[0].Reason != "deleted here"
	})
	require.ElementsMatch(t, []string{"job", "job/master", "clip"}, films.listRemotePaths())
	archive.sendSignal(syscall.SIGCONT)
	films.waitForState(status.Synced)
	require.Equal(t, []string{"clip"}, archive.listRemotePaths())
}

func testMoveToAStoppedProcess(t *testing.T, films, archive *device) {
	archive.syncOnce(0)
	films.runShell("mv job clip '" + archive.root + "'; rm notes")
	require.Contains(t, films.syncOnce(1), archive.root)
	require.ElementsMatch(t, []string{"job", "job/master", "clip"}, films.listRemotePaths())
	archive.syncOnce(0)
	films.syncOnce(0)
	require.Empty(t, films.listRemotePaths())
}

func testMoveToAnotherUsersNamespace(t *testing.T, films, archive *device) {
	archive.Device = archive.cluster.CreateDevice("cy", "laptop")
	archive.namespace = archive.cluster.CreateNamespace(archive.Client, "private")
	testMoveToAStoppedProcess(t, films, archive)
}

func testMoveToAnIgnoredPathOfAnotherProcess(t *testing.T, films, archive *device) {
	archive.syncScript("echo cache/ > .tesseraignore; mkdir cache")
	archive.startSync()
	films.startSync("--delete-delay", "0")
	films.runShell("mv clip '" + archive.root + "/cache'")
	require.Contains(t, films.waitForState(status.Blocked).Blocked[0].Reason, "cache/clip")
	films.runCLI(0, "resolve", films.root, "--confirm-deletes")
	films.waitForState(status.Synced)
	require.NotContains(t, films.listRemotePaths(), "clip")
}

func testMoveToAnotherVolumeOfOneProcess(t *testing.T, films, archive *device) {
	archive.useOtherVolume()
	films.runShell("mv clip '" + archive.root + "'")
	writer, err := os.OpenFile(archive.root+"/clip", os.O_WRONLY, 0) // It is not uploaded while it is open.
	require.NoError(t, err)
	films.runShell("rm notes")
	films.startSync(archive.namespace.String(), archive.root, "--delete-delay", "0")
	testcluster.WaitUntil(t, "the deletion of notes is committed", func() bool { return len(films.listRemotePaths()) < 4 })
	require.Contains(t, films.listRemotePaths(), "clip")
	require.NoError(t, writer.Close())
	films.waitForState(status.Synced)
	require.Equal(t, []string{"clip"}, archive.listRemotePaths())
}

func testOlderLinksAndCopiesDelayNoDeletion(t *testing.T, films, archive *device) {
	other, _ := createDevices(t, films.cluster)
	for _, current := range []*device{films, archive, other} {
		current.syncScript("echo cache/ > .tesseraignore; mkdir cache; ln '" + films.root + "/clip' cache/; cp -p '" + films.root + "/notes' cache/; cp -p cache/notes copy")
	}
	other.runCLI(0, "rm", other.namespace.String()+":copy")
	films.startSync(archive.namespace.String(), archive.root, "--delete-delay", "0")
	films.waitForState(status.Synced)
	films.runShell("touch cache/new '" + archive.root + "/cache/new'; rm clip notes")
	films.waitForState(status.Synced)
	require.ElementsMatch(t, []string{".tesseraignore", "copy", "job", "job/master"}, films.listRemotePaths())
}

func testCopyOfAFileWithoutAnMtimeDelaysNoDeletion(t *testing.T, films, archive *device) {
	archive.useOtherVolume()
	_, err := archive.WriteFile(t.Context(), archive.namespace, "logo", 0, []byte("logo"))
	require.NoError(t, err)
	archive.startSync()
	archive.waitForFile("logo")
	films.syncScript("cp -p '" + archive.root + "/logo' .")
	films.syncScript("rm logo")
}
