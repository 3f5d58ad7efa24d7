package chain

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newTestTicket(byteCount int64, nodes ...*nodeHealth) *ticket {
	created := &ticket{byteCount: byteCount}
	for _, health := range nodes {
		created.addCharge(health, byteCount)
	}
	return created
}

func TestTenantsTakeTurnsWhateverTheirBacklog(t *testing.T) {
	var queue creditQueue
	previous := newTestTicket(initialLinkWindow)
	require.True(t, queue.enqueue(t.Context(), previous))
	for _, tenant := range []uint64{1, 1, 1, 1, 2, 2} {
		require.False(t, queue.enqueue(WithTenant(t.Context(), tenant), newTestTicket(initialLinkWindow)))
	}
	var order []uint64
	for len(queue.waiters) > 0 {
		next := queue.waiters[0]
		queue.release(previous, false)
		require.True(t, next.isAdmitted)
		previous, order = next, append(order, next.tenant)
	}
	require.Equal(t, []uint64{1, 2, 1, 2, 1, 1}, order)
}

func TestTicketPassesThoseOfAFullNodeButCannotStarveThem(t *testing.T) {
	queue, first, second := creditQueue{addedWindow: maxLinkWindow}, &nodeHealth{}, &nodeHealth{}
	atFirst, atBoth, atSecond := newTestTicket(initialCredit, first), newTestTicket(1, first, second), newTestTicket(initialCredit, second)
	require.True(t, queue.enqueue(t.Context(), atFirst))
	require.False(t, queue.enqueue(t.Context(), atBoth))
	require.True(t, queue.enqueue(t.Context(), atSecond))
	queue.release(atFirst, true)
	require.True(t, atBoth.isAdmitted)
}

func TestWaitForCreditTimesOutOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 10 * time.Second
		queue, full := creditQueue{addedWindow: maxLinkWindow}, &nodeHealth{}
		require.NoError(t, queue.acquire(t.Context(), newTestTicket(initialCredit, full), timeout))
		time.AfterFunc(timeout/2, func() {
			other := newTestTicket(1)
			assert.NoError(t, queue.acquire(t.Context(), other, timeout))
			queue.release(other, true)
		})
		startTime := time.Now()
		require.ErrorIs(t, queue.acquire(t.Context(), newTestTicket(1, full), timeout), ErrUnavailable)
		require.Equal(t, timeout*3/2, time.Since(startTime))
	})
}

func TestRandomTicketsStayNearTheirGrantsAndReturnAllCredit(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			const grant, maxSize = 2 << 20, 1 << 20
			random := rand.New(rand.NewPCG(seed, 0))
			var queue creditQueue
			var requests sync.WaitGroup
			nodes := make([]nodeHealth, 6)
			for index := range nodes {
				nodes[index].credits[0].grantedBytes = grant
			}
			for range 300 {
				order := random.Perm(len(nodes))
				requested := newTestTicket(1+random.Int64N(maxSize), &nodes[order[0]], &nodes[order[1]], &nodes[order[2]])
				ctx, cancel := context.WithTimeout(WithTenant(t.Context(), random.Uint64N(4)), time.Duration(random.IntN(5000))*time.Millisecond)
				duration := time.Duration(random.IntN(200)) * time.Millisecond
				requests.Go(func() {
					defer cancel()
					if err := queue.acquire(ctx, requested, time.Minute); err != nil {
						assert.ErrorIs(t, err, context.DeadlineExceeded, "seed %d", seed)
						return
					}
					time.Sleep(duration)
					queue.release(requested, true)
				})
				time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
				queue.mutex.Lock()
				for index := range nodes {
					assert.Less(t, nodes[index].credits[0].usedBytes, int64(grant+2*maxSize), "seed %d", seed)
				}
				queue.mutex.Unlock()
			}
			requests.Wait()
			require.Zero(t, queue.usedWindow, "seed %d", seed)
			require.Empty(t, queue.lastTags, "seed %d", seed)
			for index := range nodes {
				require.Zero(t, nodes[index].credits[0].usedBytes, "seed %d", seed)
			}
		})
	}
}

func TestDiskGrantsUnusedCapacityAndAtLeastAnEqualShare(t *testing.T) {
	const capacity = 20 << 20
	var ledger diskLedger
	ledger.addBytes("a", capacity)
	require.EqualValues(t, capacity, ledger.computeGrant("a", capacity))
	require.EqualValues(t, capacity/2, ledger.computeGrant("b", capacity))
	ledger.addBytes("b", 1<<20)
	require.EqualValues(t, capacity-1<<20, ledger.computeGrant("a", capacity))
	ledger.addBytes("a", -capacity)
	require.EqualValues(t, minDiskCredit, ledger.computeGrant("b", 0))
}

func TestLinkWindowFollowsQueueingAndNotSteadyLatency(t *testing.T) {
	const size, senderCount = 1 << 20, 64
	// The samples cover the second minute of the load. Once the senders have stopped, the window follows the last bytes in flight.
	sampleWindows := func(getLatency func(inFlightBytes int64) time.Duration) (windows []int64) {
		synctest.Test(t, func(t *testing.T) {
			var queue creditQueue
			var senders sync.WaitGroup
			var inFlightBytes atomic.Int64
			endTime := time.Now().Add(2 * time.Minute)
			for range senderCount {
				senders.Go(func() {
					for time.Now().Before(endTime) {
						sent := newTestTicket(size)
						assert.NoError(t, queue.acquire(t.Context(), sent, time.Minute))
						time.Sleep(getLatency(inFlightBytes.Add(size)))
						inFlightBytes.Add(-size)
						queue.release(sent, true)
					}
				})
			}
			for time.Sleep(time.Minute); time.Now().Before(endTime); time.Sleep(50 * time.Millisecond) {
				queue.mutex.Lock()
				windows = append(windows, initialLinkWindow+queue.addedWindow)
				queue.mutex.Unlock()
			}
			senders.Wait()
		})
		return windows
	}
	require.GreaterOrEqual(t, slices.Min(sampleWindows(func(int64) time.Duration { return 3 * time.Second })), int64(senderCount*size))
	const bytesPerSecond = 10 << 20
	onSlowLink := func(inFlightBytes int64) time.Duration {
		return time.Duration(inFlightBytes) * time.Second / bytesPerSecond
	}
	windows := sampleWindows(onSlowLink)
	assert.InDelta(t, 1.5, onSlowLink(slices.Min(windows)).Seconds(), 1)
	assert.InDelta(t, 1.5, onSlowLink(slices.Max(windows)).Seconds(), 1)
}
