package sync

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
)

// mountVolume mounts a tmpfs at path until unmount is called or the test ends. It skips the test without the privilege.
func (d *device) mountVolume(path string, sizeMiB int) (unmount func()) {
	d.runShell("mkdir -p " + path)
	path = filepath.Join(d.root, path)
	if err := syscall.Mount("tmpfs", path, "tmpfs", 0, fmt.Sprintf("size=%dm", sizeMiB)); err != nil {
		prerequisite.ReportMissing(d.t, "cannot mount a tmpfs: %v", err)
	}
	unmount = func() { _ = syscall.Unmount(path, syscall.MNT_DETACH) }
	d.t.Cleanup(unmount)
	return unmount
}

var volumeScenarios = map[string]scenario{
	"replaced root pauses sync until it returns": func(t *testing.T, ana, ben *device) {
		ana.runShell("seq 1000 | split -l 1 -a 4")
		startBoth(ana, ben)
		seq := ana.getSeq()
		for _, fill := range []string{"true", "touch root/unrelated"} {
			ana.runShell("cd ..; mv root moved; mkdir root; " + fill)
			require.Contains(t, ana.waitForState(status.Paused).Reason, "unmounted")
			ana.runShell("cd ..; rm -r root; mv moved root")
			requireConvergence(ana, ben)
		}
		require.Equal(t, seq, ana.getSeq())
	},
	"mount over a synced directory pauses sync": func(t *testing.T, ana, ben *device) {
		ana.runShell("mkdir d; touch d/f")
		startBoth(ana, ben)
		ana.stopSync()
		unmount := ana.mountVolume("d", 16)
		ana.startSync()
		ana.waitForState(status.Paused)
		unmount()
		requireConvergence(ana, ben)
		require.Equal(t, "f\n", ben.runShell("ls d"))
	},
	"nested volume syncs and its absence pauses sync": func(t *testing.T, ana, ben *device) {
		unmount := ana.mountVolume("d", 16)
		ben.runShell("mkdir d f; echo r1 > f/g")
		startBoth(ana, ben)
		ben.runShell("mv f d/")
		requireConvergence(ana, ben)
		unmount()
		ana.waitForState(status.Paused)
		require.Equal(t, "f\n", ben.runShell("ls d"))
		ana.runCLI(0, "resolve", "--confirm-deletes", ana.root)
		requireConvergence(ana, ben)
		require.Empty(t, ben.runShell("ls d"))
	},
	"full volume is reported and sync catches up": func(t *testing.T, ana, ben *device) {
		ben.mountVolume(".", 32)
		ana.runShell("echo r1 > f")
		startBoth(ana, ben)
		ben.runShell("head -c 24000000 /dev/zero > .tessera/filler")
		ana.runShell("head -c 12000000 /dev/urandom > f")
		require.Contains(t, ben.waitForState(status.Blocked).Blocked[0].Reason, "ENOSPC")
		ben.stopSync()
		require.Equal(t, "r1\n", ben.runShell("cat f; cat /dev/zero >> .tessera/filler 2>/dev/null || true"))
		ben.startSync()
		require.Contains(t, ben.waitForState(status.Paused).Reason, "ENOSPC")
		ben.runShell("rm .tessera/filler")
		requireConvergence(ana, ben)
		require.Equal(t, 2, ana.countRevisions("f"))
	},
	"corrupt state is rebuilt": func(t *testing.T, ana, _ *device) {
		ana.runShell("echo r1 > f")
		ana.syncOnce(0)
		ana.syncOnce(0)
		ana.runShell(`for file in .tessera/state/*.sst; do head -c 2000 /dev/urandom 1<> $file; done`)
		require.Contains(t, ana.syncOnce(0), "rebuilding")
		require.Equal(t, 1, ana.countRevisions("f"))
	},
	"files restored in place revert nothing": func(t *testing.T, ana, _ *device) {
		ana.runShell("echo r1 > f; echo r1 > kept; touch -d 2020-01-01 f; cp -p f ../backup")
		ana.syncOnce(0)
		ana.runShell("echo r2 > f; echo r2 > added")
		ana.syncOnce(0)
		ana.runShell("cp -p ../backup f; rm added")
		require.Contains(t, ana.syncOnce(0), "restored from a backup")
		require.Equal(t, "r2\nr2\n", ana.runShell("cat f added; cp -p ../backup f"))
		ana.syncOnce(0, "--confirm")
		require.Equal(t, 3, ana.countRevisions("f"))
	},
	"mass deletion needs confirmation": func(t *testing.T, ana, _ *device) {
		ana.runShell("seq 100 | split -l 1")
		ana.syncOnce(0)
		seq := ana.getSeq()
		ana.runShell("rm *")
		require.Contains(t, ana.syncOnce(1), "100 files were deleted")
		require.Equal(t, seq, ana.getSeq())
		require.Contains(t, ana.syncOnce(0, "--confirm"), "\n0 entries")
	},
}
