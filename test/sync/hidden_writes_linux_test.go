package sync

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
)

// moveRootToTmpfs replaces the empty root of d with a directory in /dev/shm.
func (d *device) moveRootToTmpfs() {
	root, err := os.MkdirTemp("/dev/shm", "sync")
	if err != nil {
		prerequisite.ReportMissing(d.t, "no tmpfs: %v", err)
	}
	d.t.Cleanup(func() { os.RemoveAll(root) })
	d.root = root
}

// mountOverlay mounts an overlayfs on the root of d. It skips the test without the privilege.
func (d *device) mountOverlay() {
	options := "lowerdir=" + d.t.TempDir() + ",upperdir=" + d.t.TempDir() + ",workdir=" + d.t.TempDir()
	if err := syscall.Mount("overlay", d.root, "overlay", 0, options); err != nil {
		prerequisite.ReportMissing(d.t, "cannot mount an overlayfs: %v", err)
	}
	d.t.Cleanup(func() { _ = syscall.Unmount(d.root, syscall.MNT_DETACH) })
}

// mapAndReadFile maps a file with the content "r1\n". On tmpfs, a write that follows the read sets no timestamp.
func (d *device) mapAndReadFile(path string) []byte {
	data := d.mapFile(path)
	require.Equal(d.t, "r1", string(data))
	return data
}

// requireSyncedContent checks that the server has the expected content of "f" as soon as the status is synced.
func (d *device) requireSyncedContent(expected string) {
	d.t.Helper()
	d.runCLI(0, "status", "--wait", "--timeout", "60s", d.root)
	outputPath := filepath.Join(d.t.TempDir(), "f")
	d.runCLI(0, "get", d.namespace.String()+":f", outputPath)
	data, err := os.ReadFile(outputPath)
	require.NoError(d.t, err)
	require.Equal(d.t, expected, string(data))
}

func newOldMappingScenario(prepareRoot func(*device)) scenario {
	return func(t *testing.T, ana, _ *device) {
		prepareRoot(ana)
		ana.runShell("echo r1 > f")
		ana.syncOnce(0)
		data := ana.mapAndReadFile("f")
		ana.startSync("--open-file-timeout", "200ms")
		ana.waitForState(status.Synced)
		for _, version := range []string{"r2", "r3"} {
			copy(data, version)
			ana.requireSyncedContent(version + "\n")
		}
		require.NoError(t, syscall.Munmap(data))
	}
}

var hiddenWriteScenarios = map[string]scenario{
	"synced covers a mapping that is older than the client": newOldMappingScenario(func(*device) {}),
	"synced covers a mapping on tmpfs":                      newOldMappingScenario((*device).moveRootToTmpfs),
	"synced covers a mapping on overlayfs":                  newOldMappingScenario((*device).mountOverlay),
	"mapped write on tmpfs while the client is stopped is synced": func(t *testing.T, ana, _ *device) {
		ana.moveRootToTmpfs()
		ana.runShell("echo r1 > f")
		ana.syncOnce(0)
		require.Equal(t, status.Synced, ana.getStatus().State)
		data := ana.mapAndReadFile("f")
		data[1] = '2'
		require.NoError(t, syscall.Munmap(data))
		require.Equal(t, status.Pending, ana.getStatus().State)
		ana.syncOnce(0)
		ana.requireSyncedContent("r2\n")
	},
	"mapped write on tmpfs is not replaced while polling": func(t *testing.T, ana, ben *device) {
		ben.moveRootToTmpfs()
		ana.runShell("echo r1 > poster.psd")
		ana.startSync()
		ben.startSync("--poll")
		requireConvergence(ana, ben)
		data := ben.mapAndReadFile("poster.psd")
		data[0] = 'b'
		require.NoError(t, syscall.Munmap(data))
		ana.runShell("echo ana > poster.psd")
		ben.waitForContent("poster.psd", "ana\n")
		requireVersions(ana, ben, "ana", "b1")
	},
	"synced covers a write through a new hard link outside the root": func(_ *testing.T, ana, _ *device) {
		ana.runShell("echo r1 > f")
		ana.startSync()
		ana.waitForState(status.Synced)
		ana.runShell("ln f ../outside; echo r2 > ../outside; rm ../outside")
		ana.requireSyncedContent("r2\n")
	},
	"write through a hard link syncs without a status request": func(_ *testing.T, ana, ben *device) {
		ana.runShell("echo r1 > f; ln f g; ln f ../outside")
		startBoth(ana, ben)
		ana.runShell("echo r2 > g")
		ben.waitForContent("f", "r2\n")
		ana.runShell("echo r3 > ../outside")
		ben.waitForContent("f", "r3\n")
		ben.waitForContent("g", "r3\n")
	},
}
