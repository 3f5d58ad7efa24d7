package diskhealth

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/storage/segment/segmenttest"
)

func TestDiskErrorsSuspendHeartbeatsWithoutAReportFromTheRole(t *testing.T) {
	for name, scenario := range map[string]struct {
		unreadablePath                           *string
		isFull, isSyncFailing, expectsSuspension bool
	}{
		"idle disk":                           {unreadablePath: new(""), expectsSuspension: true},
		"idle disk without space for a probe": {unreadablePath: new(""), isFull: true, expectsSuspension: true},
		"failed fsync":                        {isSyncFailing: true, expectsSuspension: true},
		"working disk without space":          {isFull: true},
		"one unreadable file":                 {unreadablePath: new("identity.json")},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk, heartbeats := segmenttest.NewDisk(), &fakeHeartbeats{}
				runtime := &node.Runtime{FS: disk, Settings: new(settings.Store), Logger: slog.New(slog.DiscardHandler)}
				watchdog := NewWatchdog(runtime, heartbeats)
				file, err := runtime.FS.Create("identity.json", vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.Write([]byte("{}"))
				require.NoError(t, err)
				go func() { _ = watchdog.Run(t.Context(), nil) }()

				if scenario.isFull {
					disk.CapacityBytes.Store(1)
				}
				disk.UnreadablePath.Store(scenario.unreadablePath)
				disk.IsSyncFailing.Store(scenario.isSyncFailing)
				require.Equal(t, scenario.isSyncFailing, file.SyncData() != nil)
				time.Sleep(55 * time.Second)
				require.False(t, heartbeats.isSuspended.Load())
				time.Sleep(20 * time.Second)
				require.Equal(t, scenario.expectsSuspension, heartbeats.isSuspended.Load())
				time.Sleep(10 * time.Minute)
				require.LessOrEqual(t, heartbeats.changeCount.Load(), int64(1))

				disk.UnreadablePath.Store(nil)
				disk.IsSyncFailing.Store(false)
				time.Sleep(10 * time.Second)
				require.False(t, heartbeats.isSuspended.Load())
			})
		})
	}
}
