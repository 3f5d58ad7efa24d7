package sync

import (
	"log/slog"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
)

// forgetMounts removes from the state what version 1 did not record.
func (d *device) forgetMounts() {
	database, err := statedb.Open(vfs.Default, filepath.Join(d.root, ".tessera/state"), slog.Default())
	require.NoError(d.t, err)
	state, err := database.Load()
	require.NoError(d.t, err)
	state.PresenceTime = 0
	for node := range state.Trees.All() {
		node.SetFlag(tree.MountPoint, false)
		state.Trees.MarkChanged(node)
	}
	require.NoError(d.t, database.Save(state, true))
	require.NoError(d.t, database.Close())
}

// mountImage replaces the volume at "card" with a filesystem image beside the root. It skips the test without the privilege.
func (d *device) mountImage(name string) {
	target := filepath.Join(d.root, "card")
	unmount := func() { _ = exec.Command("umount", "--lazy", target).Run() }
	unmount()
	if output, err := exec.Command("mount", "-o", "loop", filepath.Join(d.root, "..", name), target).CombinedOutput(); err != nil {
		prerequisite.ReportMissing(d.t, "cannot mount an image: %v: %s", err, output)
	}
	d.t.Cleanup(unmount)
}

var replacedVolumeScenarios = map[string]scenario{
	"bind mount that is missing at the first start after an upgrade pauses sync": func(t *testing.T, ana, _ *device) {
		ana.runShell("mkdir -p ../footage job/d renamed; echo r1 > ../footage/f; echo r1 > renamed/f")
		unmount := ana.bindMount("../footage", "job/d")
		ana.syncOnce(0)
		seq := ana.getSeq()
		unmount()
		ana.forgetMounts()
		ana.runShell("mv renamed other; mkdir renamed")
		for range 2 {
			require.Contains(t, ana.syncOnce(1), `"job/d"`)
		}
		require.Equal(t, seq, ana.getSeq())
		ana.bindMount("../footage", "job/d")
		ana.syncOnce(0)
		require.ElementsMatch(t, []string{"job", "job/d", "job/d/f", "other", "other/f", "renamed"}, ana.listRemotePaths())
	},
	"another volume with the same root identity pauses sync": func(t *testing.T, ana, _ *device) {
		if _, err := exec.LookPath("mkfs.ext4"); err != nil {
			prerequisite.ReportMissing(t, "%v", err)
		}
		ana.runShell("mkdir card; truncate -s 16M ../first; mkfs.ext4 -q ../first; cp ../first ../second")
		ana.mountImage("second")
		ana.runShell("mkdir card/CLIP; echo second > card/CLIP/C0001")
		ana.mountImage("first")
		ana.runShell("mkdir card/CLIP; echo first > card/CLIP/C0001; echo first > card/CLIP/C0002")
		ana.syncOnce(0)
		seq := ana.getSeq()
		ana.mountImage("second")
		require.Contains(t, ana.syncOnce(1), "paused")
		ana.mountImage("first")
		ana.startSync()
		ana.waitForState(status.Synced)
		ana.mountImage("second")
		ana.waitForState(status.Paused)
		ana.stopSync()
		require.Equal(t, seq, ana.getSeq())
		ana.mountImage("first")
		ana.runShell("mv card/CLIP card/day1; rm card/day1/C0002")
		ana.syncOnce(0)
		require.ElementsMatch(t, []string{"card", "card/lost+found", "card/day1", "card/day1/C0001"}, ana.listRemotePaths())
	},
}
