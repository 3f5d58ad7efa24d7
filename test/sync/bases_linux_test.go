package sync

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// waitForSync is requireConvergence without reading any file, which would change the base of the next save.
func waitForSync(ana, ben *device) {
	ana.t.Helper()
	testcluster.WaitUntil(ana.t, "both devices are at the end of the journal", func() bool {
		anaCursor, benCursor := ana.waitForState(status.Synced).Cursor, ben.waitForState(status.Synced).Cursor
		return anaCursor == benCursor && anaCursor == ana.getSeq()
	})
}

// runInTurn runs each script, such as "ben: cat f", on its device, and waits until both are synced.
func runInTurn(ana, ben *device, scripts ...string) {
	ana.t.Helper()
	for _, script := range scripts {
		user, command, _ := strings.Cut(script, ": ")
		map[string]*device{"ana": ana, "ben": ben}[user].runShell(command)
		waitForSync(ana, ben)
	}
}

func (d *device) listMatches(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(d.root, pattern))
	require.NoError(d.t, err)
	return paths
}

// requireVersions checks the content of poster.psd and the sorted contents of its conflict copies on both devices.
func requireVersions(ana, ben *device, expectedOriginal string, expectedCopies ...string) {
	ana.t.Helper()
	requireConvergence(ana, ben)
	var copies []string
	for _, path := range ana.listMatches("poster (conflict ben *).psd") {
		data, err := os.ReadFile(path)
		require.NoError(ana.t, err)
		copies = append(copies, strings.TrimSpace(string(data)))
	}
	slices.Sort(copies)
	require.Equal(ana.t, expectedOriginal+"\n", ana.runShell("cat poster.psd"))
	require.Equal(ana.t, expectedCopies, copies)
}

// requireAnnouncedSave checks that ben's save over ana's poster.psd is a conflict on both devices: a copy, or a mark of her revision.
func requireAnnouncedSave(ana, ben *device) {
	ana.t.Helper()
	if requireConvergence(ana, ben); len(ana.listMatches("poster (conflict *")) > 0 {
		requireVersions(ana, ben, "ana", "ben")
	} else {
		requireVersions(ana, ben, "ben")
		marks, err := ana.ListConflictsAndMarks(ana.t.Context(), ana.namespace)
		require.NoError(ana.t, err)
		require.True(ana.t, slices.ContainsFunc(marks, func(mark api.Conflict) bool {
			return mark.Original.ContentID == block.List{block.New([]byte("ana\n")).Ref}.ContentID()
		}), "marks are %v", marks)
	}
	require.Positive(ana.t, ben.getStatus().ConflictCount)
}

func startWithPoster(ana, ben *device) {
	ana.runShell("echo r1 > poster.psd")
	ana.startSync()
	ben.startSync()
	waitForSync(ana, ben)
}

func newStaleSaveScenario(save string) scenario {
	return func(_ *testing.T, ana, ben *device) {
		startWithPoster(ana, ben)
		runInTurn(ana, ben, "ben: cat poster.psd", "ana: echo ana > poster.psd", "ben: "+save)
		requireVersions(ana, ben, "ana", "ben")
	}
}

// newMovedDocumentScenario lets ben save d/poster.psd after ana has run move, which gives it newPath, and ben's client has restarted.
func newMovedDocumentScenario(move, newPath, save string) scenario {
	return func(t *testing.T, ana, ben *device) {
		startWithPoster(ana, ben)
		runInTurn(ana, ben, "ana: mkdir d; mv poster.psd d", "ben: cat d/poster.psd", "ana: "+move)
		ben.stopSync()
		ben.startSync()
		waitForSync(ana, ben)
		runInTurn(ana, ben, "ben: mkdir -p d; "+save)
		require.Equal(t, 1, ana.getStatus().ConflictCount)
		require.Equal(t, 1, ben.getStatus().ConflictCount)
		runInTurn(ana, ben, "ben: echo second > d/poster.psd")
		ana.runCLI(0, "resolve", filepath.Join(ana.root, newPath), "--keep", "copy")
		waitForSync(ana, ben)
		require.Equal(t, "second\n", ana.runShell("[ ! -e d/poster.psd ]; cat "+newPath))
	}
}

var baseScenarios = map[string]scenario{
	"save after a colleague's rename is a conflict":          newMovedDocumentScenario("mv d/poster.psd final.psd", "final.psd", "echo ben > d/poster.psd"),
	"save after a colleague's rename and edit is a conflict": newMovedDocumentScenario("mv d/poster.psd final.psd; echo ana > final.psd", "final.psd", "echo ben > t; mv t d/poster.psd"),
	"save after the rename of its directory is a conflict":   newMovedDocumentScenario("mv d e", "e/poster.psd", "echo ben > d/poster.psd"),
	"new file in the old name of a reopened file is no conflict": func(t *testing.T, ana, ben *device) {
		startWithPoster(ana, ben)
		runInTurn(ana, ben, "ben: cat poster.psd", "ana: mv poster.psd final.psd", "ben: cat final.psd; echo r1 > other", "ben: echo ben > poster.psd")
		require.Zero(t, ana.getStatus().ConflictCount)
	},
	"stale save in place is a conflict":             newStaleSaveScenario("echo ben > poster.psd"),
	"stale save by rename is a conflict":            newStaleSaveScenario("echo ben > t; mv t poster.psd"),
	"stale save by unlink and create is a conflict": newStaleSaveScenario("rm poster.psd; echo ben > poster.psd"),
	"stale save that is read back is announced": func(_ *testing.T, ana, ben *device) {
		startWithPoster(ana, ben)
		runInTurn(ana, ben, "ben: cat poster.psd", "ana: echo ana > poster.psd", "ben: chmod +x poster.psd; echo ben > poster.psd; cat poster.psd")
		requireAnnouncedSave(ana, ben)
	},
	"stale save with polling is a conflict copy, and a turn is clean": func(t *testing.T, ana, ben *device) {
		ana.runShell("seq 1000 > poster.psd")
		ana.startSync()
		ben.startSync("--poll")
		waitForSync(ana, ben)
		runInTurn(ana, ben, "ana: sed -i s/^100$/ana/ poster.psd", "ben: sed -i s/^200$/ben/ poster.psd")
		requireConvergence(ana, ben)
		require.Zero(t, ben.getStatus().ConflictCount)
		buffer := filepath.Join(t.TempDir(), "buffer")
		runInTurn(ana, ben, "ben: cp poster.psd "+buffer, "ana: sed -i s/^300$/ana/ poster.psd", "ben: sed s/^400$/ben/ "+buffer+" > poster.psd")
		requireConvergence(ana, ben)
		require.Len(t, ana.listMatches("poster (conflict ben *).psd"), 1)
	},
	"stale save over a substituted file is a conflict": func(_ *testing.T, ana, ben *device) {
		startWithPoster(ana, ben)
		runInTurn(ana, ben, "ben: cat poster.psd", "ana: mv poster.psd old.psd", "ana: echo ana > poster.psd", "ben: echo ben > poster.psd")
		requireVersions(ana, ben, "ana", "ben")
	},
	"stale save after restarts is announced": func(_ *testing.T, ana, ben *device) {
		startWithPoster(ana, ben)
		for _, script := range []string{"ben: cat poster.psd", "ana: echo ana > poster.psd"} {
			runInTurn(ana, ben, script)
			ben.stopSync()
			ben.startSync()
			waitForSync(ana, ben)
		}
		runInTurn(ana, ben, "ben: echo ben > poster.psd")
		requireAnnouncedSave(ana, ben)
	},
	"read while the client is stopped causes no conflict": func(_ *testing.T, ana, ben *device) {
		startWithPoster(ana, ben)
		runInTurn(ana, ben, "ben: cat poster.psd", "ana: echo ana > poster.psd")
		ben.stopSync()
		ben.runShell("cat poster.psd")
		ben.startSync()
		waitForSync(ana, ben)
		runInTurn(ana, ben, "ben: echo ben > poster.psd")
		requireVersions(ana, ben, "ben")
	},
	"save of what was read while the client was stopped is announced": func(_ *testing.T, ana, ben *device) {
		startWithPoster(ana, ben)
		ben.stopSync()
		ben.runShell("cat poster.psd")
		ana.runShell("echo ana > poster.psd")
		ben.startSync()
		waitForSync(ana, ben)
		runInTurn(ana, ben, "ben: echo ben > poster.psd")
		requireAnnouncedSave(ana, ben)
	},
	"file that was never read has no base after a restart": func(_ *testing.T, ana, ben *device) {
		startWithPoster(ana, ben)
		ben.stopSync()
		ana.runShell("echo ana > poster.psd")
		ben.startSync()
		waitForSync(ana, ben)
		runInTurn(ana, ben, "ben: echo ben > poster.psd")
		requireVersions(ana, ben, "ben")
	},
	"taking turns causes no conflict": func(_ *testing.T, ana, ben *device) {
		startWithPoster(ana, ben)
		runInTurn(ana, ben, "ana: echo r2 > poster.psd", "ben: echo r3 > poster.psd", "ana: cat poster.psd; echo r4 > poster.psd",
			"ben: sed -i s/4/5/ poster.psd", "ana: echo ana >> poster.psd", "ben: echo ben >> poster.psd", "ana: mv poster.psd moved.psd",
			"ana: sed -i s/5/6/ moved.psd", "ana: mv moved.psd poster.psd", "ben: sed -i s/6/7/ poster.psd")
		requireVersions(ana, ben, "r7\nana\nben")
	},
	"git checkout and rsync over a colleague's changes cause no conflict copy": func(t *testing.T, ana, ben *device) {
		skipWithoutProgram(t, "rsync")
		startWithRepository(t, ana, ben)
		source := t.TempDir()
		runInTurn(ana, ben, "ben: cat a b; git checkout -qb second; echo second > a; git commit -qam second", "ana: git checkout -q main; echo r1 > c",
			"ben: git checkout -q second; echo ben > "+source+"/c; rsync -rI "+source+"/ .")
		for _, item := range ana.getStatus().Conflicts {
			require.Equal(t, "a", item.Path, "only the file that each checkout rewrites may have a mark")
		}
		require.Equal(t, "second\nben\n", ana.runShell("cat a c"))
	},
	"losing save keeps its base until the conflict is resolved": func(_ *testing.T, ana, ben *device) {
		startWithPoster(ana, ben)
		runInTurn(ana, ben, "ben: cat poster.psd", "ana: echo ana > poster.psd", "ben: echo first > poster.psd", "ben: echo second > poster.psd")
		require.Equal(ana.t, "ana\nsecond\n", ana.runShell("cat poster.psd poster\\ *"))
		ben.runCLI(0, "resolve", filepath.Join(ben.root, "poster.psd"), "--keep", "copy")
		waitForSync(ana, ben)
		runInTurn(ana, ben, "ben: echo third > poster.psd")
		requireVersions(ana, ben, "third")
	},
	"second conflict from a newer base gets its own copy": func(_ *testing.T, ana, ben *device) {
		startWithPoster(ana, ben)
		for _, edit := range []string{"first", "second"} {
			ben.runShell("cat poster.psd")
			ben.stopSync()
			ana.runShell("echo ana " + edit + " > poster.psd")
			ana.waitForState(status.Synced)
			ben.runShell("echo " + edit + " > poster.psd")
			ben.startSync()
			waitForSync(ana, ben)
		}
		requireVersions(ana, ben, "ana second", "first", "second")
	},
	"stale save of a package gives two packages": func(t *testing.T, ana, ben *device) {
		startWithPoster(ana, ben)
		runInTurn(ana, ben, "ana: mkdir a.rtfd; echo r1 > a.rtfd/text", "ben: cat a.rtfd/text", "ana: echo ana > a.rtfd/text", "ben: echo ben > a.rtfd/text")
		require.Equal(t, "ana\nben\n", ana.runShell("cat a.rtfd/text a\\ *.rtfd/text"))
	},
}
