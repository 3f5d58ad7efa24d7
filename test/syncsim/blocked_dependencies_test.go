package syncsim

import (
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/siblings"
)

// refuseContent fails each commit of d that stores a file.
func (d *device) refuseContent() {
	d.intercept = func(operation, _ string) error {
		for _, step := range d.lastCommit.Operations {
			if operation == "commit" && step.Op == api.OpPut {
				return api.NewProblem(api.CodeQuotaExceeded, "the quota is exceeded")
			}
		}
		return nil
	}
}

// requireBlockedState runs worlds until d is blocked, and has nothing pending.
func (d *device) requireBlockedState(worlds ...*world) {
	for round := 0; round < 100 || d.engine.BuildReport().State != status.Blocked; round++ {
		require.Less(d.world.t, round, 300, "%+v", d.engine.BuildReport())
		for _, current := range worlds {
			current.runFor(100 * time.Millisecond)
		}
	}
}

// It is the regression test of X320.
func TestEntriesThatWaitForABlockedOneAreNotPending(t *testing.T) {
	t.Run("new package", func(t *testing.T) {
		w, _ := newSimulatedWorld(t, 2)
		_, ben := w.startWithFiles(nil)
		ben.intercept = func(operation, _ string) error {
			if operation == "upload" {
				return api.NewProblem(api.CodeQuotaExceeded, "the quota is exceeded")
			}
			return nil
		}
		ben.writeFile("cut.fcpbundle/event/clip", strings.Repeat("beyond the quota", 1<<15))
		ben.requireBlockedState(w)
		ben.intercept = nil
		require.Len(t, w.requireConvergence(), 1)
	})
	t.Run("deleted directory", func(t *testing.T) {
		w, _ := newSimulatedWorld(t, 2)
		ana, ben := w.startWithFiles(snapshot{"cards/a/1": "1", "cards/a/2": "2"})
		ben.intercept = func(operation, _ string) error {
			if operation == "rename" {
				return fs.ErrPermission
			}
			return nil
		}
		ana.removeEntry("cards")
		ben.requireBlockedState(w)
		ben.intercept = nil
		require.Empty(t, w.requireConvergence())
	})
	t.Run("move to a sibling", func(t *testing.T) {
		films, _ := newSimulatedWorld(t, 2)
		archive, _ := newSimulatedWorld(t, 2)
		archive.namespace++
		registry := siblings.NewRegistry([]api.NamespaceID{films.namespace, archive.namespace})
		source, _ := films.startWithFiles(snapshot{"day1/master.mov": "r1"})
		destination, _ := archive.startWithFiles(nil)
		source.siblings, destination.siblings = registry, registry
		for _, current := range []*device{source, destination} {
			current.restartClient()
			current.world.runFor(time.Second)
		}
		destination.refuseContent()
		source.removeEntry("day1")
		destination.writeFile("day1/master.mov", "r1")
		source.requireBlockedState(films, archive)
		require.Contains(t, films.readServer(), "day1/master.mov")
	})
}
