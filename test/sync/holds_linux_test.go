package sync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
)

func newMassChangeScenario(command string) scenario {
	return func(t *testing.T, ana, ben *device) {
		ana.runShell("mkdir d; cd d; seq 100 | split -l 1 --additional-suffix .png")
		ana.syncOnce(0)
		ben.syncOnce(0)
		expected, script := ana.describeTree(), "for f in d/*; do "+command+"; done"
		ana.runShell(script)
		require.Contains(t, ana.syncOnce(1), "100 files were")
		ana.startSync()
		ana.waitForState(status.Blocked)
		ana.runCLI(1, "status", "--wait", ana.root) // It has no timeout, and must not wait for held changes.
		ana.runCLI(0, "resolve", "--restore-deletes", ana.root)
		ana.waitForState(status.Synced)
		ana.stopSync()
		ben.syncOnce(0)
		require.Subset(t, ana.describeTree(), expected)
		require.Subset(t, ben.describeTree(), expected)
		ana.runShell(script)
		ana.syncOnce(0, "--confirm")
		ben.syncOnce(0)
		require.Equal(t, ana.describeTree(), ben.describeTree())
	}
}

var holdScenarios = map[string]scenario{
	"mass rewrite is held":                    newMassChangeScenario("head -c 64 /dev/urandom > $f"),
	"mass rename is held":                     newMassChangeScenario("mv $f $f.locked"),
	"mass rewrite with a rename is held":      newMassChangeScenario("head -c 64 /dev/urandom > $f; mv $f $f.locked"),
	"mass replacement by other files is held": newMassChangeScenario("head -c 64 /dev/urandom > $f.locked; rm $f"),
	"deletion of most bytes is held": func(t *testing.T, ana, _ *device) {
		ana.runShell("seq 100 | split -l 1; truncate -s 40M a.mov b.mov")
		ana.syncOnce(0)
		ana.runShell("rm *.mov")
		require.Contains(t, ana.syncOnce(1), "2 files were deleted")
		ana.syncOnce(0, "--confirm")
	},
	"repeated render and moves are not held": func(t *testing.T, ana, _ *device) {
		for _, script := range []string{
			`mkdir out; for i in $(seq 600); do printf '\211PNG\r\n\032\n1' > out/$i.png; done`,
			`for f in out/*; do printf '\211PNG\r\n\032\n2' > $f; done`, "mv out final", "mkdir v1; mv final/* v1/",
		} {
			ana.runShell(script)
			ana.syncOnce(0)
		}
	},
	"move onto a locked file deletes nothing until the unlock": func(t *testing.T, ana, ben *device) {
		ana.runShell("echo r1 > final; echo r2 > draft")
		ana.syncOnce(0)
		ana.runCLI(0, "lock", ana.namespace.String()+":final")
		ben.syncOnce(0)
		ben.runShell("mv -f draft final")
		ben.syncOnce(1)
		require.Contains(t, ben.listRemotePaths(), "draft")
		ana.runCLI(0, "unlock", ana.namespace.String()+":final")
		startBoth(ana, ben)
		require.Equal(t, "r2\n", ana.runShell("cat *"))
	},
	"locked file is read-only and its deletion is not replayed": func(t *testing.T, ana, ben *device) {
		ana.runShell("mkdir d; echo r1 > f; echo r1 > d/g; echo r1 > d/other")
		ana.startSync()
		ana.waitForState(status.Synced)
		ana.runCLI(0, "lock", ana.namespace.String()+":f")
		ben.startSync("--delete-delay", "100ms")
		requireConvergence(ana, ben)
		ana.runCLI(0, "lock", ana.namespace.String()+":d/g")
		ana.runShell("echo r2 > f")
		requireConvergence(ana, ben)
		require.Equal(t, "444\n444\n", ben.runShell("stat -c %a f d/g"))
		require.Equal(t, "644\n", ana.runShell("stat -c %a f"))
		require.Regexp(t, `locked +f: .*"ana"`, ben.runCLI(0, "status", ben.root))
		ben.runShell("rm -rf d")
		require.Contains(t, ben.waitForState(status.Blocked).Blocked[0].Reason, `"ana"`)
		ben.stopSync()
		ana.runCLI(0, "unlock", ana.namespace.String()+":f")
		ana.runCLI(0, "unlock", ana.namespace.String()+":d/g")
		ben.startSync()
		requireConvergence(ana, ben)
		require.Equal(t, "644\n644\n644\n", ben.runShell("stat -c %a f d/g d/other"))
	},
}
