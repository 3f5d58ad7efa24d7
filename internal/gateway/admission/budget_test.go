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
	budget := NewBudget(func() int64 { return 64 })
	require.Equal(t, 32, countAcquired("first", budget.TryAcquire))
	require.Equal(t, 16, countAcquired("second", budget.TryAcquire))
	require.Zero(t, countAcquired("third", budget.TryAcquireSpare))
	budget.Release("first", 32)
	budget.Release("second", 16)
	require.Empty(t, budget.tenantUsage)
	require.Equal(t, 8, countAcquired("third", budget.TryAcquireSpare))
}

func TestSavesFindRoomWhenBulkTransfersHoldTheCapacity(t *testing.T) {
	budget := NewBudget(func() int64 { return 64 })
	for _, tenant := range "abcdefg" {
		countAcquired(string(tenant), budget.TryAcquire)
	}
	require.EqualValues(t, 64, budget.GetUsage())
	require.Equal(t, 8, countAcquired("other", budget.TryAcquireUrgent))
}

func TestAcquireWaitsForReleaseUntilTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(func() int64 { return 10 })
		require.True(t, budget.TryAcquire("first", 100), "an amount above the capacity is admitted alone")
		time.AfterFunc(3*time.Second, func() { budget.Release("first", 100) })
		require.False(t, budget.Acquire(t.Context(), "second", 1, 2*time.Second))
		require.True(t, budget.Acquire(t.Context(), "second", 2, 2*time.Second))
		require.EqualValues(t, 2, budget.GetUsage())
	})
}

func TestTenantThatWaitsForHalfOfTheCapacityIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(func() int64 { return 64 })
		require.True(t, budget.TryAcquire("busy", 32))
		go budget.Acquire(t.Context(), "busy", 33, time.Second)
		synctest.Wait()
		startTime := time.Now()
		require.False(t, budget.Acquire(t.Context(), "busy", 1, time.Second))
		require.Zero(t, time.Since(startTime))
		time.Sleep(time.Second)
		synctest.Wait()
		require.Zero(t, budget.waiters.GetKeyCount())
	})
}
