package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/siblings"
)

func TestUnavailableSaveDoesNotStopIncomingChanges(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"cut": "r1", "job/notes": "r1"})
	ben.intercept = func(operation, _ string) error {
		if operation == "commit" && ben.lastCommit.Operations[0].Op == api.OpPut {
			return api.NewProblem(api.CodeUnavailable, "the storage nodes are down")
		}
		return nil
	}
	ben.editFile("cut", "r2")
	w.runFor(time.Second)
	ana.moveEntry("job", "delivered")
	w.runFor(2 * time.Second)
	require.Equal(t, "r1", ben.readFile("delivered/notes"))
	ben.intercept = nil
	require.Equal(t, snapshot{"cut": "r2", "delivered/notes": "r1"}, w.requireConvergence())
}

func TestEngineIsNotSettledWhileASiblingMayNeedIt(t *testing.T) {
	w, _ := newSimulatedWorld(t, 1)
	ana := w.devices[0]
	ana.siblings = siblings.NewRegistry([]api.NamespaceID{w.namespace, w.namespace + 1})
	ana.startClient()
	w.runFor(time.Second)
	require.False(t, ana.engine.IsSettled())
	ana.siblings.StopEngine(w.namespace + 1)
	require.True(t, ana.engine.IsSettled())
}

func TestMoveBetweenDirectoriesOfOneProcessWaitsForItsDestination(t *testing.T) {
	for name, delayCommit := range map[string]func(archive *world, destination *device){
		"stalled": nil,
		"edited": func(archive *world, destination *device) {
			destination.isOffline = true
			archive.runFor(time.Second)
			destination.removeEntry("master.mov")
			destination.writeFile("master.mov", "r2")
		},
		"ignored": func(_ *world, destination *device) { destination.writeFile(ignore.FileName, "*.mov") },
	} {
		t.Run(name, func(t *testing.T) {
			films, _ := newSimulatedWorld(t, 2)
			archive, _ := newSimulatedWorld(t, 2)
			archive.namespace++
			registry := siblings.NewRegistry([]api.NamespaceID{films.namespace, archive.namespace})
			source, _ := films.startWithFiles(snapshot{"master.mov": "r1"})
			destination, _ := archive.startWithFiles(nil)
			source.siblings, destination.siblings = registry, registry
			for _, current := range []*device{source, destination} {
				current.restartClient()
				current.world.runFor(time.Second)
			}
			source.removeEntry("master.mov")
			destination.writeFile("master.mov", "r1") // The first file of each volume has the same identity.
			runBoth := func(isStalled bool) {
				for range 200 {
					if films.runFor(4 * roundDuration); !isStalled {
						archive.runFor(8 * roundDuration)
					}
				}
			}
			if delayCommit != nil {
				delayCommit(archive, destination)
			}
			runBoth(delayCommit == nil)
			require.Contains(t, films.readServer(), "master.mov")
			destination.isOffline = false
			destination.removeEntry(ignore.FileName)
			runBoth(false)
			require.Contains(t, archive.readServer(), "master.mov")
			require.Empty(t, films.readServer())
		})
	}
}
