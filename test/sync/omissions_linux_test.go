package sync

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func listItemPaths(items []status.Item) (paths []string) {
	for _, item := range items {
		paths = append(paths, item.Path)
	}
	return paths
}

// moveToVolume puts the root in a directory that mount binds to its mount point, until unmount.
func (d *device) moveToVolume() (mount func(volumeName string), unmount func()) {
	mountPoint := d.root
	d.root = filepath.Join(mountPoint, "Films")
	unmount = func() { _ = syscall.Unmount(mountPoint, syscall.MNT_DETACH) }
	d.t.Cleanup(unmount)
	return func(volumeName string) {
		volumePath := filepath.Join(filepath.Dir(mountPoint), volumeName)
		require.NoError(d.t, os.MkdirAll(volumePath, 0o755))
		if err := syscall.Mount(volumePath, mountPoint, "", syscall.MS_BIND, ""); err != nil {
			prerequisite.ReportMissing(d.t, "cannot bind a directory: %v", err)
		}
	}, unmount
}

func TestHomeDirectoryIsNotUploadedToAnotherCluster(t *testing.T) {
	first, _ := createDevices(t, testcluster.Start(t, localcluster.Options{}))
	second, _ := createDevices(t, testcluster.Start(t, localcluster.Options{}))
	first.namespace = api.DeriveHomeNamespaceID("ana")
	first.syncScript("echo r1 > private")
	second.namespace, second.root = first.namespace, first.root
	require.Contains(t, second.syncOnce(1), "another cluster")
	require.Empty(t, second.listRemotePaths())
	first.syncOnce(0)
}

var omissionScenarios = map[string]scenario{
	"first merge reports the entries that it omits": func(t *testing.T, ana, ben *device) {
		ana.syncScript("mkdir -p jobs/a; echo r1 > jobs/a/notes")
		ben.runShell("mkdir -p jobs/a; mkfifo jobs/a/pipe")
		require.Contains(t, ben.syncOnce(1), "jobs/a/pipe")
	},
	"saves in a dropped selection block until they are selected": func(t *testing.T, ana, ben *device) {
		ana.syncScript("mkdir edit footage; for name in edit/cut edit/old edit/same footage/a footage/b; do echo r1 > $name; done")
		ben.syncOnce(0)
		ben.runCLI(0, "select", ben.root, "--only", "footage/a")
		ben.runShell("echo r2 > edit/cut")
		require.Contains(t, ben.syncOnce(1), "edit/cut")
		ana.syncScript("echo r2 > edit/old")
		ben.startSync()
		ben.runShell("echo r1 > edit/new; echo r2 > footage/b; echo r1 > private; chmod g+w edit/same")
		require.Equal(t, []string{"edit/cut", "edit/new", "footage/b"}, listItemPaths(ben.waitForState(status.Blocked).Blocked))
		ben.runCLI(0, "select", ben.root, "--exclude", "edit", "--only", "footage")
		ben.waitForState(status.Synced)
		ben.stopSync()
		report := ben.getStatus()
		require.Equal(t, status.Synced, report.State)
		require.Subset(t, listItemPaths(report.LocalOnly), []string{"edit/cut", "edit/new"})
	},
	"start before the volume is mounted pauses": func(t *testing.T, ana, ben *device) {
		ana.syncScript("mkdir rushes; echo r1 > rushes/a; echo r1 > cut")
		mount, unmount := ben.moveToVolume()
		mount("volume")
		ben.syncOnce(0, "--exclude", "rushes")
		unmount()
		require.Contains(t, ben.syncOnce(1), "not mounted")
		ben.startSync()
		require.Contains(t, ben.waitForState(status.Paused).Reason, "not mounted")
		require.NoDirExists(t, ben.root)
		mount("volume")
		ben.requireLocalPaths("cut")
	},
	"another volume at the mount point needs confirmation": func(t *testing.T, ana, ben *device) {
		ana.syncScript("echo r1 > cut")
		mount, unmount := ben.moveToVolume()
		mount("volume")
		ben.syncOnce(0)
		require.NoError(t, os.RemoveAll(ben.root))
		ben.startSync() // A directory that was deleted from its volume is downloaded again.
		ben.requireLocalPaths("cut")
		ben.stopSync()
		unmount()
		mount("other")
		ben.startSync()
		ben.waitForState(status.Paused)
		ben.stopSync()
		require.NoDirExists(t, ben.root)
		ben.startSync("--confirm")
		ben.requireLocalPaths("cut")
	},
}
