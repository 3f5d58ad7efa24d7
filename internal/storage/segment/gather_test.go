package segment

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestGatheredPutsShareOneFsyncAndSkipTheSyncInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var flushCount atomic.Int64
		options := newTestOptions(vfs.NewMem())
		options.SegmentSize, options.BusySyncInterval, options.OnFlush = 1<<20, time.Hour, func(time.Duration) { flushCount.Add(1) }
		store, err := Open(options)
		require.NoError(t, err)
		defer store.Close()
		for range BusyWriteRate {
			store.writer.meter.RecordEvent()
		}
		time.Sleep(time.Second)
		require.Equal(t, time.Hour, store.writer.meter.GetInterval(time.Hour))

		startTime := time.Now()
		for round := range 3 {
			var puts sync.WaitGroup
			blocks := makeBlocks(newRandom(round), 5, 100)
			store.GatherPuts(func() {
				for index := range blocks {
					puts.Add(1)
					store.StartPut(blocks[index:index+1], 1, Schedule{}, func(err error) {
						assert.NoError(t, err)
						puts.Done()
					})
					synctest.Wait()
				}
			})
			puts.Wait()
			require.EqualValues(t, round+1, flushCount.Load())
			requireReadable(t, store, blocks)
		}
		require.Equal(t, startTime, time.Now())
	})
}
