package mountsim

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/mount"
	"github.com/tessera-drive/tessera/internal/testing/testgit"
)

func TestSaveAtTheFormerPathConflictsWithAColleaguesMove(t *testing.T) {
	for name, move := range map[string]struct{ oldPath, newPath, filePath, newFilePath, linkedPath, originalPath string }{
		"file":      {"d/cut.psd", "final.psd", "d/cut.psd", "final.psd", "d/cut.psd", "final.psd"},
		"directory": {"d", "e", "d/cut.psd", "e/cut.psd", "d/cut.psd", "e/cut.psd"},
		"package":   {"p.rtfd", "q.rtfd", "p.rtfd/text", "q.rtfd/text", "p.rtfd", "q.rtfd"},
	} {
		for _, variant := range []string{"stale", "read by an indexer", "reopened", "moved here"} {
			t.Run(name+" "+variant, func(t *testing.T) {
				w, ana, ben := newPair(t, "d/", "d/cut.psd", "p.rtfd/", "p.rtfd/text")
				ben.mustRead(move.filePath)
				mover, indexer := ana, *ben
				if indexer.process = (mount.Process{ID: 2}); variant == "moved here" {
					mover = ben
				}
				require.NoError(t, mover.renameEntry(move.oldPath, move.newPath))
				w.waitUntilDelivered(ana, ben)
				expectedID := w.statFile(move.originalPath).FileID
				switch variant {
				case "read by an indexer":
					indexer.mustRead(move.newFilePath)
				case "reopened":
					ben.mustRead(move.newFilePath)
					fallthrough
				case "moved here":
					expectedID = 0
				}
				if name != "file" {
					require.NoError(t, ben.makeDirectory(move.oldPath))
				}
				ben.mustWrite(move.filePath, "by ben")
				require.Equal(t, "first", w.converge()[move.newFilePath])
				require.Equal(t, expectedID, w.statFile(move.linkedPath).ConflictOf)
			})
		}
	}
}

func TestOnlyARefreshOfGitsIndexYields(t *testing.T) {
	const indexPath = ".git/index"
	base, refreshed, staged, committed := testgit.EncodeIndex([]string{"a"}, 1), testgit.EncodeIndex([]string{"a"}, 2), testgit.EncodeIndex([]string{"b"}, 1), testgit.EncodeIndex([]string{"c"}, 1)
	for _, isIndexChangeLocal := range []bool{true, false} {
		for _, changedIndex := range []string{refreshed, staged} {
			w, ana, ben := newPair(t, ".git/", ".git/HEAD")
			ana.mustWrite(indexPath, base)
			w.converge()
			committer, stager := ben, ana
			if isIndexChangeLocal {
				committer, stager = ana, ben
			}
			ben.connection.isOffline.Store(true)
			stager.mustWrite(indexPath, changedIndex)
			committer.mustWrite(indexPath, committed)
			committer.mustWrite(".git/HEAD", "second")
			w.waitUntilDelivered(ana)
			ben.connection.isOffline.Store(false)
			var indexes []string
			for filePath, data := range w.converge() {
				if strings.HasSuffix(filePath, "/index") {
					indexes = append(indexes, data)
				}
			}
			expected := map[string][]string{refreshed: {committed}, staged: {committed, staged}}[changedIndex]
			require.ElementsMatch(t, expected, indexes, "isIndexChangeLocal=%v", isIndexChangeLocal)
		}
	}
}

func TestMoveWinsOverAColleaguesDeletion(t *testing.T) {
	w, ana, ben := newPair(t, "cut")
	w.converge()
	ben.connection.isOffline.Store(true)
	require.NoError(t, ben.renameEntry("cut", "final"))
	require.NoError(t, ana.removeEntry("cut", false))
	w.waitUntilDelivered(ana)
	ben.connection.isOffline.Store(false)
	require.Equal(t, tree{"final": "first"}, w.converge())
}

func TestMovedPackageSurvivesAColleaguesDeletionWhole(t *testing.T) {
	w, ana, ben := newPair(t, "p.rtfd/", "p.rtfd/text")
	w.converge()
	ben.connection.isOffline.Store(true)
	require.NoError(t, ben.renameEntry("p.rtfd", "q.rtfd"))
	require.NoError(t, ana.removeEntry("p.rtfd/text", false))
	require.NoError(t, ana.removeEntry("p.rtfd", true))
	w.waitUntilDelivered(ana)
	ben.connection.isOffline.Store(false)
	require.Equal(t, "first", w.converge()[formatCopyName("q", "ben", ".rtfd")+"/text"])
}
