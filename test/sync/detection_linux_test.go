package sync

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
)

func (d *device) waitForPendingReason(expected status.Item) {
	d.waitForReport(expected.Reason, func(report status.Report) bool { return len(report.Pending) == 1 && report.Pending[0] == expected })
}

var detectionScenarios = map[string]scenario{
	"render syncs once it is closed": func(t *testing.T, ana, ben *device) {
		startBoth(ana, ben)
		render, err := os.Create(filepath.Join(ana.root, "out.mov"))
		require.NoError(t, err)
		ana.runShell("head -c 3000000 /dev/urandom >> out.mov; echo r1 > notes.txt")
		ben.waitForFile("notes.txt")
		ana.waitForPendingReason(status.Item{Path: "out.mov", Reason: "still open for writing"})
		_, err = render.WriteString("header")
		require.NoError(t, err)
		require.NoError(t, render.Close())
		requireConvergence(ana, ben)
		require.Equal(t, 1, ana.countRevisions("out.mov"))
	},
	"open document is not replaced and its save conflicts": func(t *testing.T, ana, ben *device) {
		ana.runShell("echo r1 > p.psd")
		startBoth(ana, ben)
		document, err := os.Open(filepath.Join(ben.root, "p.psd"))
		require.NoError(t, err)
		defer document.Close()
		ana.runShell("echo ana > p.psd")
		ben.waitForPendingReason(status.Item{Path: "p.psd", Reason: "open in an application"})
		ben.runShell("echo ben > p.psd")
		requireConvergence(ana, ben)
		require.Equal(t, "ana\nben\n", ana.runShell("sort *"))
	},
	"edit that keeps size and mtime syncs and survives a deletion": func(t *testing.T, ana, ben *device) {
		ana.runShell("echo r1 > f; touch -d 2020-01-01 f")
		startBoth(ana, ben)
		ana.runShell("echo r2 1<> f; touch -d 2020-01-01 f")
		requireConvergence(ana, ben)
		ana.stopSync()
		ana.runShell("echo r3 1<> f; touch -d 2020-01-01 f")
		ben.runShell("rm f")
		ben.waitForState(status.Synced)
		ana.startSync()
		requireConvergence(ana, ben)
		require.Equal(t, "r3\n", ben.runShell("cat f"))
	},
	"one-byte edit transfers one block": func(t *testing.T, ana, ben *device) {
		ana.runShell("head -c 70000000 /dev/urandom > f")
		startBoth(ana, ben)
		ana.runShell("printf edit | dd of=f bs=1 seek=30000000 conv=notrunc")
		requireConvergence(ana, ben)
		require.EqualValues(t, 70000000+64<<10, ana.getStatus().UploadedBytes)
		require.EqualValues(t, 70000000+64<<10, ben.getStatus().DownloadedBytes)
	},
	"overflow of the event queue causes a rescan": func(t *testing.T, ana, ben *device) {
		ana.runShell("mkdir d; echo r1 > d/old")
		startBoth(ana, ben)
		ana.sendSignal(syscall.SIGSTOP)
		ana.runShell("yes a b | head -n $(cat /proc/sys/fs/inotify/max_queued_events) | xargs touch; echo r2 > d/old; touch d/new")
		ana.sendSignal(syscall.SIGCONT)
		ben.waitForFile("d/new")
		requireConvergence(ana, ben)
	},
	"polling finds changes and is reported": func(t *testing.T, ana, ben *device) {
		ana.startSync("--poll")
		ben.startSync()
		require.NotEmpty(t, ana.waitForState(status.Synced).PollingReason)
		ana.runShell("mkdir d; touch d/f")
		ben.waitForFile("d/f")
	},
	"directory rename is one move and stays watched": func(t *testing.T, ana, ben *device) {
		ana.runShell("mkdir -p a/frames; cd a/frames; seq 10000 | split -l 1 -a 4")
		startBoth(ana, ben)
		seq := ana.getSeq()
		ana.stopSync()
		ana.runShell("mv a b")
		ana.startSync()
		ana.waitForState(status.Synced)
		ana.runShell("mv b c")
		requireConvergence(ana, ben)
		require.Equal(t, seq+2, ana.getSeq())
		require.Zero(t, ana.getStatus().UploadedBytes)
		ana.runShell("touch c/frames/from-ana")
		ben.runShell("touch c/frames/from-ben")
		ben.waitForFile("c/frames/from-ana")
		ana.waitForFile("c/frames/from-ben")
	},
	"symlinks are never followed": func(t *testing.T, ana, ben *device) {
		ana.runShell("mkdir x y d; echo x > x/f; echo y > y/f; echo d > d/f")
		ana.syncOnce(0)
		ben.syncOnce(0)
		ana.runShell("rm -r x d/f; ln -s y x; echo g > d/g")
		ben.runShell("mkdir ../outside; echo outside > ../outside/f; rm -r d; ln -s ../outside d")
		ana.syncOnce(0)
		startBoth(ana, ben)
		require.Equal(t, "y\ng\noutside\n", ben.runShell("cat y/f d/g ../outside/*"))
		require.Equal(t, "y\n../outside\n", ana.runShell("readlink x d\\ *"))
	},
}
