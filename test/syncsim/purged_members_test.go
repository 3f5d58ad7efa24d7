package syncsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
)

func TestPurgedMemberIsNotUploadedInAConflictCopyAfterAServerRestore(t *testing.T) {
	for _, isOnDemand := range []bool{false, true} {
		for _, packagePath := range []string{"new.key", "old.key"} {
			t.Run(fmt.Sprint(packagePath, " isOnDemand=", isOnDemand), func(t *testing.T) {
				w, simulated := newSimulatedWorld(t, 2)
				w.devices[1].isOnDemand = isOnDemand
				ana, ben := w.startWithFiles(snapshot{"old.key/index": "r1"})
				commitCount := len(simulated.commits)
				ana.writeFiles(snapshot{packagePath + "/secret": "secret", packagePath + "/index": "r2"})
				expected := w.requireConvergence()
				delete(expected, packagePath+"/secret")
				ana.stopClient()
				ben.stopClient()
				file, err := ana.server.Stat(t.Context(), w.namespace, client.Query{Path: packagePath + "/secret"})
				require.NoError(t, err)
				simulated.purgedFileIDs = append(simulated.purgedFileIDs, file.FileID)
				w.restoreServer(simulated, commitCount)
				ben.startClient()
				w.runFor(10 * time.Second)
				ana.startClient()
				require.Equal(t, expected, w.requireConvergence())
			})
		}
	}
}
