package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func countAcquired(tenant string, tryAcquire func(string, int64) bool) (count int) {
	for tryAcquire(tenant, 1) {
		count++
	}
	return count
}

func TestTenantGetsHalfOfFreeCapacity(t *testing.T) {
	limiter := NewLimiter(func() int64 { return 64 })
	require.Equal(t, 32, countAcquired("first", limiter.TryAcquire))
	require.Equal(t, 16, countAcquired("second", limiter.TryAcquire))
	require.Zero(t, countAcquired("third", limiter.TryAcquireSpare))
	limiter.Release("first", 32)
	limiter.Release("second", 16)
	require.Empty(t, limiter.mu.usageByTenant)
	require.Equal(t, 8, countAcquired("third", limiter.TryAcquireSpare))
}

func TestAcquireWaitsForReleaseUntilTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(func() int64 { return 10 })
		require.True(t, limiter.TryAcquire("first", 100), "an amount above the capacity is admitted alone")
		time.AfterFunc(3*time.Second, func() { limiter.Release("first", 100) })
		require.False(t, limiter.Acquire(t.Context(), "second", 1, 2*time.Second))
		require.True(t, limiter.Acquire(t.Context(), "second", 2, 2*time.Second))
		require.EqualValues(t, 2, limiter.GetUsage())
	})
}
