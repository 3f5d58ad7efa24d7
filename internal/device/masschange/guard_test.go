package masschange

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func getLargeTotals() Totals { return Totals{FileCount: 1_000_000, Bytes: 1 << 40} }

// commitUntilHeld commits one change per interval, and returns how many pass.
func commitUntilHeld(guard *Guard[int], interval time.Duration, getKey func(index int) int) (count int) {
	for now := time.Unix(0, 0); count < 10*DefaultMaxCount; count, now = count+1, now.Add(interval) {
		if guard.AddPending(getKey(count), 1); guard.CountHeld(now, getLargeTotals) > 0 {
			break
		}
		guard.RemovePending(getKey(count), true, now)
	}
	return count
}

func TestOnlyDistinctFilesWithinTheWindowCount(t *testing.T) {
	getDistinctKey := func(index int) int { return index }
	require.Equal(t, DefaultMaxCount, commitUntilHeld(NewGuard[int](DefaultMaxCount, new(0)), time.Second, getDistinctKey))
	require.Equal(t, 10*DefaultMaxCount, commitUntilHeld(NewGuard[int](DefaultMaxCount, new(0)), 2*time.Second, getDistinctKey))
	require.Equal(t, 10*DefaultMaxCount, commitUntilHeld(NewGuard[int](DefaultMaxCount, new(0)), 0, func(index int) int { return index % 20 }))
}

func TestHoldSurvivesARestartUntilHalfIsUndone(t *testing.T) {
	guard, now := NewGuard[int](DefaultMaxCount, new(4)), time.Unix(0, 0)
	for key := range 4 {
		guard.AddPending(key, 1)
	}
	for key, expected := range []int{4, 3, 0} {
		require.Equal(t, expected, guard.CountHeld(now, getLargeTotals))
		guard.RemovePending(key, false, now)
	}
}
