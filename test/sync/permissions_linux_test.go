package sync

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
)

// dropPrivileges makes permissions bind the device's commands. Under root they run without any capability, like an ordinary user's.
func (d *device) dropPrivileges() {
	d.t.Cleanup(func() { _ = exec.Command("chmod", "-R", "u+rwx", d.root).Run() })
	if os.Geteuid() != 0 {
		return
	}
	setprivPath, err := exec.LookPath("setpriv")
	if err != nil {
		prerequisite.ReportMissing(d.t, "cannot drop capabilities: %v", err)
	}
	d.prepareCommand = func(command *exec.Cmd) {
		command.Path, command.Args = setprivPath, append([]string{"setpriv", "--bounding-set=-all", "--inh-caps=-all"}, command.Args...)
	}
}

func newUnreadableMoveScenario(script, expectedPath string) scenario {
	return func(t *testing.T, ana, _ *device) {
		ana.dropPrivileges()
		ana.runShell("mkdir -p job box/inner cache; echo r1 > job/f; echo cache/ > .tesseraignore")
		ana.syncOnce(0)
		ana.runShell(script)
		for range 2 {
			require.Contains(t, ana.syncOnce(1), "may have been moved into")
			require.Contains(t, ana.listRemotePaths(), "job/f")
		}
		ana.runShell("chmod -R u+rwx .; if [ -e cache/job ]; then mv cache/job box/; fi")
		ana.syncOnce(0)
		require.Contains(t, ana.listRemotePaths(), expectedPath)
	}
}

var permissionScenarios = map[string]scenario{
	"move into a directory that becomes unreadable is no deletion":  newUnreadableMoveScenario("mv job box/inner/; chmod 0 box", "box/inner/job/f"),
	"move through a directory that cannot be listed is no deletion": newUnreadableMoveScenario("chmod 300 box; mv job/f box/inner/", "box/inner/f"),
	"move into a directory that cannot be searched is no deletion":  newUnreadableMoveScenario("mv job box/; chmod 600 box", "box/job/f"),
	"move into a new unreadable directory is no deletion":           newUnreadableMoveScenario("mkdir new; mv job new/; chmod 0 new", "new/job/f"),
	"move into an ignored unreadable directory is no deletion":      newUnreadableMoveScenario("mv job cache/; chmod 0 cache", "box/job/f"),
	"directory that has long been closed holds no deletion": func(t *testing.T, ana, _ *device) {
		ana.dropPrivileges()
		ana.runShell("mkdir -m 0 lost+found; echo r1 > f; echo r1 > g; echo lost+found > .tesseraignore")
		time.Sleep(100 * time.Millisecond) // Its ctime must precede the scan by more than a clock tick.
		ana.syncOnce(0)
		ana.runShell("rm f")
		ana.syncOnce(0)
		require.NotContains(t, ana.listRemotePaths(), "f")
	},
	"running client follows a move once its directory is readable": func(t *testing.T, ana, ben *device) {
		ana.dropPrivileges()
		ana.runShell("mkdir -p box/inner; echo r1 > f; chmod 300 box")
		ana.startSync("--delete-delay", "100ms")
		ben.startSync()
		ben.waitForFile("f")
		ana.runShell("mv f box/inner/")
		ana.waitForReport("the deletion is blocked", func(report status.Report) bool { return report.BlockedCount == 2 })
		ana.runShell("chmod 700 box")
		requireConvergence(ana, ben)
		require.Equal(t, 2, ana.countRevisions("box/inner/f"))
	},
	"unreadable file and read-only directory are blocked and then catch up": func(t *testing.T, ana, ben *device) {
		ana.dropPrivileges()
		ana.runShell("mkdir d; for name in secret d/edited d/deleted d/moved readonly; do echo r1 > $name; done")
		ana.syncOnce(0)
		ben.syncOnce(0)
		ben.runShell("echo r2 > d/edited; echo r2 > readonly; echo r1 > d/new; rm d/deleted; mv d/moved moved")
		ben.syncOnce(0)
		seq := ana.getSeq()
		ana.runShell("echo r2 > secret; chmod 0 secret; chmod 444 readonly; chmod 555 d")
		require.Contains(t, ana.syncOnce(1), "permission denied")
		require.Equal(t, seq, ana.getSeq())
		require.Equal(t, "r2\n444\n", ana.runShell("cat readonly; stat -c %a readonly; chmod 644 secret; chmod 755 d"))
		ana.syncOnce(0)
		ben.syncOnce(0)
		require.Equal(t, ana.describeTree(), ben.describeTree())
		require.NoFileExists(t, filepath.Join(ana.root, "d/deleted"))
	},
	"package with a read-only directory is replaced": func(t *testing.T, ana, ben *device) {
		ana.dropPrivileges()
		ben.runShell("mkdir -p cut.fcpbundle/media; echo r1 > cut.fcpbundle/media/f; echo r1 > cut.fcpbundle/project")
		ben.syncOnce(0)
		ana.syncOnce(0)
		ana.runShell("chmod 555 cut.fcpbundle/media")
		for _, content := range []string{"r2", "r3"} {
			ben.runShell("echo " + content + " > cut.fcpbundle/project")
			ben.syncOnce(0)
			ana.syncOnce(0)
			require.Equal(t, ben.describeTree(), ana.describeTree())
		}
		require.Equal(t, "555\n", ana.runShell("stat -c %a cut.fcpbundle/media; find .tessera/staging -type f"))
	},
}
