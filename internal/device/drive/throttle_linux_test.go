package drive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
)

// simulatedVolume frees its reclaimable bytes at uploadEndTime, unless that is zero.
type simulatedVolume struct {
	freeBytes        int64
	space            engine.ReclaimableSpace
	uploadEndTime    time.Time
	measurementCount int
}

func (v *simulatedVolume) createThrottle() *writeThrottle {
	throttle := newWriteThrottle("", func(context.Context) (engine.ReclaimableSpace, error) {
		if v.measurementCount++; !v.uploadEndTime.IsZero() && !time.Now().Before(v.uploadEndTime) {
			v.freeBytes, v.space, v.uploadEndTime = v.freeBytes+v.space.ByteCount, engine.ReclaimableSpace{}, time.Time{}
		}
		return v.space, nil
	}, func() {})
	throttle.getDiskUsage = func() (vfs.DiskUsage, error) {
		return vfs.DiskUsage{AvailBytes: uint64(max(0, v.freeBytes)), TotalBytes: 500 << 30}, nil
	}
	return throttle
}

// writeMebibytes returns the time for which the writes have waited.
func (v *simulatedVolume) writeMebibytes(t *testing.T, throttle *writeThrottle, count int) time.Duration {
	startTime := time.Now()
	for range count {
		require.NoError(t, throttle.waitForSpace(t.Context(), 1<<20))
		v.freeBytes -= 1 << 20
	}
	return time.Since(startTime)
}

func TestWriteThrottle(t *testing.T) {
	for name, test := range map[string]struct {
		freeBytes                    int64
		space                        engine.ReclaimableSpace
		uploadDuration, expectedWait time.Duration
	}{
		"AmpleSpace":               {freeBytes: 3 << 30, space: engine.ReclaimableSpace{ByteCount: 100 << 30, IsProgressing: true}},
		"NothingIsReclaimable":     {freeBytes: 100 << 20},
		"VolumeIsFilledByOthers":   {freeBytes: 1 << 30, space: engine.ReclaimableSpace{ByteCount: 1 << 20, IsProgressing: true}},
		"UploadOutlastsTheTimeout": {2<<30 + 50<<20, engine.ReclaimableSpace{ByteCount: 50 << 30, IsProgressing: true}, time.Hour, time.Hour},
		"StallIsAwaitedOnce":       {1 << 30, engine.ReclaimableSpace{ByteCount: 50 << 30}, 0, stallTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				volume := &simulatedVolume{freeBytes: test.freeBytes, space: test.space}
				if test.uploadDuration > 0 {
					volume.uploadEndTime = time.Now().Add(test.uploadDuration)
				}
				require.Equal(t, test.expectedWait, volume.writeMebibytes(t, volume.createThrottle(), 100))
				if test.expectedWait == 0 {
					require.Less(t, volume.measurementCount, 25)
				}
			})
		})
	}
}

func TestWriteThrottleResumesAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		volume := &simulatedVolume{freeBytes: 1 << 30, space: engine.ReclaimableSpace{ByteCount: 50 << 30}}
		throttle := volume.createThrottle()
		require.Equal(t, stallTimeout, volume.writeMebibytes(t, throttle, 1))
		time.Sleep(stallTimeout)
		require.Zero(t, volume.writeMebibytes(t, throttle, 1), "nothing was freed")

		time.Sleep(stallTimeout)
		volume.space = engine.ReclaimableSpace{ByteCount: 49 << 30, IsProgressing: true}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, throttle.waitForSpace(ctx, 1<<20), context.DeadlineExceeded)
		require.False(t, throttle.isWaiting.Load())

		volume.space.IsProgressing = false
		require.Equal(t, stallTimeout, volume.writeMebibytes(t, throttle, 1))
		volume.freeBytes, volume.space.ByteCount = maxReserveSize+50<<20, 60<<30
		require.Equal(t, stallTimeout, volume.writeMebibytes(t, throttle, 100), "free space has ended the earlier stall")
	})
}
