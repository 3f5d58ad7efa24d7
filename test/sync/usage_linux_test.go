package sync

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func (d *device) openFile(path string, flags int) *os.File {
	file, err := os.OpenFile(filepath.Join(d.root, path), flags, 0o644)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { file.Close() })
	return file
}

// mapFile maps the first two bytes of path, and closes the descriptor.
func (d *device) mapFile(path string) []byte {
	file := d.openFile(path, os.O_RDWR)
	data, err := syscall.Mmap(int(file.Fd()), 0, 2, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	require.NoError(d.t, err)
	require.NoError(d.t, file.Close())
	return data
}

// receiveChanges waits until d has planned the committed changes of author, whether or not it can apply them.
func (d *device) receiveChanges(author *device) {
	cursor := author.waitForState(status.Synced).Cursor
	d.waitForReport("the change has arrived", func(report status.Report) bool {
		return report.Cursor >= cursor && (report.State == status.Synced ||
			slices.ContainsFunc(report.Pending, func(item status.Item) bool { return strings.Contains(item.Reason, "open in an application") }))
	})
}

func (d *device) waitForContent(path, expected string) {
	testcluster.WaitUntil(d.t, path+" has the expected content", func() bool {
		data, _ := os.ReadFile(filepath.Join(d.root, path))
		return string(data) == expected
	})
}

func newOpenDocumentScenario(rename, removal, newPath string) scenario {
	return func(t *testing.T, ana, ben *device) {
		ana.runShell("mkdir ep1; echo r1 > ep1/cues.odt")
		startBoth(ana, ben)
		ben.runShell("touch 'ep1/.~lock.cues.odt#'")
		ana.runShell(rename)
		ben.receiveChanges(ana)
		ben.runShell("mkdir -p ep1; echo ben > t.tmp; " + removal)
		ben.waitForReport("a scan has run", func(status.Report) bool { return true }) // Scans between the steps of the save.
		ben.runShell("mv t.tmp ep1/cues.odt")
		ben.waitForReport("a scan has run", func(status.Report) bool { return true })
		ben.runShell("rm -f backup ep1/.~lock*")
		requireConvergence(ana, ben)
		require.Equal(t, newPath+":ben\n", ana.runShell("grep -r . ep*"))
	}
}

func newContendedLockScenario(anaLock, benLock string) scenario {
	return func(t *testing.T, ana, ben *device) {
		ana.runShell("echo r1 > cut.prproj")
		ana.startSync()
		ben.startSync()
		waitForSync(ana, ben)
		editWhileStopped(ana, ben, func() { ana.runShell("echo " + anaLock + " > cut.prlock") }, func() { ben.runShell("cat cut.prproj; echo " + benLock + " > cut.prlock") })
		ana.runShell("echo ana > cut.prproj")
		ben.receiveChanges(ana)
		ben.runShell("echo ben > cut.prproj")
		ana.waitForReport("the project conflicts", func(report status.Report) bool { return report.ConflictCount > 0 })
		ana.runShell("rm cut.prlock")
		ben.runShell("rm -f cut.prlock")
		requireConvergence(ana, ben)
		require.Equal(t, "ana\nben\n", ana.runShell("cat cut.prproj cut\\ *"))
		require.Empty(t, ana.listMatches("*.prlock"))
	}
}

var usageScenarios = map[string]scenario{
	"rename of a directory waits for a render in it": func(t *testing.T, ana, ben *device) {
		skipWithoutProgram(t, "ffmpeg")
		ana.runShell("mkdir out")
		startBoth(ana, ben)
		render := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error -re -f lavfi -i testsrc -c:v mpeg4 -movflags +faststart out/final.mp4")...)
		render.Dir = ben.root
		input, err := render.StdinPipe()
		require.NoError(t, err)
		require.NoError(t, render.Start())
		ben.waitForFile("out/final.mp4")
		ana.runShell("mv out delivery")
		ben.receiveChanges(ana)
		_, err = input.Write([]byte("q"))
		require.NoError(t, err)
		require.NoError(t, render.Wait())
		requireConvergence(ana, ben)
		require.Empty(t, ana.runShell("ffmpeg -v error -i delivery/final.mp4 -f null -"))
	},
	"save of an open document follows its rename":             newOpenDocumentScenario("mv ep1/cues.odt ep1/final.odt", "", "ep1/final.odt"),
	"save by unlink and create follows a rename":              newOpenDocumentScenario("mv ep1/cues.odt ep1/final.odt", "rm ep1/cues.odt", "ep1/final.odt"),
	"save with a backup rename follows a rename":              newOpenDocumentScenario("mv ep1/cues.odt ep1/final.odt", "mv ep1/cues.odt backup", "ep1/final.odt"),
	"save of an open document follows its directory's rename": newOpenDocumentScenario("mv ep1 ep2", "", "ep2/cues.odt"),
	"different lock files give a conflict of the project":     newContendedLockScenario("ana", "ben"),
	"equal lock files give a conflict of the project":         newContendedLockScenario("lock", "lock"),
	"write through a mapping is synced": func(t *testing.T, ana, ben *device) {
		ana.runShell("echo r1 > f")
		startBoth(ana, ben)
		data := ana.mapFile("f")
		data[1] = '2'
		require.NoError(t, syscall.Munmap(data))
		ana.waitForState(status.Synced)
		require.Equal(t, 2, ana.countRevisions("f"))
	},
	"second write to a mapped page is not destroyed": func(t *testing.T, ana, ben *device) {
		ana.runShell("echo r1 > poster.psd")
		ana.startSync()
		ben.startSync("--open-file-timeout", "1s")
		requireConvergence(ana, ben)
		data := ben.mapFile("poster.psd")
		data[0] = 'b'
		ben.runShell("touch poster.psd")
		ana.waitForContent("poster.psd", "b1\n")
		ben.waitForState(status.Synced)
		ben.sendSignal(syscall.SIGSTOP)
		data[1] = '2'
		require.NoError(t, syscall.Munmap(data))
		ana.runShell("echo ana > poster.psd")
		ana.waitForState(status.Synced)
		ben.sendSignal(syscall.SIGCONT)
		requireVersions(ana, ben, "ana", "b2")
	},
	"saved document syncs while it is open, and a stalled render does not": func(t *testing.T, ana, ben *device) {
		ana.runShell("echo r1 > cues.odt; echo r1 > again.mov; touch '.~lock.new.odt#'")
		ana.startSync()
		ben.startSync()
		waitForSync(ana, ben)
		for _, file := range []*os.File{
			ana.openFile("first.mov", os.O_RDWR|os.O_CREATE), ana.openFile("again.mov", os.O_WRONLY|os.O_TRUNC),
			ana.openFile("cues.odt", os.O_RDWR), ana.openFile("new.odt", os.O_RDWR|os.O_CREATE),
		} {
			_, err := file.WriteString("r2\n")
			require.NoError(t, err)
		}
		ben.waitForContent("cues.odt", "r2\n")
		ben.waitForContent("new.odt", "r2\n")
		time.Sleep(time.Second) // The renders were written first, so a wrong commit of them would have arrived.
		require.Equal(t, "r1\n", ben.runShell("cat *.mov"))
	},
}
