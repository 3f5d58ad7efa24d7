package diskhealth

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/storage/segment/segmenttest"
)

type fakeHeartbeats struct {
	isSuspended atomic.Bool
	changeCount atomic.Int64
	fillStats   func(*controlpb.NodeStats)
}

func (h *fakeHeartbeats) SetHeartbeatsSuspended(isSuspended bool) {
	if h.isSuspended.Swap(isSuspended) != isSuspended {
		h.changeCount.Add(1)
	}
}

func (h *fakeHeartbeats) AddStatsSource(source func(*controlpb.NodeStats)) { h.fillStats = source }

// runWithLoad runs test on a fake clock while a goroutine fsyncs one file continuously,
// and reads it while the node is up.
func runWithLoad(t *testing.T, test func(t *testing.T, disk *segmenttest.Disk, heartbeats *fakeHeartbeats)) {
	synctest.Test(t, func(t *testing.T) {
		disk, heartbeats := segmenttest.NewDisk(), &fakeHeartbeats{}
		runtime := &node.Runtime{FS: disk, Settings: new(settings.Store), Logger: slog.New(slog.DiscardHandler)}
		watchdog := NewWatchdog(runtime, heartbeats)
		file, err := runtime.FS.Create("log", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		reader, err := runtime.FS.Open("log")
		require.NoError(t, err)
		go func() { _ = watchdog.Run(t.Context(), nil) }()
		go func() {
			for wait.Sleep(t.Context(), 100*time.Millisecond) == nil && file.SyncData() == nil {
				if !heartbeats.isSuspended.Load() {
					_, _ = reader.ReadAt(make([]byte, 1), 0) // The file is empty, so the result is io.EOF.
				}
			}
		}()
		t.Cleanup(func() { time.Sleep(time.Hour) }) // Goroutines that sleep must end before the bubble does.
		test(t, disk, heartbeats)
	})
}

func TestSlowDiskRaisesAnAlarmButKeepsItsHeartbeats(t *testing.T) {
	runWithLoad(t, func(t *testing.T, disk *segmenttest.Disk, heartbeats *fakeHeartbeats) {
		disk.SyncDelay.Store(int64(40 * time.Second))
		time.Sleep(20 * time.Second)
		var stats controlpb.NodeStats
		heartbeats.fillStats(&stats)
		require.Equal(t, []string{"a disk read, write or fsync has not returned for 20s"}, stats.Alarms)
		time.Sleep(20 * time.Minute)
		require.Zero(t, heartbeats.changeCount.Load())
	})
}

func TestHungDiskSuspendsHeartbeatsWithoutFlapping(t *testing.T) {
	runWithLoad(t, func(t *testing.T, disk *segmenttest.Disk, heartbeats *fakeHeartbeats) {
		disk.SyncDelay.Store(int64(70 * time.Second))
		time.Sleep(62 * time.Second)
		require.True(t, heartbeats.isSuspended.Load())
		time.Sleep(20 * time.Minute)
		require.EqualValues(t, 1, heartbeats.changeCount.Load())

		disk.SyncDelay.Store(0)
		time.Sleep(80 * time.Second)
		require.False(t, heartbeats.isSuspended.Load())
	})
}

func TestSuccessfulProbesDoNotHideOneHungCall(t *testing.T) {
	runWithLoad(t, func(t *testing.T, disk *segmenttest.Disk, heartbeats *fakeHeartbeats) {
		disk.SyncDelay.Store(int64(30 * time.Minute))
		time.Sleep(time.Second)
		disk.SyncDelay.Store(0)
		time.Sleep(20 * time.Minute)
		require.True(t, heartbeats.isSuspended.Load())
		require.EqualValues(t, 1, heartbeats.changeCount.Load())
	})
}

func TestHungReadsSuspendHeartbeatsUntilReadsWork(t *testing.T) {
	runWithLoad(t, func(t *testing.T, disk *segmenttest.Disk, heartbeats *fakeHeartbeats) {
		disk.ReadDelay.Store(int64(70 * time.Second))
		time.Sleep(62 * time.Second)
		require.True(t, heartbeats.isSuspended.Load())
		time.Sleep(20 * time.Minute)
		require.EqualValues(t, 1, heartbeats.changeCount.Load(), "successful writes must not resume the heartbeats")

		disk.ReadDelay.Store(0)
		time.Sleep(80 * time.Second)
		require.False(t, heartbeats.isSuspended.Load())
	})
}
