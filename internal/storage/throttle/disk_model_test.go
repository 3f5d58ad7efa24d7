package throttle

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/workclass"
)

// The model has the node count, save rate and file sizes of workloads/repair-capped.json.
const (
	modelNodeCount       = 11
	modelWritesPerSecond = 3800
	modelBlockSize       = 64 << 10
	modelTransferCount   = 6
	modelSyncTime        = 1200 * time.Microsecond
	modelPhaseDuration   = 15 * time.Second
)

type diskWrite struct {
	size         int
	isForeground bool
	queueTime    time.Time
	pending      *sync.WaitGroup
}

// modelDisk serves all queued writes with one fsync, as the segment writer does.
type modelDisk struct {
	*Scheduler
	queue chan diskWrite
}

func (d modelDisk) submitWrite(size int, isForeground bool, pending *sync.WaitGroup) {
	pending.Add(1)
	d.queue <- diskWrite{size, isForeground, time.Now(), pending}
}

func (d modelDisk) serveWrites(bandwidth float64, syncTime time.Duration, random *rand.Rand) {
	var queued []diskWrite
	var selector WriteSelector[diskWrite]
	for {
		for len(queued) == 0 || len(d.queue) > 0 {
			write, isOpen := <-d.queue
			if !isOpen {
				return
			}
			queued = append(queued, write)
		}
		var batch []diskWrite
		batch, queued = selector.Select(batch, queued, func(write diskWrite) QueuedWrite {
			described := QueuedWrite{Size: int64(write.size), Class: workclass.Background, Age: time.Since(write.queueTime)}
			if write.isForeground {
				described.Class = workclass.Interactive
			}
			return described
		})
		size := 0
		for _, write := range batch {
			size += write.size
		}
		syncSeconds := syncTime.Seconds() * (7 + 5*random.ExpFloat64()) / 12
		time.Sleep(time.Duration((float64(size)/bandwidth + syncSeconds) * float64(time.Second)))
		if index := slices.IndexFunc(batch, func(write diskWrite) bool { return write.isForeground }); index >= 0 {
			d.ObserveForeground(time.Since(batch[index].queueTime))
		}
		for _, write := range batch {
			write.pending.Done()
		}
	}
}

func drawFileSize(random *rand.Rand) int {
	bounds := []float64{100, 2048, 16384, 131072, 1048576}
	bucket, _ := slices.BinarySearch([]float64{0.55, 0.91, 0.99}, random.Float64())
	return int(bounds[bucket] * math.Pow(bounds[bucket+1]/bounds[bucket], random.Float64()))
}

// runSaves offers saves for one phase and returns their p99 latency and the bytes written.
func runSaves(disks []modelDisk, random *rand.Rand) (p99 time.Duration, byteCount int) {
	latencies := make([]time.Duration, int(modelPhaseDuration.Seconds()*modelWritesPerSecond))
	var saves sync.WaitGroup
	for index := range latencies {
		time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second) / modelWritesPerSecond))
		startTime, pending := time.Now(), &sync.WaitGroup{}
		for size := drawFileSize(random); size > 0; size -= modelBlockSize {
			for _, diskIndex := range random.Perm(len(disks))[:3] {
				disks[diskIndex].submitWrite(min(size, modelBlockSize), true, pending)
				byteCount += min(size, modelBlockSize)
			}
		}
		saves.Go(func() {
			pending.Wait()
			latencies[index] = time.Since(startTime)
		})
	}
	saves.Wait()
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100], byteCount
}

// simulateRepair returns the p99 of saves during repair over the p99 before it, and the share of
// the spare write bandwidth that repair used. It runs on a fake clock.
func simulateRepair(t *testing.T, bandwidth float64, syncTime time.Duration, transferCount int, limits Limits) (latencyRatio, spareShare float64) {
	synctest.Test(t, func(t *testing.T) {
		disks := make([]modelDisk, modelNodeCount)
		for index := range disks {
			disks[index] = modelDisk{NewScheduler(func() Limits { return limits }), make(chan diskWrite, 1<<14)}
			go disks[index].serveWrites(bandwidth, syncTime, rand.New(rand.NewPCG(1, uint64(index))))
			defer close(disks[index].queue)
		}
		before, _ := runSaves(disks, rand.New(rand.NewPCG(2, 0)))

		ctx, cancel := context.WithCancel(t.Context())
		var transfers sync.WaitGroup
		var repairedBytes atomic.Int64
		for index := range modelNodeCount * transferCount {
			transfers.Go(func() {
				destination := disks[index%len(disks)]
				for rotation := 0; ; rotation++ {
					size, source := destination.BatchBytes(), disks[(index+1+(index/len(disks)+rotation%2)%(len(disks)-1))%len(disks)]
					if source.Acquire(ctx, Repair, size) != nil || destination.Acquire(ctx, Repair, size) != nil {
						return
					}
					var pending sync.WaitGroup
					destination.submitWrite(size, false, &pending)
					pending.Wait()
					repairedBytes.Add(int64(size))
				}
			})
		}
		during, savedBytes := runSaves(disks, rand.New(rand.NewPCG(2, 0)))
		cancel()
		transfers.Wait()
		latencyRatio = during.Seconds() / before.Seconds()
		spareShare = float64(repairedBytes.Load()) / (bandwidth*modelNodeCount*modelPhaseDuration.Seconds() - float64(savedBytes))
		t.Logf("%.0f to %.0f MiB/s: p99 %v before, ratio %.2f, %.0f%% of the spare bandwidth",
			limits.Floor/mebibyte, limits.Ceiling/mebibyte, before, latencyRatio, 100*spareShare)
	})
	return latencyRatio, spareShare
}

func TestAdaptiveRateUsesSpareBandwidthWithinTheLatencyBound(t *testing.T) {
	for _, test := range []struct {
		syncTime      time.Duration
		transferCount int
	}{{modelSyncTime, modelTransferCount}, {modelSyncTime, 3 * modelTransferCount}, {5 * modelSyncTime, 3 * modelTransferCount}} {
		latencyRatio, spareShare := simulateRepair(t, 32*mebibyte, test.syncTime, test.transferCount, Limits{Floor: 4 * mebibyte, Ceiling: 1024 * mebibyte})
		require.Less(t, latencyRatio, 1.5)
		require.Greater(t, spareShare, 0.5)
	}
}

func TestUnthrottledRepairExceedsTheLatencyBound(t *testing.T) {
	latencyRatio, _ := simulateRepair(t, 32*mebibyte, modelSyncTime, modelTransferCount, Limits{Floor: 1024 * mebibyte, Ceiling: 1024 * mebibyte})
	require.Greater(t, latencyRatio, 1.5)
}
