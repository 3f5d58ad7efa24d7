package syncsim

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
)

func (w *world) listConflictsAndMarks() []api.Conflict {
	conflicts, err := w.observer.ListConflictsAndMarks(w.t.Context(), w.namespace)
	require.NoError(w.t, err)
	return conflicts
}

func (w *world) listMarks() []api.Conflict {
	return slices.DeleteFunc(w.listConflictsAndMarks(), func(listed api.Conflict) bool { return listed.Kind != api.ConflictSuperseded })
}

// readSupersededData returns the data of each revision that an open mark offers.
func (w *world) readSupersededData() (versions []string) {
	for _, mark := range w.listMarks() {
		versions = append(versions, w.readRevision(mark.Original))
	}
	return versions
}

// requireAnnouncedSave checks that saved is on every disk, and that one conflict copy or mark announces it.
// replaced is then on every disk too, or is what the mark offers.
func (w *world) requireAnnouncedSave(replaced, saved string) {
	w.t.Helper()
	files := w.requireConvergence()
	requireContent(w.t, files, saved)
	require.Len(w.t, w.listConflictsAndMarks(), 1)
	if superseded := w.readSupersededData(); len(superseded) > 0 {
		require.Equal(w.t, []string{replaced}, superseded)
	} else {
		requireContent(w.t, files, replaced)
	}
	for _, current := range w.devices {
		require.Equal(w.t, 1, current.engine.BuildReport().ConflictCount, "status of %s", current.name)
	}
}

// formatDocument returns one line for each of names. Lines have no window in common.
func formatDocument(names string) (data string) {
	for _, name := range strings.Fields(names) {
		data += fmt.Sprintf("%s <%s>\n", block.Sum([]byte(name)), name)
	}
	return data
}

func newPollingWorld(t *testing.T) (*world, *server) {
	w, simulated := newSimulatedWorld(t, 2)
	for _, current := range w.devices {
		current.isPolling = true
	}
	return w, simulated
}

// disableMarks stands for a cluster that is not finalized.
func (w *world) disableMarks() { w.observer.(connection).clusterVersion = api.BaseClusterVersion }

// runSaveVariants calls run for each kind of document, of observation and of save. ben has loaded the first version.
func runSaveVariants(t *testing.T, run func(t *testing.T, w *world, filePath string, save func(data string))) {
	observations := map[string]func(ben *device, save func()){
		"running":    func(_ *device, save func()) { save() },
		"indexer":    func(ben *device, save func()) { ben.loadFile("cut"); ben.loadFile("cut.key/index"); save() },
		"stopped":    func(ben *device, save func()) { ben.editWhileStopped(save) },
		"crashed":    func(ben *device, save func()) { ben.crashClient(); ben.editWhileStopped(save) },
		"then crash": func(ben *device, save func()) { save(); ben.crashClient(); ben.restartClient() },
		"lost state": func(ben *device, save func()) {
			ben.editWhileStopped(func() { ben.stateFS = vfs.NewCrashableMem() })
			ben.world.requireConvergence()
			save()
		},
	}
	for _, filePath := range []string{"cut", "cut.key/index"} {
		for observationName, observe := range observations {
			for methodName, saveFile := range saveMethods {
				for _, isPolling := range []bool{false, true} {
					t.Run(fmt.Sprint(filePath, " ", observationName, " ", methodName, " polling=", isPolling), func(t *testing.T) {
						t.Parallel()
						w, _ := newSimulatedWorld(t, 2)
						w.devices[1].isPolling = isPolling
						_, ben := w.startWithFiles(snapshot{filePath: formatDocument("0 a b c d e f"), "other": "r1"})
						ben.loadFile(filePath)
						run(t, w, filePath, func(data string) { observe(ben, func() { saveFile(ben, filePath, data) }) })
					})
				}
			}
		}
	}
}

func TestStaleSaveIsAConflictCopyUnlessTheRevisionWasSeenToBeRead(t *testing.T) {
	runSaveVariants(t, func(t *testing.T, w *world, filePath string, save func(string)) {
		revised, saved := formatDocument("0 a ana c d e f"), formatDocument("0 a b c d ben f")
		w.devices[0].editFile(filePath, revised)
		w.requireConvergence()
		save(saved)
		w.requireAnnouncedSave(revised, saved)
		if isReadSeen := strings.Contains(t.Name(), "indexer") && !w.devices[1].isPolling; !isReadSeen {
			require.Equal(t, revised, w.readServer()[filePath])
		}
	})
}

func TestStaleSaveWithoutEvidenceIsAnnouncedWhateverWasObserved(t *testing.T) {
	runSaveVariants(t, func(_ *testing.T, w *world, filePath string, save func(string)) {
		w.devices[0].editFile(filePath, "ana")
		w.requireConvergence()
		save("ben")
		w.requireAnnouncedSave("ana", "ben")
	})
}

func TestSaveThatContainsTheChangeIsCleanWhateverWasObserved(t *testing.T) {
	runSaveVariants(t, func(t *testing.T, w *world, filePath string, save func(string)) {
		w.devices[0].editFile(filePath, formatDocument("0 a ana c d e f"))
		w.requireConvergence()
		saved := formatDocument("0 a ana c d ben f")
		save(saved)
		require.Equal(t, snapshot{filePath: saved, "other": "r1"}, w.requireConvergence())
		require.Empty(t, w.listConflictsAndMarks())
	})
}

func TestSequencesOfSavesWithoutEvents(t *testing.T) {
	type variant struct {
		// saves alternate between an author and a document. The first creates the file.
		saves                []string
		copyCount, markCount int
	}
	for name, current := range map[string]variant{
		"first version here":        {[]string{"ana", "a b c", "ben", "x"}, 0, 0},
		"own saves":                 {[]string{"ana", "a b c", "ben", "x", "ben", "y", "ben", "a b c"}, 0, 0},
		"save after a clean one":    {[]string{"ben", "a b c d", "ana", "a x c d", "ben", "a x c y", "ben", "z"}, 0, 0},
		"save after a mark":         {[]string{"ben", "a", "ana", "x", "ben", "y", "ben", "z"}, 0, 1},
		"each stale save":           {[]string{"ben", "a b c d", "ana", "a x c d", "ben", "a b c y", "ben", "a b c z"}, 2, 0},
		"merge after a copy":        {[]string{"ben", "a b c d", "ana", "a x c d", "ben", "a b c y", "ben", "a x c y"}, 1, 0},
		"copy over the original":    {[]string{"ben", "a b c d", "ana", "a x c d", "ben", "a b c y", "ben", "a b c y"}, 1, 1},
		"past revision":             {[]string{"ben", "a b c d", "ana", "a x c d", "ben", "a b c d"}, 0, 1},
		"appends":                   {[]string{"ben", "a b c", "ana", "a x c", "ben", "a x c y", "ben", "a x c y z"}, 0, 0},
		"stale save after appends":  {[]string{"ben", "a b c", "ana", "a x c", "ben", "a x c y", "ben", "a x c y z", "ben", "a w c"}, 0, 1},
		"append after a truncation": {[]string{"ben", "a b c", "ana", "a", "ben", "a y"}, 0, 1},
		"shared last change":        {[]string{"ben", "v1 a b c d e", "ana", "v1 a x c d e", "ana", "v2 a x c d e", "ben", "v2 a y c d e"}, 0, 1},
		"never saved here":          {[]string{"ana", "v1 a b c d e", "ana", "v1 a x c d e", "ana", "v2 a x c d e", "ben", "v2 a b c y e"}, 0, 1},
		"intermediate buffer":       {[]string{"ben", "v1 a b c d", "ana", "v1 a b x c d", "ana", "v1 a b c d", "ana", "v2 a b c d", "ben", "v2 a b x c d y"}, 0, 1},
		"older change rewritten":    {[]string{"ana", "a b c d e f", "ana", "a x c d e f", "ana", "a x c d y f", "ben", "a z c d y f"}, 0, 1},
		"undone last change":        {[]string{"ana", "a b c d e", "ana", "a x c d e", "ana", "a x c w e", "ana", "a x c d e", "ben", "a y c d e"}, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, _ := newPollingWorld(t)
			w.startWithFiles(nil)
			for save := range slices.Chunk(current.saves, 2) {
				w.devices[slices.Index(userNames, save[0])].writeFile("cut", formatDocument(save[1]))
				requireContent(t, w.requireConvergence(), formatDocument(save[1]))
			}
			require.Len(t, w.listConflicts(), current.copyCount)
			require.Len(t, w.listMarks(), current.markCount)
			for _, mark := range w.listMarks() {
				require.Equal(t, "ana", mark.Original.User)
			}
		})
	}
}

func TestStaleSaveByPathIsAnnouncedWithoutEvents(t *testing.T) {
	previous, revised := formatDocument("a b c d"), formatDocument("a ana c d")
	edit := func(w *world, ana *device) { ana.writeFile("job/cut.key/index", revised) }
	const filePath = "job/cut.key/index"
	write := func(_ *world, ben *device, data string) { ben.writeFile(filePath, data) }
	type variant struct {
		revise func(w *world, ana *device)
		save   func(w *world, ben *device, data string)
	}
	variants := map[string]variant{
		"revision is a new file": {func(w *world, ana *device) { ana.removeEntry("job"); w.requireConvergence(); edit(w, ana) }, write},
		"directory is swapped":   {func(w *world, ana *device) { ana.moveEntry("job", "old"); w.requireConvergence(); edit(w, ana) }, write},
		"new file is renamed first": {
			func(w *world, ana *device) { ana.removeEntry("job"); w.requireConvergence(); edit(w, ana) },
			func(w *world, ben *device, data string) {
				ben.moveEntry("job", "final")
				w.requireConvergence()
				ben.writeFile("final/cut.key/index", data)
			},
		},
		"touch first": {edit, func(w *world, ben *device, data string) {
			ben.touchFile(filePath)
			w.requireConvergence()
			write(w, ben, data)
		}},
		"rename first": {edit, func(w *world, ben *device, data string) {
			ben.moveEntry("job", "final")
			w.requireConvergence()
			ben.writeFile("final/cut.key/index", data)
		}},
		"slow recreation": {edit, func(w *world, ben *device, data string) {
			ben.removeEntry("job/cut.key")
			w.requireConvergence()
			write(w, ben, data)
		}},
		"slow save through a backup": {edit, func(w *world, ben *device, data string) {
			ben.moveEntry("job/cut.key", "job/backup.key")
			w.requireConvergence()
			write(w, ben, data)
			w.requireConvergence()
			ben.removeEntry("job/backup.key")
		}},
		"committed temporary package": {edit, func(w *world, ben *device, data string) {
			ben.writeFile("job/cut.tmp/index", data)
			w.requireConvergence()
			ben.moveEntry("job/cut.tmp", "job/cut.key")
		}},
	}
	for name, current := range variants {
		for _, isStale := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " stale=", isStale), func(t *testing.T) {
				t.Parallel()
				w, _ := newPollingWorld(t)
				ana, ben := w.startWithFiles(snapshot{filePath: previous, "other": "r1"})
				current.revise(w, ana)
				if w.requireConvergence(); isStale {
					current.save(w, ben, formatDocument("a b c ben"))
					w.requireAnnouncedSave(revised, formatDocument("a b c ben"))
					return
				}
				current.save(w, ben, formatDocument("a ana c ben"))
				requireContent(t, w.requireConvergence(), formatDocument("a ana c ben"))
				require.Empty(t, w.listConflictsAndMarks())
			})
		}
	}
}

func TestSaveThatDropsAnotherDevicesMemberIsAnnouncedWithoutEvents(t *testing.T) {
	type variant struct {
		writtenPath, addedPath   string
		maxPackageOperationCount int
	}
	for name, current := range map[string]variant{
		"package": {"cut.key/index", "cut.key/added", 0}, "staged package": {"cut.key/index", "cut.key/added", 1}, "database": {"cat.db", "cat.db-wal", 0},
	} {
		for _, clusterVersion := range []uint32{api.BaseClusterVersion, api.MarksClusterVersion} {
			t.Run(fmt.Sprint(name, " ", clusterVersion), func(t *testing.T) {
				w, simulated := newPollingWorld(t)
				simulated.clusterVersion, w.devices[1].maxPackageOperationCount = clusterVersion, current.maxPackageOperationCount
				ana, ben := w.startWithFiles(snapshot{current.writtenPath: "r1"})
				ana.writeFile(current.addedPath, "ana")
				w.requireConvergence()
				ben.writeFile(current.writtenPath, "ben")
				ben.removeEntry(current.addedPath)
				w.requireAnnouncedSave("ana", "ben")
				require.Equal(t, clusterVersion == api.MarksClusterVersion, len(w.listMarks()) == 1)
			})
		}
	}
}

func TestMarkIsAConflictCopyUntilTheClusterHasMarks(t *testing.T) {
	w, simulated := newPollingWorld(t)
	simulated.clusterVersion = api.BaseClusterVersion
	ana, ben := w.startWithFiles(snapshot{"cut": "r1"})
	ana.writeFile("cut", "ana")
	w.requireConvergence()
	ben.writeFile("cut", "ben")
	require.Equal(t, snapshot{"cut": "ana", formatCopyName("cut", "ben", ""): "ben"}, w.requireConvergence())
	require.Empty(t, w.listMarks())

	simulated.clusterVersion = api.MarksClusterVersion
	w.runFor(15 * time.Second)
	ben.writeFile("cut", "finalized")
	require.Equal(t, "finalized", w.requireConvergence()["cut"])
	require.Equal(t, []string{"ana"}, w.readSupersededData())
}

func TestStatusListsAMarkUntilItIsResolved(t *testing.T) {
	w, simulated := newPollingWorld(t)
	ana, ben := w.startWithFiles(snapshot{"cut": "r1"})
	ana.writeFile("cut", "ana")
	w.requireConvergence()
	ben.writeFile("cut", "ben")
	w.requireAnnouncedSave("ana", "ben")
	ana.editWhileStopped(func() { ana.stateFS = vfs.NewCrashableMem() })
	ben.editWhileStopped(func() { ben.moveEntry("cut", "final") })
	w.requireAnnouncedSave("ana", "ben")
	require.Equal(t, "final", ana.engine.BuildReport().Conflicts[0].Path)

	seq := w.getSeq()
	w.commitDirectly(simulated, w.listMarks()[0].NewEndOperation(seq))
	w.requireConvergence()
	require.Zero(t, ana.engine.BuildReport().ConflictCount+ben.engine.BuildReport().ConflictCount)
}

func TestUnavailablePreviousVersionGivesAMark(t *testing.T) {
	w, _ := newPollingWorld(t)
	ana, ben := w.startWithFiles(snapshot{"cut": formatDocument("a b c d")})
	ana.writeFile("cut", formatDocument("a ana c d"))
	w.requireConvergence()
	ben.unreadableData = formatDocument("a b c d")
	ben.writeFile("cut", formatDocument("a ana c ben"))
	w.requireAnnouncedSave(formatDocument("a ana c d"), formatDocument("a ana c ben"))
}

func TestRepositoriesGetNoConflictCopyFromACheckout(t *testing.T) {
	w, _ := newPollingWorld(t)
	ana, ben := w.startWithFiles(snapshot{"tool/main": formatDocument("a b c d"), "tool/.git/logs/HEAD": formatDocument("1"), "tool/.git/refs/heads/main": "1"})
	ana.writeFiles(snapshot{"tool/main": formatDocument("a ana c d"), "tool/.git/logs/HEAD": formatDocument("1 2"), "tool/.git/refs/heads/main": "2"})
	w.requireConvergence()
	ben.writeFiles(snapshot{"tool/main": formatDocument("a b c ben"), "tool/.git/logs/HEAD": formatDocument("1 2 3"), "tool/.git/refs/heads/main": "3"})
	w.requireAnnouncedSave(formatDocument("a ana c d"), formatDocument("a b c ben"))
	require.Empty(t, w.listConflicts())

	ana.writeFiles(snapshot{"tool/.git/logs/HEAD": formatDocument("1 2 4"), "tool/.git/refs/heads/main": "4"}) // A stale copy of the repository.
	w.requireConvergence()
	require.Contains(t, w.readSupersededData(), formatDocument("1 2 3"))
}

func TestRewritesThatMayComeFromABackupAreMarkedAndItsOtherChangesHeld(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	backup := snapshot{"cut": "r1", "notes": "r1", "own": "r1", "deck.key/index": "r1"}
	ana, ben := w.startWithFiles(backup)
	ana.writeFiles(snapshot{"cut": "ana", "new": "ana", "deck.key/index": "ana", "deck.key/new": "ana"})
	ben.writeFile("own", "ben")
	w.requireConvergence()
	ben.editWhileStopped(func() {
		ben.writeFiles(backup)
		ben.removeEntry("new")
		ben.removeEntry("deck.key/new")
	})
	ben.requireBlockedPaths("deck.key/new", "new")
	require.Subset(t, w.readServer(), snapshot{"cut": "r1", "own": "r1", "new": "ana", "deck.key/index": "ana", "deck.key/new": "ana"})
	require.ElementsMatch(t, []string{"ana", "ben"}, w.readSupersededData())
}

func TestResubmittedSaveRepeatsItsMark(t *testing.T) {
	w, simulated := newPollingWorld(t)
	ana, ben := w.startWithFiles(snapshot{"cut": "r1"})
	ana.writeFile("cut", "ana")
	w.requireConvergence()
	commitCount := len(simulated.commits)
	ben.writeFile("cut", "ben")
	w.requireAnnouncedSave("ana", "ben")
	require.NoError(t, simulated.restoreBackup(w.getTime, commitCount))
	ana.engine.ReportReconnection()
	ben.engine.ReportReconnection()
	w.requireAnnouncedSave("ana", "ben")
}

// TestRandomStaleSavesWithoutEventsAreNeverSilent keeps buffers across restarts. Each save inserts one line, so many are clean.
func TestRandomStaleSavesWithoutEventsAreNeverSilent(t *testing.T) {
	runSeeds(t, func(random *randomRun) {
		r := newDocumentRun(random)
		for _, current := range r.devices {
			current.isPolling = r.drawChance(0.8)
		}
		if r.drawChance(0.2) {
			r.server.clusterVersion = api.BaseClusterVersion
		}
		buffers := map[devicePath][]string{}
		r.userOperation = func(current *device) {
			key := devicePath{current, pickElement(random, documentPaths)}
			if buffers[key] == nil || r.drawChance(0.5) {
				// No buffer survives a power loss that puts an uncommitted save back at its path.
				require.NoError(r.t, current.disk.SyncDirectory("."))
				if buffers[key] = slices.Collect(strings.Lines(r.loadDocument(current, key.path))); buffers[key] == nil || r.drawChance(0.5) {
					return
				}
			}
			r.addToken("")
			line := formatDocument(strings.Trim(r.tokens[len(r.tokens)-1], "<>"))
			buffers[key] = slices.Insert(buffers[key], r.random.IntN(len(buffers[key])+1), line)
			r.saveData(current, key.path, strings.Join(buffers[key], ""))
		}
		for _, documentPath := range documentPaths {
			r.devices[0].writeFile(documentPath, formatDocument("a b c d e f"))
		}
		r.runEvents()
		r.requireAllTokens(r.requireConvergence())
	})
}

func TestEditorThatWasClosedWhileStoppedIsNoLongerStale(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"plan.odt": formatDocument("a b c d")})
	ben.writeFile(".~lock.plan.odt#", "ben")
	w.editOffline(func() {
		ana.writeFile("plan.odt", formatDocument("a ana c d"))
		ben.writeFile("plan.odt", formatDocument("a b c ben"))
	}, ben)
	w.runUntilSynced()
	ben.editWhileStopped(func() {
		ben.writeFile("plan.odt", formatDocument("a ana c ben"))
		ben.removeEntry(".~lock.plan.odt#")
	})
	require.Equal(t, formatDocument("a ana c ben"), w.requireConvergence()["plan.odt"])
	require.Len(t, w.listConflictsAndMarks(), 1)
}

func TestStateOfAnOlderReleaseIsComparedWithTheHistory(t *testing.T) {
	for name, change := range map[string]func(w *world, ana, ben *device){
		"update": func(*world, *device, *device) {},
		"append": func(_ *world, _, ben *device) { ben.writeFile("cut", "ana, appended") },
		"touch":  func(_ *world, _, ben *device) { ben.touchFile("cut") },
		"new file": func(w *world, ana, _ *device) {
			ana.removeEntry("cut")
			w.requireConvergence()
			ana.writeFile("cut", "ana again")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := newPollingWorld(t)
			ana, ben := w.startWithFiles(snapshot{"cut": "r1", "first": "r1"})
			ana.writeFile("cut", "ana")
			w.requireConvergence()
			change(w, ana, ben)
			replacedData := w.requireConvergence()["cut"]
			ben.editWhileStopped(func() {
				database, err := statedb.Open(ben.stateFS, "", slog.New(slog.DiscardHandler))
				require.NoError(t, err)
				state, err := database.Load()
				require.NoError(t, err)
				state.HasPredecessors = false
				database.DeletePredecessors(statedb.NewPathKey("cut"))
				for node := range state.Trees.All() {
					database.DeletePredecessors(statedb.NewFileKey(node.FileID))
				}
				require.NoError(t, errors.Join(database.Save(state, true), database.Close()))
				ben.writeFiles(snapshot{"cut": "ben", "first": "edit of a first version"})
			})
			w.requireAnnouncedSave(replacedData, "ben")
		})
	}
}
