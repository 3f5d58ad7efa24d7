package sync

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
)

func skipWithoutProgram(t *testing.T, name string) {
	if _, err := exec.LookPath(name); err != nil {
		prerequisite.ReportMissing(t, "%s is not installed", name)
	}
}

var programScenarios = map[string]scenario{
	"ffmpeg render": func(t *testing.T, ana, ben *device) {
		skipWithoutProgram(t, "ffmpeg")
		startBoth(ana, ben)
		ana.runShell("ffmpeg -v error -re -f lavfi -i testsrc=duration=4 -c:v mpeg4 -movflags +faststart out.mov")
		requireConvergence(ana, ben)
		require.Equal(t, 1, ana.countRevisions("out.mov"))
		require.Empty(t, ben.runShell("ffmpeg -v error -i out.mov -f null -"))
	},
	"rsync of a source tree": func(t *testing.T, ana, ben *device) {
		skipWithoutProgram(t, "rsync")
		startBoth(ana, ben)
		ana.runShell(`rsync -a --chmod=u+w "$(go env GOROOT)/src/internal" "$(go env GOROOT)/src/go" .`)
		requireConvergence(ana, ben)
		require.Empty(t, ben.runShell(`diff -r "$(go env GOROOT)/src/internal" internal`))
		require.Zero(t, ben.getStatus().ConflictCount)
	},
	"git checkout": func(t *testing.T, ana, ben *device) {
		skipWithoutProgram(t, "git")
		startBoth(ana, ben)
		ana.runShell(`git init -q -b first; git config user.name Ana; git config user.email ana@example.com; git config commit.gpgsign false
			cp -r --no-preserve=mode "$(go env GOROOT)/src/encoding" code; echo r1 > entry; git add code entry; git commit -qm first
			git checkout -qb second; git mv code/json code/moved; git rm -qr code/xml entry
			mkdir entry; ln -s ../code entry/link; echo r2 >> code/encoding.go; chmod +x code/encoding.go; git add code entry; git commit -qm second`)
		requireConvergence(ana, ben)
		for _, branch := range []string{"first", "second"} {
			ana.runShell("git checkout -q " + branch)
			requireConvergence(ana, ben)
			require.Equal(t, "## "+branch+"\n", ben.runShell("git fsck --no-progress; git --no-optional-locks status --short --branch"))
		}
	},
	"vim save": func(t *testing.T, ana, ben *device) {
		skipWithoutProgram(t, "vim")
		ana.runShell("echo r1 > notes.txt")
		startBoth(ana, ben)
		for _, backupCopy := range []string{"yes", "no"} {
			ana.runShell("vim -u NONE -i NONE -N -es -c 'set writebackup backupskip= backupcopy=" + backupCopy + "' -c 's/$/!/' -c wq notes.txt")
			requireConvergence(ana, ben)
		}
		require.Equal(t, "r1!!\n", ben.runShell("cat *"))
		require.Equal(t, 3, ana.countRevisions("notes.txt"))
	},
}
