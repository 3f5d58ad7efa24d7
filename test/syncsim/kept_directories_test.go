package syncsim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
)

func (s *server) countCommits(user string) (commitCount int) {
	for _, commit := range s.commits {
		if commit.scope.User == user {
			commitCount++
		}
	}
	return commitCount
}

func TestSuccessorOfADirectoryThatMovedToAnExcludedPathArrives(t *testing.T) {
	for name, createSuccessor := range map[string]func(*device) (filePath string){
		"new directory":   func(ana *device) string { ana.writeFile("job/day/mix", "r2"); return "job/day/mix" },
		"moved directory": func(ana *device) string { ana.moveEntry("next", "job"); return "job/mix" },
		"file":            func(ana *device) string { ana.writeFile("job", "r2"); return "job" },
	} {
		for _, omittedPath := range []string{"job/._cut", "job/day/._cut", "job/day/private"} {
			t.Run(name+" "+omittedPath, func(t *testing.T) {
				w, simulated := newSimulatedWorld(t, 2)
				w.devices[1].options.ExcludedPaths = []string{"archive", "job/day/private"}
				ana, ben := w.startWithFiles(snapshot{"job/day/cut": "r1", "next/mix": "r2"})
				ana.writeFiles(snapshot{"job/notes": "r1", "archive/old": "r1"})
				ben.writeFile(omittedPath, "secret")
				w.runUntilSynced()
				ana.moveEntry("job", "archive/job")
				w.runFor(time.Minute + 2*time.Second)
				require.NotContains(t, ben.takeSnapshot("."), "job/notes")
				require.Equal(t, status.Blocked, ben.engine.BuildReport().State)
				filePath := createSuccessor(ana)
				w.runFor(5 * time.Second)
				require.Equal(t, "r2", ben.readFile(filePath))
				ben.restartClient()
				w.runFor(20 * time.Second)
				requireContent(t, ben.takeSnapshot("."), "secret")
				require.Zero(t, simulated.countCommits("ben"))
			})
		}
	}
}

func TestSelectedPathSyncsAfterASwapWithAnUnselectedDirectory(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"current/cut": "r1", "archive/mix": "r2"})
	ben.options.OnlyPaths = []string{"current"}
	ben.restartClient()
	ben.writeFile("current/._cut", "fork")
	w.runUntilSynced()
	ben.stopClient()
	require.NoError(t, ana.disk.Exchange("current", "archive"))
	w.runFor(10 * time.Second)
	ben.startClient()
	w.runUntilSynced()
	require.Equal(t, "r2", ben.readFile("current/mix"))
	requireContent(t, ben.takeSnapshot("."), "fork")
	require.Zero(t, simulated.countCommits("ben"))
}

func TestTurnsOnAPackageWithAKeptDirectoryDoNotConflict(t *testing.T) {
	saves := map[string]snapshot{
		"edit":   {"deck.key/index": "r2"},
		"reused": {"deck.key/index": "r2", "deck.key/media/take": "r2"},
		"nested": {"deck.key/index": "r2", "deck.key/media/day/take": "r2"},
	}
	for _, isStopped := range []bool{false, true} {
		runVariants(t, deckFiles, saves, func(t *testing.T, w *world, ana, ben *device, save snapshot) {
			ben.writeFile("deck.key/media/._clip", "fork")
			ana.removeEntry("deck.key/media")
			w.runFor(10 * time.Second)
			seq := w.getSeq()
			ben.loadFile("deck.key/index")
			if w.runFor(time.Second); isStopped {
				ben.stopClient()
			}
			if ben.writeFiles(save); isStopped {
				w.runFor(5 * time.Second)
				ben.startClient()
			}
			w.runFor(5 * time.Second)
			require.Subset(t, ana.takeSnapshot("."), save)
			require.Equal(t, seq+1, w.getSeq())
			ana.editFile("deck.key/index", "r3")
			w.runFor(5 * time.Second)
			require.Equal(t, "r3", ben.readFile("deck.key/index"))
			require.Empty(t, w.listConflicts())
			require.NotContains(t, slices.Collect(maps.Values(w.readServer())), "fork")
		})
	}
}
