package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/status"
)

// setExclusions is "tessera select" with a running client.
func (d *device) setExclusions(excludedPaths ...string) {
	require.NoError(d.world.t, d.engine.SetSelection(excludedPaths, nil))
	d.options.ExcludedPaths, _ = d.engine.GetSelection()
}

func listLocalOnlyPaths(report status.Report) (paths []string) {
	for _, item := range report.LocalOnly {
		paths = append(paths, item.Path)
	}
	return paths
}

func TestReselectedEntriesMergeWithTheirBases(t *testing.T) {
	for name, test := range map[string]struct {
		change        func(ana, ben *device)
		expected      snapshot
		conflictCount int
	}{
		"deletion": {change: func(ana, _ *device) { ana.removeEntry("ep1/old") }, expected: snapshot{"ep1/cut": "cut"}},
		"rename": {
			change: func(ana, _ *device) { ana.moveEntry("ep1/old", "ep1/final") }, expected: snapshot{"ep1/cut": "cut", "ep1/final/contract": "contract"},
		},
		"move to a selected path": {
			change: func(ana, _ *device) { ana.moveEntry("ep1/old", "old") }, expected: snapshot{"ep1/cut": "cut", "old/contract": "contract"},
		},
		"edit on each side": {
			change: func(ana, ben *device) {
				ana.writeFile("ep1/cut", "by ana")
				ben.writeFile("ep1/old/contract", "by ben")
			},
			expected: snapshot{"ep1/cut": "by ana", "ep1/old/contract": "by ben"},
		},
		"local deletion": {change: func(_, ben *device) { ben.removeEntry("ep1/old") }, expected: snapshot{"ep1/cut": "cut", "ep1/old/contract": "contract"}},
		"local edit of a deleted file": {
			change:   func(ana, ben *device) { ana.removeEntry("ep1/cut"); ben.writeFile("ep1/cut", "by ben") },
			expected: snapshot{"ep1/cut": "by ben", "ep1/old/contract": "contract"}, conflictCount: 1,
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := newSimulatedWorld(t, 2)
			ana, ben := w.startWithFiles(snapshot{"ep1/cut": "cut", "ep1/old/contract": "contract"})
			ben.setExclusions("ep1")
			test.change(ana, ben)
			w.runFor(time.Minute)
			ben.restartClient()
			w.runUntilSynced()
			ben.setExclusions()
			require.Equal(t, test.expected, w.requireConvergence())
			require.Len(t, w.listConflicts(), test.conflictCount)
		})
	}
}

func TestExclusionWithoutAStepKeepsTheServersCopy(t *testing.T) {
	for _, name := range []string{"plain", "unsent rename", "earlier deletion", "pending commit"} {
		t.Run(name, func(t *testing.T) {
			w, _ := newSimulatedWorld(t, 2)
			_, ben := w.startWithFiles(snapshot{"renders/take": "r1", "cut": "r1"})
			excludedPath, expected := "renders", "r1"
			switch name {
			case "unsent rename":
				excludedPath = "old"
				ben.moveEntry("renders", excludedPath)
			case "earlier deletion":
				ben.removeEntry(excludedPath)
			case "pending commit":
				expected = "" // A repeated commit has no attached blocks.
				ben.writeFile("renders/take", expected)
				ben.intercept = func(operation, _ string) error {
					if operation == "commit" {
						return errUnreachable
					}
					return nil
				}
				w.runFor(5 * time.Second)
				require.Equal(t, status.Offline, ben.engine.BuildReport().State)
				ben.intercept = nil
			}
			ben.setExclusions(excludedPath)
			if name != "earlier deletion" {
				ben.removeEntry(excludedPath)
			}
			ben.setExclusions()
			require.Equal(t, snapshot{"renders/take": expected, "cut": "r1"}, w.requireConvergence())
		})
	}
}

func TestUnsentFilesAreListedWhileOtherChangesArePending(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	_, ben := w.startWithFiles(snapshot{"renders/draft": "r1", "renders/edited": "r1", "a": "r1", "b": "r1"})
	ben.writeFiles(snapshot{"renders/final": "new", "renders/edited": "r2", "fresh/take": "new", "single": "new", "a": "r2", "pending": "new"})
	ben.setExclusions("renders", "fresh", "single", "a", "b")
	report := ben.engine.BuildReport()
	require.Equal(t, status.Pending, report.State)
	require.Equal(t, []string{"a", "fresh/take", "renders/edited", "renders/final", "single"}, listLocalOnlyPaths(report))
}

func TestExclusionDoesNotFollowAMoveOntoAnUnsentSave(t *testing.T) {
	for name, test := range map[string]struct{ excludedPath, newPath, savedPath string }{
		"file": {"export", "mix", "mix"}, "directory": {"v2", "new", "new/mix"}, "edit": {"v2", "final", "final/notes"},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := newSimulatedWorld(t, 2)
			ana, ben := w.startWithFiles(snapshot{"export": "export", "v2/cut": "cut", "final/notes": "notes"})
			ben.setExclusions(test.excludedPath)
			ben.removeEntry(test.excludedPath)
			w.editOffline(func() {
				ben.writeFile(test.savedPath, "by ben")
				ana.removeEntry("final")
				w.runFor(time.Minute)
				ana.moveEntry(test.excludedPath, test.newPath)
				w.runFor(time.Minute)
			}, ben)
			w.runUntilSynced()
			var contents []string
			for _, data := range w.readServer() {
				contents = append(contents, data)
			}
			require.Contains(t, contents, "by ben")
		})
	}
}

func TestStaleSaveAfterAnExclusionIsNotSilent(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"ep1/script": "first line\nsecond line\n"})
	ben.setExclusions("ep1")
	ben.removeEntry("ep1")
	ana.writeFile("ep1/script", "line by ana\nsecond line\n")
	w.runUntilSynced()
	ben.setExclusions()
	w.requireConvergence()
	ben.writeFile("ep1/script", "first line\nline by ben\n")
	w.runUntilSynced()
	require.Positive(t, ben.engine.BuildReport().ConflictCount)
}

func TestSelectionTakesADatabaseWithItsLog(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	_, ben := w.startWithFiles(snapshot{"catalog.db": "r1", "other.db": "r1", "travel/plan": "r1"})
	require.NoError(t, ben.engine.SetSelection(nil, []string{"catalog.db"}))
	ben.writeFile("catalog.db-wal", "log")
	w.runUntilSynced()
	require.Contains(t, w.readServer(), "catalog.db-wal")

	ben.setExclusions("other.db", "travel")
	ben.writeFiles(snapshot{"other.db-wal": "log", "travel-journal": "text"})
	w.runUntilSynced()
	require.NotContains(t, w.readServer(), "other.db-wal")
	require.Contains(t, w.readServer(), "travel-journal")
}

func TestRemovedPatternUploadsNoDeletedFile(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, _ := w.startWithFiles(snapshot{"previews/old": "r1", "previews/kept": "r1"})
	ana.writeFile(".tesseraignore", "previews/\n")
	w.runUntilSynced()
	old, err := w.observer.Stat(t.Context(), w.namespace, client.Query{Path: "previews/old"})
	require.NoError(t, err)
	_, err = w.observer.Commit(t.Context(), w.namespace, client.Commit{Operations: []api.Operation{api.NewDeleteOperation(old, old.Revision)}, HistoryID: "h", IdempotencyKey: "deletion"})
	require.NoError(t, err)
	ana.writeFile(".tesseraignore", "")
	require.Equal(t, snapshot{".tesseraignore": "", "previews/kept": "r1"}, w.requireConvergence())
}

func TestFirstSyncDownloadsNothingThatTheServersRulesIgnore(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.devices[0], w.devices[1]
	ana.writeFiles(generateFiles("previews", 20))
	ana.startClient()
	w.runFor(10 * time.Second)
	ana.writeFile(".tesseraignore", "previews/\n")
	w.runFor(10 * time.Second)
	ben.startClient()
	w.runUntilSynced()
	require.Equal(t, snapshot{".tesseraignore": "previews/\n"}, ben.takeSnapshot("."))
}
