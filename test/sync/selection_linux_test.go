package sync

import (
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/status"
)

// requireLocalPaths waits until the client is synced at the end of the journal, and compares its entries.
func (d *device) requireLocalPaths(expected ...string) {
	d.t.Helper()
	d.waitForReport("the journal is applied", func(report status.Report) bool { return report.State == status.Synced && report.Cursor == d.getSeq() })
	require.ElementsMatch(d.t, append(expected, "."), slices.Collect(maps.Keys(d.describeTree())))
}

func (d *device) syncScript(script string) {
	d.t.Helper()
	d.runShell(script)
	d.syncOnce(0)
}

var selectionScenarios = map[string]scenario{
	"include-only list follows renames and changes without a restart": func(t *testing.T, ana, ben *device) {
		ana.syncScript("mkdir -p year/one/raw year/two; for name in top year/notes year/one/cut year/one/raw/f year/two/cut; do echo r1 > $name; done")
		ben.startSync("--only", "year/one", "--exclude", "year/one/raw")
		ben.requireLocalPaths("year", "year/one", "year/one/cut")
		ana.syncScript("mv year archive; echo r1 > archive/one/new; mkdir other")
		ben.requireLocalPaths("archive", "archive/one", "archive/one/cut", "archive/one/new")
		seq := ana.getSeq()
		require.Contains(t, ben.runCLI(2, "select", ben.root, "--only", "archive/typo"), "no entry")
		require.Contains(t, ben.runCLI(0, "select", ben.root, "--only", "archive/two"), "archive/two")
		ben.runShell("rm -r archive/one; echo r1 > private")
		ben.requireLocalPaths("archive", "archive/two", "archive/two/cut", "private")
		ben.stopSync()
		ben.runShell("rm private")
		ben.runCLI(0, "select", ben.root, "--all", "--include", "archive/one/raw")
		startBoth(ana, ben)
		require.Equal(t, seq, ana.getSeq())
	},
	"subdirectory syncs both ways and follows moves across its boundary": func(t *testing.T, ana, ben *device) {
		ana.syncScript("mkdir -p year/job/leaving outside/deep; for name in top year/job/cut year/job/leaving/f outside/deep/g; do echo $name > $name; done")
		remote := ben.namespace.String() + ":year/job"
		ben.prepareCommand = func(command *exec.Cmd) {
			if index := slices.Index(command.Args, ben.namespace.String()); index >= 0 {
				command.Args[index] = remote
			}
		}
		ben.startSync()
		ben.requireLocalPaths("cut", "leaving", "leaving/f")
		ana.runCLI(0, "lock", ana.namespace.String()+":outside/deep/g")
		ana.syncScript("mv year/job/leaving .; mv outside year/job/arrived; mv top year/job/arrived/deep/; mv year archive; touch unrelated")
		ben.requireLocalPaths("cut", "arrived", "arrived/deep", "arrived/deep/g", "arrived/deep/top")
		require.Equal(t, 1, ben.getStatus().LockedCount)
		ana.runCLI(0, "unlock", ana.namespace.String()+":archive/job/arrived/deep/g")
		ben.runShell("echo r2 > cut; echo r1 > new")
		ben.waitForState(status.Synced)
		require.Contains(t, ben.runCLI(0, "log", filepath.Join(ben.root, "cut")), "archive/job/cut")
		ana.syncOnce(0)
		require.Equal(t, "r2\nr1\nyear/job/leaving/f\n", ana.runShell("cat archive/job/cut archive/job/new leaving/f"))

		seq, expected := ana.getSeq(), ben.describeTree()
		ana.runCLI(0, "rm", "-r", ana.namespace.String()+":archive")
		require.Contains(t, ben.waitForState(status.Offline).Reason, "no longer on the server")
		ben.stopSync()
		_, err := ana.Restore(t.Context(), client.Location{Namespace: ana.namespace, Path: "archive", Seq: seq})
		require.NoError(t, err)
		seq = ana.getSeq()
		ben.syncOnce(0)
		require.Equal(t, expected, ben.describeTree())
		require.Equal(t, seq, ana.getSeq())
		remote = ben.namespace.String() + ":leaving"
		require.Contains(t, ben.syncOnce(1), "is synced with")
	},
}
