package syncsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
)

func TestOnlyUncommittedRewritesAreHeldAfterAServerRestore(t *testing.T) {
	createFiles := func(data string) snapshot {
		files := snapshot{}
		for index := range 60 {
			files[fmt.Sprint("note", index)] = fmt.Sprint(data, index)
		}
		return files
	}
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(createFiles("first"))
	commitCount := len(simulated.commits)
	ana.writeFiles(createFiles("second"))
	w.runFor(30 * time.Second)
	ana.engine.ConfirmDeletions()
	w.requireConvergence()
	ana.stopClient()
	w.restoreServer(simulated, commitCount)
	w.runFor(30 * time.Second)
	require.Equal(t, status.Synced, ben.engine.BuildReport().State)
	require.Equal(t, createFiles("second"), w.readServer())

	ben.writeFiles(createFiles("third"))
	w.restoreServer(simulated, commitCount)
	w.runFor(30 * time.Second)
	require.Equal(t, status.Blocked, ben.engine.BuildReport().State)
}
