package sync

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
)

// bindMount mounts source at target, both relative to the root. It skips the test without the privilege.
func (d *device) bindMount(source, target string) (unmount func()) {
	target = filepath.Join(d.root, target)
	if err := syscall.Mount(filepath.Join(d.root, source), target, "", syscall.MS_BIND, ""); err != nil {
		prerequisite.ReportMissing(d.t, "cannot bind-mount: %v", err)
	}
	unmount = func() { _ = syscall.Unmount(target, syscall.MNT_DETACH) }
	d.t.Cleanup(unmount)
	return unmount
}

func (d *device) listRemotePaths() (paths []string) {
	listing, err := d.ListPage(d.t.Context(), d.namespace, client.Tree, client.Query{})
	require.NoError(d.t, err)
	for _, file := range listing.Files {
		paths = append(paths, file.Path)
	}
	return paths
}

func newHiddenMoveScenario(script string, arguments ...string) scenario {
	return func(t *testing.T, ana, _ *device) {
		ana.runShell("mkdir -p job archive/2026 cache; echo r1 > job/f; echo cache/ > .tesseraignore")
		ana.syncOnce(0, arguments...)
		seq := ana.getSeq()
		ana.runShell(script)
		require.Contains(t, ana.syncOnce(1, arguments...), "was moved to")
		ana.startSync(arguments...)
		ana.waitForState(status.Blocked)
		require.Equal(t, seq, ana.getSeq())
		ana.runCLI(0, "resolve", "--confirm-deletes", ana.root)
		ana.waitForReport("the deletion is committed", func(report status.Report) bool { return report.Cursor > seq })
		require.NotContains(t, ana.listRemotePaths(), "job/f")
	}
}

var absenceScenarios = map[string]scenario{
	"bind mount receives downloads and its absence pauses sync": func(t *testing.T, ana, ben *device) {
		ana.runShell("mkdir -p ../footage job/d; echo r1 > ../footage/f")
		unmount := ana.bindMount("../footage", "job/d")
		ana.syncOnce(0)
		ben.syncOnce(0)
		ben.runShell("echo r1 > job/d/g")
		ben.syncOnce(0)
		ana.syncOnce(0)
		seq := ana.getSeq()
		unmount()
		require.Contains(t, ana.syncOnce(1), "paused")
		ana.runShell("mv job ../job")
		require.Contains(t, ana.syncOnce(1), "paused")
		ana.runShell("mv ../job job")
		ana.bindMount("../footage", "job/d")
		ana.syncOnce(0)
		require.Equal(t, seq, ana.getSeq())
	},
	"file that a mount hides is neither replaced nor deleted": func(t *testing.T, ana, _ *device) {
		ana.runShell("echo r1 > f; touch ../other")
		ana.syncOnce(0)
		seq := ana.getSeq()
		unmount := ana.bindMount("../other", "f")
		require.Contains(t, ana.syncOnce(1), "mount point")
		unmount()
		ana.syncOnce(0)
		require.Equal(t, seq, ana.getSeq())
	},
	"rename to a name that Windows forbids is blocked": newHiddenMoveScenario("mv job 'job 16:9'", "--windows-names"),
	"rename to a name that is not UTF-8 is blocked":    newHiddenMoveScenario(`mv job/f "job/$(printf '\377')"`),
	"rename onto an excluded path is blocked":          newHiddenMoveScenario("mv job raw", "--exclude", "raw"),
	"move deep into an excluded directory is blocked":  newHiddenMoveScenario("mv job archive/2026/", "--exclude", "archive"),
	"move into an ignored directory is blocked":        newHiddenMoveScenario("mv job/f cache/; rmdir job"),
	"move that leaves a symlink behind is blocked":     newHiddenMoveScenario("mv job ../job; ln -s ../job job"),
	"exclusion follows renames on either device": func(t *testing.T, ana, ben *device) {
		ana.runShell("mkdir -p job/raw; echo r1 > job/raw/f; echo r1 > job/cut")
		ben.runShell("mkdir -p job/private; echo r1 > job/private/f")
		ana.syncOnce(0)
		ben.syncOnce(0, "--exclude", "job/raw", "--exclude", "job/private")
		for _, step := range []struct {
			device            *device
			script, directory string
		}{{ana, "mv job second", "second"}, {ben, "mkdir new; mv second new/third", "new/third"}, {ana, "mv new/third/raw new/third/rushes", "new/third"}} {
			step.device.runShell(step.script)
			for _, current := range []*device{step.device, ana, ben} {
				current.syncOnce(0)
			}
			require.Equal(t, "cut\nprivate\n", ben.runShell("ls "+step.directory), step.script)
			require.NotContains(t, ana.listRemotePaths(), step.directory+"/private")
		}
		ben.syncOnce(0, "--include", "new/third/rushes")
		require.FileExists(t, filepath.Join(ben.root, "new/third/rushes/f"))
	},
	"exclusion that can have no effect is refused": func(t *testing.T, ana, ben *device) {
		ana.runShell("mkdir -p 'job [old]/raw'")
		ana.syncOnce(0)
		require.Contains(t, ben.syncOnce(2, "--exclude", "*.mov"), ".tesseraignore")
		ben.syncOnce(0, "--exclude", "job [old]")
		require.Contains(t, ben.syncOnce(2, "--include", "job [old]/raw"), "is inside")
	},
	"ignore file reads as in git and reports a line that is not UTF-8": func(t *testing.T, ana, _ *device) {
		require.NoError(t, os.WriteFile(filepath.Join(ana.root, ".tesseraignore"), []byte("*.[!m]ov\ncaf\u00e9\nr\xe9sum\xe9\n"), 0o644))
		ana.runShell("touch a.mov a.xov cafe\u0301 r\u00e9sum\u00e9")
		require.Contains(t, ana.syncOnce(1), "line 3")
		require.ElementsMatch(t, []string{".tesseraignore", "a.mov"}, ana.listRemotePaths())
	},
}
