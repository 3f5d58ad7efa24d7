package gc

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/storage/segment/segmenttest"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
)

func TestFullReclaimFailsWhileAnUnreadableSegmentKeepsCollectedBlocks(t *testing.T) {
	disk := segmenttest.NewDisk()
	store, err := segment.Open(segment.Options{FS: disk, Directory: segmenttest.Directory, PartitionCount: 1})
	require.NoError(t, err)
	defer store.Close()
	purged := segment.NewBlock([]byte("purged"))
	require.NoError(t, store.Put([]segment.Block{purged, segment.NewBlock([]byte("kept"))}, 0))
	store.Trash([]block.Hash{purged.Hash}, 1, time.Now().AddDate(-1, 0, 0))
	reclaimer := &Reclaimer{
		runtime: &node.Runtime{Settings: new(settings.Store)}, reclaimedBytes: prometheus.NewCounter(prometheus.CounterOpts{}),
		sweeper:   NewSweeper(store, func() *clustermap.Map { return &clustermap.Map{} }, time.Now),
		scheduler: throttle.NewScheduler(func() throttle.Limits { return throttle.Limits{} }),
	}
	disk.UnreadablePath.Store(new(segmenttest.Directory + "/0000000001.seg"))
	_, err = reclaimer.reclaimSpace(t.Context(), false)
	require.ErrorContains(t, err, "partly unreadable")

	disk.UnreadablePath.Store(nil)
	reclaimedBytes, err := reclaimer.reclaimSpace(t.Context(), false)
	require.NoError(t, err)
	require.NotZero(t, reclaimedBytes)
}
