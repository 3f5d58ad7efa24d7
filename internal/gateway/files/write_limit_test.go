package files

import (
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/gateway/admission"
)

// simulateWrites offers writes of 64 KiB for 20 s to a disk that serves them in order. It returns the longest time in the disk's queue.
func simulateWrites(t *testing.T, offeredRate, diskRate int) (writtenCount, refusedCount int, maxLatency time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var writers sync.WaitGroup
		limiter, diskIdleTime := newWriteLimiter(), time.Now()
		for index := range 20 * offeredRate {
			time.Sleep(time.Second / time.Duration(offeredRate))
			writers.Go(func() {
				err := limiter.runWrite(t.Context(), strconv.Itoa(index%100), 64<<10, func() error {
					const syncLatency = 50 * time.Millisecond
					mutex.Lock()
					queueDelay := max(time.Until(diskIdleTime), 0) + time.Second/time.Duration(diskRate)
					diskIdleTime, maxLatency = time.Now().Add(queueDelay), max(maxLatency, queueDelay)
					writtenCount++
					mutex.Unlock()
					time.Sleep(queueDelay + syncLatency)
					return nil
				})
				if err != nil {
					assert.ErrorIs(t, err, admission.ErrOverloaded)
					mutex.Lock()
					defer mutex.Unlock()
					refusedCount++
				}
			})
		}
		writers.Wait()
	})
	return writtenCount, refusedCount, maxLatency
}

func TestSaturatedDiskStaysBusyWithAShortQueue(t *testing.T) {
	writtenCount, refusedCount, maxLatency := simulateWrites(t, 1000, 250)
	require.GreaterOrEqual(t, writtenCount, 20*250)
	require.Positive(t, refusedCount)
	require.Less(t, maxLatency, 2*writeLimitInterval)
}

func TestWriteLimitGrowsWithTheRateOfAFastDisk(t *testing.T) {
	_, refusedCount, _ := simulateWrites(t, 3000, 10_000)
	require.Zero(t, refusedCount)
}
