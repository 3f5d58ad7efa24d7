package batching

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchesHaveEachItemOnceAndOverlapOnlyAfterMaxDelay(t *testing.T) {
	const itemCount, maxLength, maxDelay = 300, 7, 10 * time.Millisecond
	type run struct {
		items              []int
		startTime, endTime time.Time
	}
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			durations := make([]time.Duration, itemCount)
			for index := range durations {
				durations[index] = time.Duration(random.Int64N(int64(2 * maxDelay)))
			}
			var mutex sync.Mutex
			var runs []run
			queue := Queue[int]{MaxLength: maxLength, MaxDelay: maxDelay, RunBatch: func(items []int) {
				startTime := time.Now()
				time.Sleep(durations[items[0]])
				mutex.Lock()
				defer mutex.Unlock()
				runs = append(runs, run{items, startTime, time.Now()})
			}}
			addTimes := make([]time.Time, itemCount)
			for item := range itemCount {
				time.Sleep(time.Duration(random.Int64N(int64(maxDelay))) >> random.IntN(8))
				addTimes[item] = time.Now()
				queue.AddItem(item)
			}
			time.Sleep(itemCount * maxDelay)
			synctest.Wait()

			slices.SortFunc(runs, func(first, second run) int { return first.items[0] - second.items[0] })
			nextItem, earliestStart := 0, time.Time{}
			for _, current := range runs {
				require.LessOrEqual(t, len(current.items), maxLength)
				expectedStart := slices.MaxFunc([]time.Time{earliestStart, addTimes[nextItem]}, time.Time.Compare)
				require.Equal(t, expectedStart, current.startTime, "seed %d, item %d", seed, nextItem)
				for _, item := range current.items {
					require.Equal(t, nextItem, item)
					nextItem++
				}
				earliestStart = current.startTime.Add(min(current.endTime.Sub(current.startTime), maxDelay))
			}
			require.Equal(t, itemCount, nextItem)
		})
	}
}
