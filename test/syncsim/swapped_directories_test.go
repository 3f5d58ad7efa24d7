package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/names"
)

func TestSaveThatRemovesAnUnreadRevisionIsAConflictUnlessReloaded(t *testing.T) {
	const filePath = "script/text"
	for name, expectedCount := range map[string]int{"stale": 1, "reloaded": 0} {
		t.Run(name, func(t *testing.T) {
			runVariants(t, snapshot{filePath: "r1"}, map[string]func(w *world, ben *device){
				"directory swap": func(w *world, ben *device) {
					ben.writeFile("temporary/text", "ben")
					w.runFor(time.Second)
					ben.moveEntry("temporary", "script")
				},
				"slow recreation of the directory": func(w *world, ben *device) {
					ben.removeEntry("script")
					w.runFor(5 * time.Second)
					ben.writeFile(filePath, "ben")
				},
				"new inode and name": func(_ *world, ben *device) {
					ben.removeEntry(filePath)
					ben.writeFile(filePath, "ben")
					ben.moveEntry(filePath, "script/pitch")
				},
			}, func(t *testing.T, w *world, ana, ben *device, save func(*world, *device)) {
				ben.loadFile(filePath)
				ana.editFile(filePath, "ana")
				if w.requireConvergence(); expectedCount == 0 {
					ben.loadFile(filePath)
				}
				save(w, ben)
				files := w.requireConvergence()
				requireContent(t, files, "ben")
				require.Equal(t, expectedCount == 1, files[filePath] == "ana" || len(w.listConflicts()) > 0)
			})
		})
	}
}

func TestDeletionOfAnUnreadRevisionIsCommitted(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"job/cut": "r1"})
	ben.loadFile("job/cut")
	ana.editFile("job/cut", "ana")
	w.requireConvergence()
	ben.writeFile("next/notes", "r1")
	w.runFor(time.Second)
	ben.moveEntry("next", "job")
	require.Equal(t, snapshot{"job/notes": "r1"}, w.requireConvergence())
	require.Empty(t, w.listConflicts())
}

func TestStaleSaveIsAnnouncedAfterAChangeOfMetadataWhileStopped(t *testing.T) {
	runVariants(t, snapshot{"job/poster": "r1"}, map[string]func(ben *device) string{
		"rename": func(ben *device) string { ben.moveEntry("job", "final"); return "final/poster" },
		"chmod": func(ben *device) string {
			require.NoError(t, ben.disk.SetPermissions("job/poster", 0o664))
			return "job/poster"
		},
	}, func(t *testing.T, w *world, ana, ben *device, change func(*device) string) {
		ben.loadFile("job/poster")
		ana.editFile("job/poster", "ana")
		w.requireConvergence()
		var savedPath string
		ben.editWhileStopped(func() { savedPath = change(ben) })
		w.requireConvergence()
		ben.writeFile(savedPath, "ben")
		w.requireAnnouncedSave("ana", "ben")
	})
}

func TestPackageSaveThroughACommittedDirectoryKeepsExcludedMembers(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.devices[0], w.devices[1]
	ben.options.ExcludedPaths = []string{"talk.key/renders"}
	ana.writeFiles(snapshot{"talk.key/index": "r1", "talk.key/renders/intro": "render"})
	ana.startClient()
	ben.startClient()
	w.runUntilSynced()
	expected := w.readServer()
	expected["talk.key/index"] = "r2"
	ben.writeFile("talk.tmp/index", "r2")
	w.runUntilSynced()
	ben.moveEntry("talk.tmp", "talk.key")
	w.runUntilSynced()
	require.Equal(t, expected, w.readServer())
	require.Empty(t, w.listConflicts())
}

func TestSpellingAliasFollowsItsDirectory(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[1].options.KeepsLocalNames = true
	ana, ben := w.startWithFiles(snapshot{"job/talk.key/index": "r1", "job/talk.key/logo": "first"})
	ben.writeFile("job/talk.key/Logo", "second")
	w.runUntilSynced()
	ana.editFile("job/talk.key/index", "r2")
	w.runUntilSynced()
	ana.moveEntry("job", "final")
	w.runUntilSynced()
	expected, aliasPath := w.readServer(), "final/talk.key/"+names.FormatSpellingAlias("Logo")
	require.Equal(t, []string{"r2", "second"}, []string{expected["final/talk.key/index"], expected[aliasPath]})
	delete(expected, aliasPath)
	expected["final/talk.key/Logo"] = "second"
	require.Equal(t, expected, ben.takeSnapshot("."))
}
