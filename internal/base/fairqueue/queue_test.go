package fairqueue

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackloggedKeysGetEqualCost(t *testing.T) {
	const quantum, maxCost = 64, 1000
	queue, costs := New[int, int](quantum), []int64{1, 9, maxCost}
	for key, cost := range costs {
		for range 100_000 / cost {
			queue.Push(key, key, cost)
		}
	}
	servedCosts := make([]int64, len(costs))
	for queue.GetKeyCount() == len(costs) {
		key := queue.Pop()
		servedCosts[key] += costs[key]
		require.LessOrEqual(t, slices.Max(servedCosts)-slices.Min(servedCosts), int64(maxCost+2*quantum))
	}
}

func TestRandomOperationsKeepTheOrderAndCostOfEachKey(t *testing.T) {
	const keyCount = 5
	getCost := func(value int) int64 { return int64(value%37 + 1) }
	for seed := range uint64(50) {
		random, queue := rand.New(rand.NewPCG(seed, 0)), New[int, int](8)
		var expected [keyCount][]int
		requireFirst := func(value int) {
			require.Equal(t, expected[value%keyCount][0], value)
			expected[value%keyCount] = expected[value%keyCount][1:]
		}
		for step := range 500 {
			switch key := random.IntN(keyCount); random.IntN(6) {
			case 0:
				if queue.GetKeyCount() > 0 {
					next := queue.Peek()
					require.Equal(t, next, queue.Pop())
					requireFirst(next)
				}
			case 1:
				value, isFound := queue.PopEligible(func(other int) bool { return other == key })
				require.Equal(t, len(expected[key]) > 0, isFound)
				if isFound {
					require.Equal(t, key, value%keyCount)
					requireFirst(value)
				}
			case 2:
				isMatch := func(value int) bool { return value%3 == 0 }
				index := slices.IndexFunc(expected[key], isMatch)
				require.Equal(t, index >= 0, queue.Remove(key, isMatch))
				if index >= 0 {
					expected[key] = slices.Delete(expected[key], index, index+1)
				}
			default:
				value := step*keyCount + key
				queue.Push(key, value, getCost(value))
				expected[key] = append(expected[key], value)
			}
			var totalCost int64
			for key, values := range expected {
				previousCost := totalCost
				for _, value := range values {
					totalCost += getCost(value)
				}
				require.Equal(t, totalCost-previousCost, queue.GetCost(key))
			}
			require.Equal(t, totalCost, queue.GetTotalCost())
		}
	}
}
