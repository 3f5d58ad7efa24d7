package gc

import (
	"io/fs"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/storage/gc/gcpb"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/storage/segment/segmenttest"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
)

func newTestReclaimer(store *segment.Store, clusterMap *clustermap.Map) *Reclaimer {
	return &Reclaimer{
		runtime: &node.Runtime{Settings: new(settings.Store)}, reclaimedBytes: prometheus.NewCounter(prometheus.CounterOpts{}),
		sweeper:   NewSweeper(store, func() *clustermap.Map { return clusterMap }, time.Now),
		scheduler: throttle.NewScheduler(func() throttle.Limits { return throttle.Limits{} }),
	}
}

func TestFullReclaimFailsWhileAnUnreadableSegmentKeepsCollectedBlocks(t *testing.T) {
	disk := segmenttest.NewDisk()
	store, err := segment.Open(segment.Options{FS: disk, Directory: segmenttest.Directory, PartitionCount: 1})
	require.NoError(t, err)
	defer store.Close()
	purged := segment.NewBlock([]byte("purged"))
	require.NoError(t, store.Put([]segment.Block{purged, segment.NewBlock([]byte("kept"))}, 0))
	store.Trash([]block.Hash{purged.Hash}, 1, time.Now().AddDate(-1, 0, 0))
	reclaimer := newTestReclaimer(store, &clustermap.Map{})
	disk.UnreadablePath.Store(new(segmenttest.Directory + "/0000000001.seg"))
	_, err = reclaimer.reclaimSpace(t.Context(), false)
	require.ErrorContains(t, err, "partly unreadable")

	disk.UnreadablePath.Store(nil)
	reclaimedBytes, err := reclaimer.reclaimSpace(t.Context(), false)
	require.NoError(t, err)
	require.NotZero(t, reclaimedBytes)
}

func TestCycleReportsTheSpaceThatTheNodeReclaimedAfterItsSweep(t *testing.T) {
	store, err := segment.Open(segment.Options{FS: vfs.NewMem(), Directory: "/segments", PartitionCount: 1})
	require.NoError(t, err)
	defer store.Close()
	reclaimer := newTestReclaimer(store, &clustermap.Map{})
	reclaimInBackground := func(size int) {
		purged := segment.NewBlock(make([]byte, size))
		require.NoError(t, store.Put([]segment.Block{purged}, 0))
		store.Trash([]block.Hash{purged.Hash}, 1, time.Now().AddDate(-1, 0, 0))
		reclaimedBytes, err := reclaimer.reclaimSpace(t.Context(), true)
		require.NoError(t, err)
		require.GreaterOrEqual(t, reclaimedBytes, uint64(size))
	}
	reclaimInBackground(50_000)
	reclaimer.cycles.beginEpoch(1)
	reclaimInBackground(10_000)
	for _, expectedBytes := range []int{10_000, 0} {
		response, err := reclaimer.finishCycle(t.Context(), &gcpb.ReclaimRequest{FirstEpoch: 1})
		require.NoError(t, err)
		require.InDelta(t, expectedBytes, response.ReclaimedBytes, 1000)
	}
}

// badSectorFS fails the reads of the first sector in the scan of a segment.
type badSectorFS struct{ vfs.FS }

type badSectorFile struct{ vfs.File }

func (f badSectorFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return badSectorFile{file}, err
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < 4096 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestSegmentWithABadSectorIsRewrittenOnceEveryBlockHasItsCopies(t *testing.T) {
	disk := vfs.NewCrashableMem()
	options := segment.Options{FS: disk, Directory: "/segments", PartitionCount: 1}
	original, err := segment.Open(options)
	require.NoError(t, err)
	defer original.Close()
	kept := segment.NewBlock([]byte("kept"))
	require.NoError(t, original.Put([]segment.Block{segment.NewBlock(make([]byte, 8000)), kept}, 0))
	options.FS = badSectorFS{disk.CrashClone(vfs.CrashCloneCfg{})}
	store, err := segment.Open(options)
	require.NoError(t, err)
	defer store.Close()

	clusterMap := &clustermap.Map{Losses: clustermap.Losses{Suspects: map[placement.PartitionID]uint64{0: 1}}}
	reclaimer := newTestReclaimer(store, clusterMap)
	_, err = reclaimer.reclaimSpace(t.Context(), false)
	require.ErrorContains(t, err, "partly unreadable")

	clusterMap.Losses.Suspects = nil
	_, err = reclaimer.reclaimSpace(t.Context(), false)
	require.NoError(t, err)
	_, err = options.FS.Stat("/segments/0000000001.seg")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.True(t, store.PinVerified(kept.Ref(), 1))
}
