package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeletionBeforeTheCommitOfAFileIsNoBackup(t *testing.T) {
	for name, hasCrashed := range map[string]bool{"crash": true, "offline": false} {
		t.Run(name, func(t *testing.T) {
			w, _ := newSimulatedWorld(t, 2)
			_, ben := w.startWithFiles(snapshot{"job/cut": "r1"})
			ben.runOnceBefore("commit", "", func() {
				if ben.isOffline = true; hasCrashed {
					ben.crashClient()
				}
			})
			if !hasCrashed {
				ben.intercept = func(operation, _ string) error { return map[string]error{"commit": errUnreachable}[operation] }
			}
			ben.writeFile("job/draft", "r1")
			w.runFor(time.Second)
			ben.removeEntry("job/draft")
			w.runFor(time.Second)
			ben.editWhileStopped(func() {
				ben.intercept, ben.isOffline = nil, false
				require.NoError(t, ben.disk.SetPermissions("job", 0o775))
			})
			require.Equal(t, snapshot{"job/cut": "r1"}, w.requireConvergence())
		})
	}
}
