package repair

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
)

// stallingThrottle admits nothing while isStalled is set.
type stallingThrottle struct {
	singleBlockThrottle
	isStalled atomic.Bool
}

func (s *stallingThrottle) Acquire(ctx context.Context, _ throttle.Class, _ int) error {
	for s.isStalled.Load() && ctx.Err() == nil {
		time.Sleep(time.Minute)
	}
	return ctx.Err()
}

func TestScrubReadsEachBlockOncePerIntervalAcrossRestartsAndAlarmsWhenOverdue(t *testing.T) {
	const interval = 2 * time.Hour
	path := filepath.Join(t.TempDir(), ScrubFileName)
	synctest.Test(t, func(t *testing.T) {
		replica, disk := newTestReplica(t, nil), &stallingThrottle{}
		replica.config.Throttle = disk
		for index := range 10 {
			require.NoError(t, replica.config.Store.Put([]segment.Block{segment.NewBlock(append(make([]byte, 600<<10), byte(index)))}, 0))
		}
		diskBytes := uint64(replica.config.Store.Stats().DiskBytes)
		runProcess := func(duration time.Duration) (alarms []string) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			started := &scrubber{replica: replica, path: path, getInterval: func() time.Duration { return interval }, logger: slog.New(slog.DiscardHandler)}
			started.run(ctx)
			return started.listAlarms()
		}
		for processCount := 1; processCount <= 20; processCount++ {
			require.Empty(t, runProcess(interval/21))
			if processCount == 5 {
				require.Equal(t, 4*diskBytes/10, replica.scrubbedBytes.Load(), "the pass is spread over half of the interval")
			}
		}
		require.Equal(t, diskBytes, replica.scrubbedBytes.Load())

		disk.isStalled.Store(true)
		require.Empty(t, runProcess(interval/2))
		require.Len(t, runProcess(interval), 1)
		disk.isStalled.Store(false)
		require.Empty(t, runProcess(time.Second))
		require.Equal(t, 2*diskBytes, replica.scrubbedBytes.Load())
	})
}
