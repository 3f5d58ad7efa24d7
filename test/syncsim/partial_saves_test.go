package syncsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func TestPartialSaveOfAPackageKeepsTheEarlierConflictCopy(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"novel.scriv/1": "one", "novel.scriv/2": "two", "novel.scriv/3": "three"})
	ben.loadFile("novel.scriv/3")
	for index, chapter := range []string{"1", "1", "2", "2"} {
		ana.editFile("novel.scriv/3", fmt.Sprint("ana ", index))
		w.requireConvergence()
		ben.writeFile("novel.scriv/"+chapter, fmt.Sprint("ben ", index))
		w.requireConvergence()
		require.Len(t, w.listConflicts(), 1+index/2)
	}
	requireContent(t, w.readServer(), "ben 1")
	requireContent(t, w.readServer(), "ben 3")
}

func TestLosingAppendKeepsTheEarlierConflictCopy(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"hours": "header"})
	for _, row := range []string{"1", "2"} {
		w.editOffline(func() {
			ana.writeFile("hours", ana.readFile("hours")+", ana "+row)
			ben.writeFile("hours", ben.readFile("hours")+", ben "+row)
		}, ben)
		w.requireConvergence()
	}
	requireContent(t, w.readServer(), "header, ben 1")
	requireContent(t, w.readServer(), "header, ana 1, ben 2")
}

func TestPackageThatWasWrittenHereKeepsABase(t *testing.T) {
	const memberPath = "talk.key/index"
	copyName := formatCopyName("talk", "ben", ".key")
	loseConflict := func(w *world, ana, ben *device) {
		w.editOffline(func() { ana.editFile(memberPath, "first of ana"); ben.editFile(memberPath, "first of ben") }, ben)
		w.requireConvergence()
	}
	for name, write := range map[string]func(w *world, simulated *server, ana, ben *device){
		"temporary directory": func(w *world, _ *server, _, ben *device) {
			ben.writeFile("talk.tmp/index", "first of ben")
			w.runFor(time.Second)
			ben.moveEntry("talk.tmp", "talk.key")
		},
		"kept original": func(w *world, _ *server, ana, ben *device) { loseConflict(w, ana, ben); ben.removeEntry(copyName) },
		"kept copy": func(w *world, simulated *server, ana, ben *device) {
			loseConflict(w, ana, ben)
			kept := w.listFiles(client.History, client.Query{Path: copyName})[0]
			result, err := ben.server.Commit(t.Context(), w.namespace, client.Commit{
				HistoryID: simulated.historyID, IdempotencyKey: client.NewIdempotencyKey(), Operations: []api.Operation{
					{Op: api.OpResolve, FileID: kept.FileID, BaseRevision: kept.Revision},
					{Op: api.OpDelete, Path: "talk.key", BaseRevision: w.getSeq()},
					{Op: api.OpMove, FileID: kept.FileID, BaseRevision: kept.Revision, Destination: "talk.key"},
				},
			})
			require.NoError(w.t, err)
			w.committedSeq = result.Seq
		},
	} {
		for expectedCount := range 2 {
			t.Run(fmt.Sprintf("%s/%d unread revisions", name, expectedCount), func(t *testing.T) {
				w, simulated := newSimulatedWorld(t, 2)
				ana, ben := w.startWithFiles(snapshot{memberPath: "r1"})
				write(w, simulated, ana, ben)
				if w.requireConvergence(); expectedCount > 0 {
					ana.editFile(memberPath, "ana")
					w.requireConvergence()
				}
				ben.writeFile(memberPath, "ben")
				w.requireConvergence()
				require.Len(t, w.listConflicts(), expectedCount)
			})
		}
	}
}

func TestStaleSaveOfAWholePackageKeepsAnAddedMember(t *testing.T) {
	createPhoto := func(ana *device) { ana.writeFile("brief.rtfd/photo", "photo") }
	type variant struct {
		addPhoto func(ana *device)
		text     string
	}
	runVariants(t, snapshot{"brief.rtfd/text": "draft", "photo": "photo"}, map[string]variant{
		"moved in":  {func(ana *device) { ana.moveEntry("photo", "brief.rtfd/photo") }, "final"},
		"appended":  {createPhoto, "draft, longer"},
		"unchanged": {createPhoto, "draft"},
	}, func(t *testing.T, w *world, ana, ben *device, current variant) {
		ben.loadFile("brief.rtfd/text")
		current.addPhoto(ana)
		w.requireConvergence()
		for _, expected := range []string{"photo", ""} {
			ben.removeEntry("brief.rtfd")
			ben.writeFile("brief.rtfd/text", current.text)
			require.Equal(t, expected, w.requireConvergence()["brief.rtfd/photo"])
			ben.loadFile("brief.rtfd/text")
		}
	})
}

func TestRotationOfOwnFilesInAnUnreadPackageIsNoConflict(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"song.band/project": "r1"})
	ben.loadFile("song.band/project")
	ana.editFile("song.band/project", "ana")
	for index := range 3 {
		w.requireConvergence()
		ben.removeEntry(fmt.Sprint("song.band/autosave ", index-1))
		ben.writeFile(fmt.Sprint("song.band/autosave ", index), fmt.Sprint(index))
	}
	require.Equal(t, snapshot{"song.band/project": "ana", "song.band/autosave 2": "2"}, w.requireConvergence())
}

func TestSaveOfAVersionFromBeforeTheFirstSyncIsAnnounced(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"poster": "r1"})
	ben.editWhileStopped(func() { ben.stateFS = vfs.NewCrashableMem() })
	w.requireConvergence()
	ana.editFile("poster", "ana")
	w.requireConvergence()
	ben.writeFile("poster", "ben")
	w.requireAnnouncedSave("ana", "ben")
}
