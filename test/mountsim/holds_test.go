package mountsim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/masschange"
	"github.com/tessera-drive/tessera/internal/device/mount"
)

func TestDeletionOfMostOfAnUnlistedNamespaceIsHeld(t *testing.T) {
	const largeSize = masschange.MinHeldBytes
	for name, layout := range map[string]struct {
		deletedCount, keptCount int
		deletedSize, keptSize   int64
		expectedHeldCount       int
	}{
		"most files":      {deletedCount: 12, keptCount: 11, expectedHeldCount: 12},
		"half the files":  {deletedCount: 12, keptCount: 12},
		"most bytes":      {deletedCount: 1, keptCount: 30, deletedSize: largeSize, keptSize: 1 << 10, expectedHeldCount: 1},
		"a third of them": {deletedCount: 1, keptCount: 2, deletedSize: largeSize, keptSize: largeSize},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, func(options *mount.Options) { options.MaxDeletionCount = 100 })
			for index := range layout.deletedCount {
				w.commitZeros(fmt.Sprint("deleted/", index), layout.deletedSize)
			}
			for index := range layout.keptCount {
				w.commitZeros(fmt.Sprint("kept/", index), layout.keptSize)
			}
			// The directories are listed on demand, because this device has not seen their creation.
			ana := w.devices[0]
			require.NoError(t, ana.Close())
			ana.disk = newDisk()
			ana.start(false)
			for index := range layout.deletedCount {
				require.NoError(t, ana.removeEntry(fmt.Sprint("deleted/", index), false))
			}
			seq := len(w.readJournal())
			w.waitUntil("the deletions are held or committed", func() bool { ana.Flush(); return ana.GetProgress().PendingCount == 0 })
			require.Equal(t, layout.expectedHeldCount, ana.GetProgress().HeldDeletionCount)
			require.Equal(t, layout.expectedHeldCount > 0, seq == len(w.readJournal()))
		})
	}
}
