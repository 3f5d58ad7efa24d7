package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/workclass"
)

const targetLatency, maxWait = 200 * time.Millisecond, 250 * time.Millisecond

func newTestController(maxRequests int64, getDelay func(Resource) time.Duration) *Controller {
	return NewController(Config{
		GetMaxRequests: func() int64 { return maxRequests }, GetTargetLatency: func() time.Duration { return targetLatency }, GetDelay: getDelay,
	})
}

// runController runs test on a simulated clock, and then requires that all credit has returned.
func runController(t *testing.T, getDelay func(Resource) time.Duration, test func(t *testing.T, controller *Controller)) {
	synctest.Test(t, func(t *testing.T) {
		controller := newTestController(1<<20, getDelay)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() { _ = controller.Run(ctx) })
		test(t, controller)
		time.Sleep(2 * samplingInterval)
		require.Zero(t, controller.GetRequestCount())
		require.Empty(t, controller.semaphores)
		require.Empty(t, controller.shares.userUsage)
	})
}

// backend is a first-in-first-out server with a capacity of 1,000 requests per second and a base latency of 30 ms.
type backend struct {
	mutex    sync.Mutex
	freeTime time.Time
}

func (b *backend) getDelay() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return max(0, time.Until(b.freeTime))
}

// getDelayOf returns a Config.GetDelay for which b is every resource of kind.
func (b *backend) getDelayOf(kind Kind) func(Resource) time.Duration {
	return func(resource Resource) time.Duration {
		if resource.Kind != kind {
			return 0
		}
		return b.getDelay()
	}
}

func (b *backend) serveRequest() {
	b.mutex.Lock()
	delay := max(0, time.Until(b.freeTime)) + time.Millisecond
	b.freeTime = time.Now().Add(delay)
	b.mutex.Unlock()
	time.Sleep(delay + 30*time.Millisecond)
}

func newSave(namespace int) Request {
	name := strconv.Itoa(namespace)
	return Request{Tenant: Tenant{name, name}, IsCommit: true, Namespace: api.NamespaceID(namespace), WritesBlocks: true, MaxWait: maxWait}
}

// offerLoad starts count copies of request at interval, and returns the sorted latencies of those that were admitted.
func offerLoad(t *testing.T, controller *Controller, request Request, count int, interval time.Duration, serve func()) (latencies []time.Duration) {
	var requests sync.WaitGroup
	var mutex sync.Mutex
	for range count {
		time.Sleep(interval)
		requests.Go(func() {
			startTime := time.Now()
			if slot, err := controller.Acquire(t.Context(), request, Credit{}); err == nil {
				serve()
				slot.Release()
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(startTime))
			}
		})
	}
	requests.Wait()
	slices.Sort(latencies)
	return latencies
}

func TestOverloadedResourceWorksAtCapacityWithAShortQueue(t *testing.T) {
	for kind := range kindCount {
		server := new(backend)
		runController(t, server.getDelayOf(kind), func(t *testing.T, controller *Controller) {
			latencies := offerLoad(t, controller, newSave(1), 10_000, 500*time.Microsecond, server.serveRequest)
			require.InEpsilon(t, 5300, len(latencies), 0.05, "kind %d", kind)
			require.Less(t, latencies[len(latencies)-1], maxWait+targetLatency, "kind %d", kind)
		})
	}
}

func TestSlowRequestsAreNotLimitedWithoutAQueue(t *testing.T) {
	runController(t, func(Resource) time.Duration { return 0 }, func(t *testing.T, controller *Controller) {
		require.Len(t, offerLoad(t, controller, newSave(1), 3000, time.Millisecond, func() { time.Sleep(2 * time.Second) }), 3000)
	})
}

func TestQueueOfOtherWorkDoesNotLimitFastRequests(t *testing.T) {
	for delay, isLimited := range map[time.Duration]bool{time.Second: false, Saturated: true} {
		runController(t, func(Resource) time.Duration { return delay }, func(t *testing.T, controller *Controller) {
			latencies := offerLoad(t, controller, newSave(1), 5000, time.Millisecond, func() { time.Sleep(targetLatency / 4) })
			require.Equal(t, isLimited, len(latencies) < 4800, "%d requests are admitted at the delay %s", len(latencies), delay)
		})
	}
}

func TestStarvedProcessKeepsItsLimitLowBetweenDelays(t *testing.T) {
	controller := newTestController(1<<20, func(Resource) time.Duration { return 0 })
	for range 64 {
		_, err := controller.Acquire(t.Context(), Request{}, Credit{})
		require.NoError(t, err)
	}
	for range 5 {
		controller.adjustLimits(400 * time.Millisecond)
		for range 10 {
			controller.adjustLimits(samplingInterval)
		}
		require.Equal(t, policies[workclass.Interactive].minLimit, controller.semaphores[Resource{Kind: KindCPU}].limit)
	}
}

// It is the regression test of M71.
func TestStalledShardDoesNotDelayOtherShards(t *testing.T) {
	getDelay := func(resource Resource) time.Duration {
		if resource.Kind == KindShard && resource.ID == 1 {
			return time.Minute
		}
		return 0
	}
	runController(t, getDelay, func(t *testing.T, controller *Controller) {
		stalled := newSave(1)
		stalled.Shard = 1
		var load sync.WaitGroup
		load.Go(func() {
			require.LessOrEqual(t, len(offerLoad(t, controller, stalled, 4000, time.Millisecond, func() { time.Sleep(5 * time.Second) })), 64)
		})
		load.Go(func() {
			time.Sleep(time.Second)
			require.Positive(t, controller.CountWaiters(KindShard))
			require.Zero(t, controller.CountWaiters(KindCPU))
		})
		latencies := offerLoad(t, controller, newSave(2), 480, time.Second/120, func() { time.Sleep(time.Second) })
		load.Wait()
		require.Zero(t, controller.CountWaiters(KindShard))
		require.Len(t, latencies, 480)
		require.Equal(t, time.Second, latencies[479])
	})
}

func TestBacklogOfOneNamespaceDoesNotDelayAnother(t *testing.T) {
	server := new(backend)
	runController(t, server.getDelayOf(KindShard), func(t *testing.T, controller *Controller) {
		var load sync.WaitGroup
		load.Go(func() { offerLoad(t, controller, newSave(1), 9000, time.Second/3000, server.serveRequest) })
		latencies := offerLoad(t, controller, newSave(2), 300, 10*time.Millisecond, server.serveRequest)
		load.Wait()
		require.Len(t, latencies, 300)
		require.Less(t, latencies[299], maxWait)
	})
}

func TestLowerClassesYieldAndKeepAShare(t *testing.T) {
	for _, class := range []workclass.Class{workclass.Bulk, workclass.Background} {
		server := new(backend)
		runController(t, server.getDelayOf(KindCPU), func(t *testing.T, controller *Controller) {
			const interval = 500 * time.Microsecond
			var load sync.WaitGroup
			var lowerCount int
			load.Go(func() {
				lowerCount = len(offerLoad(t, controller, Request{Class: class, MaxWait: maxWait}, 6000, interval, server.serveRequest))
			})
			interactiveCount := len(offerLoad(t, controller, Request{MaxWait: maxWait}, 6000, interval, server.serveRequest))
			load.Wait()
			require.Greater(t, interactiveCount, 2800, class)
			require.Greater(t, lowerCount, 20, class)
		})
	}
}

func TestRetriesUseSpareCapacityWithoutDelayingNewRequests(t *testing.T) {
	server := new(backend)
	runController(t, server.getDelayOf(KindCPU), func(t *testing.T, controller *Controller) {
		var retries sync.WaitGroup
		var retryCount atomic.Int64
		for namespace := range 2000 {
			retries.Go(func() {
				retry := newSave(namespace)
				retry.MaxWait = time.Minute
				granted, err := controller.Reserve(t.Context(), retry, PriorityRetry)
				require.NoError(t, err)
				slot, err := controller.Acquire(t.Context(), newSave(namespace), granted)
				require.NoError(t, err)
				server.serveRequest()
				slot.Release()
				retryCount.Add(1)
			})
		}
		latencies := offerLoad(t, controller, newSave(1), 1500, 2*time.Millisecond, server.serveRequest)
		require.Greater(t, retryCount.Load(), int64(1350))
		require.Len(t, latencies, 1500)
		require.Less(t, latencies[1499], targetLatency)
		retries.Wait()
	})
}

func TestSlowDevicesCannotHoldTheGuaranteedShareOfTheProcessors(t *testing.T) {
	getDelay := func(resource Resource) time.Duration { return time.Minute }
	runController(t, getDelay, func(t *testing.T, controller *Controller) {
		download := Request{Class: workclass.Bulk, MaxWait: time.Second}
		require.Len(t, offerLoad(t, controller, download, 100, 120*time.Millisecond, func() { time.Sleep(time.Minute) }), 100)
	})
}

func TestCanceledRequestsReturnAllCredit(t *testing.T) {
	for seed := range uint64(5) {
		server := new(backend)
		runController(t, func(Resource) time.Duration { return server.getDelay() }, func(t *testing.T, controller *Controller) {
			random := rand.New(rand.NewPCG(seed, 1))
			var requests sync.WaitGroup
			for range 2000 {
				request, isRetry := newSave(random.IntN(4)), random.IntN(3) == 0
				request.Class, request.Shard, request.WritesBlocks = workclass.Class(random.IntN(workclass.Count)), random.IntN(2), random.IntN(2) == 0
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.Int64N(int64(time.Second))))
				requests.Go(func() {
					defer cancel()
					var granted Credit
					if isRetry {
						if granted, _ = controller.Reserve(ctx, request, PriorityRetry); granted != (Credit{}) {
							for _, unused := range granted.Repeat(3)[1:] {
								defer unused.Release()
							}
						}
					}
					if slot, err := controller.Acquire(ctx, request, granted); err == nil {
						server.serveRequest()
						slot.Release()
					}
				})
				time.Sleep(200 * time.Microsecond)
			}
			requests.Wait()
		})
	}
}

func countAdmitted(shares *requestShares, maxCount int64, user string, getNamespace func(index int) string) (count int) {
	for shares.tryAdd(Tenant{user, getNamespace(count)}, maxCount) {
		count++
	}
	return count
}

func TestTenantsLeaveRoomForOthers(t *testing.T) {
	shares := NewController(Config{}).shares
	require.Equal(t, 32, countAdmitted(&shares, 64, "first", func(int) string { return "busy" }))
	require.Equal(t, 16, countAdmitted(&shares, 64, "first", strconv.Itoa))
	require.Equal(t, 12, countAdmitted(&shares, 64, "second", strconv.Itoa))
	require.Equal(t, 3, countAdmitted(&shares, 64, "third", func(index int) string { return strconv.Itoa(-1 - index) }))
}

func TestSeveralUsersCannotTakeEverySlot(t *testing.T) {
	shares := NewController(Config{}).shares
	for user := range 30 {
		require.Positive(t, countAdmitted(&shares, 4096, fmt.Sprint(user), func(index int) string { return fmt.Sprint(user, "/", index) }), "user %d", user)
	}
}

// Other work keeps the run queue's delay between the targets of the two priorities, and requests take 150 ms at any concurrency.
func TestRetriesAfterAStallAreNotStarvedWhileNewRequestsAreFast(t *testing.T) {
	for delay, isStarved := range map[time.Duration]bool{targetLatency * 3 / 8: false, Saturated: true} {
		getDelay := func(resource Resource) time.Duration {
			if resource.Priority == PriorityRetry && resource.Kind == KindCPU {
				return delay
			}
			return 0
		}
		runController(t, getDelay, func(t *testing.T, controller *Controller) {
			serve := func() { time.Sleep(targetLatency * 3 / 4) }
			var load sync.WaitGroup
			defer load.Wait()
			load.Go(func() { offerLoad(t, controller, Request{MaxWait: time.Second}, 6000, 500*time.Microsecond, serve) })
			time.Sleep(2 * time.Second)
			const retryCount = 200
			var finishedCount atomic.Int64
			for range retryCount {
				load.Go(func() {
					if granted, err := controller.Reserve(t.Context(), Request{MaxWait: time.Minute}, PriorityRetry); err == nil {
						serve()
						granted.Release()
						finishedCount.Add(1)
					}
				})
			}
			time.Sleep(3 * targetLatency)
			require.Equal(t, isStarved, finishedCount.Load() < retryCount, "%d retries have finished at the delay %s", finishedCount.Load(), delay)
		})
	}
}
