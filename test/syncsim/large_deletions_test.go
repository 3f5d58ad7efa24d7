package syncsim

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/syncer/engine/holds"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
)

// X286: each deleted file repeated the postponed deletion of its directory.
func TestWorkOfADirectoryDeletionIsLinear(t *testing.T) {
	for _, directory := range []string{"frames", "cut.fcpbundle", "cut.fcpbundle/renders"} {
		t.Run(directory, func(t *testing.T) {
			countClockReads := func(fileCount int) int64 {
				w, _ := newSimulatedWorld(t, 1)
				ana := w.devices[0]
				ana.findDestinations = func(context.Context, string, []scanner.Departure) (map[uint64]holds.Destination, error) {
					return nil, nil
				}
				for index := range fileCount {
					ana.writeFile(fmt.Sprintf("%s/%d/%d.exr", directory, index%2, index), "frame")
				}
				ana.startClient()
				w.runUntilSynced()
				ana.removeEntry(directory)
				ana.engine.ConfirmDeletions()
				w.clockReadCount.Store(0)
				require.Empty(t, w.requireConvergence())
				return w.clockReadCount.Load()
			}
			require.Less(t, countClockReads(400), 5*countClockReads(100))
		})
	}
}
