package diskhealth

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/storage/segment/segmenttest"
)

func startIdleWatchdog(t *testing.T) (*Watchdog, *segmenttest.Disk, *fakeHeartbeats) {
	disk, heartbeats := segmenttest.NewDisk(), &fakeHeartbeats{}
	watchdog := NewWatchdog(&node.Runtime{FS: disk, Settings: new(settings.Store), Logger: slog.New(slog.DiscardHandler)}, heartbeats)
	go func() { _ = watchdog.Run(t.Context(), nil) }()
	t.Cleanup(func() { time.Sleep(time.Hour) }) // Goroutines that sleep must end before the bubble does.
	return watchdog, disk, heartbeats
}

func TestHungIdleDiskIsDetectedAlthoughReadsAreCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, disk, heartbeats := startIdleWatchdog(t)
		disk.SyncDelay.Store(int64(30 * time.Minute))
		time.Sleep(75 * time.Second)
		require.True(t, heartbeats.isSuspended.Load())
	})
}

func TestDiskWhoseReadsHangAfterEachRecoveryStaysDownLongEnoughToBeReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watchdog, _, heartbeats := startIdleWatchdog(t)
		var longestSuspension time.Duration
		for endTime := time.Now().Add(time.Hour); time.Now().Before(endTime); {
			call := watchdog.filesystem.reads.startCall() // Only the probes are served from a cache.
			time.Sleep(65 * time.Second)
			watchdog.filesystem.reads.finishCall(call)
			startTime := time.Now()
			for heartbeats.isSuspended.Load() && wait.Sleep(t.Context(), time.Second) == nil {
				require.Less(t, time.Since(startTime), 20*time.Minute, "a repaired disk must return")
			}
			longestSuspension = max(longestSuspension, time.Since(startTime))
		}
		require.Greater(t, longestSuspension, 10*time.Minute)
	})
}
