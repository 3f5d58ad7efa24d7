package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// disconnectAtRequest fails the client's next request of that name, and all later requests.
func (d *device) disconnectAtRequest(request string) {
	d.intercept = func(operation, _ string) error {
		if operation != request {
			return nil
		}
		d.intercept, d.isOffline = nil, true
		return errUnreachable
	}
}

func TestSaveThatAServerFailureInterruptsIsResubmittedAfterTheRestore(t *testing.T) {
	for _, failedRequest := range []string{"commit", "reply", "journal"} {
		for _, filePath := range []string{"doc", "talk.key/slide"} {
			t.Run(failedRequest+" "+filePath, func(t *testing.T) {
				w, simulated := newSimulatedWorld(t, 2)
				ana, ben := w.startWithFiles(snapshot{filePath: "r1"})
				commitCount := len(simulated.commits)
				ben.stopClient()
				ana.disconnectAtRequest(failedRequest)
				ana.editFile(filePath, "r2")
				w.runFor(10 * time.Second)
				require.True(t, ana.isOffline)

				w.restoreServer(simulated, commitCount)
				ana.isOffline = false
				ben.startClient()
				require.Equal(t, snapshot{filePath: "r2"}, w.requireConvergence())
			})
		}
	}
}

func TestDeviceWithAPendingDownloadKeepsTheNewerRevisionAfterAServerRestore(t *testing.T) {
	for backedUp, expected := range map[string]string{"r1": "r2", "r2": "r2", "r3": "r3", "r4": "r4"} {
		t.Run(backedUp, func(t *testing.T) {
			w, simulated := newSimulatedWorld(t, 2)
			ana, ben := w.startWithFiles(snapshot{"doc": "r1"})
			commitCounts := map[string]int{"r1": len(simulated.commits)}
			for _, data := range []string{"r2", "r3", "r4"} {
				ana.editFile("doc", data)
				w.runFor(10 * time.Second)
				commitCounts[data] = len(simulated.commits)
				ben.intercept = func(operation, _ string) error {
					if operation == "fetch" {
						return errUnreachable
					}
					return nil
				}
			}
			require.Equal(t, "r2", ben.readFile("doc"))
			ana.stopClient()
			w.devices, ben.intercept = []*device{ben}, nil

			w.restoreServer(simulated, commitCounts[backedUp])
			require.Equal(t, snapshot{"doc": expected}, w.requireConvergence())
		})
	}
}
