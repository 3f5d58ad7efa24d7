package gc

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/gc/gcpb"
	"github.com/tessera-drive/tessera/internal/node"
	"github.com/tessera-drive/tessera/internal/placement"
	"github.com/tessera-drive/tessera/internal/references"
	"github.com/tessera-drive/tessera/internal/repair"
	"github.com/tessera-drive/tessera/internal/rpc"
	"github.com/tessera-drive/tessera/internal/shard"
	"github.com/tessera-drive/tessera/internal/wait"
)

const (
	// One partition per storage node is marked and swept at once, within these bounds. Each worker
	// holds one page per shard and one window.
	minWorkerCount, maxWorkerCount = 8, 32
	// maxGraceWait is the longest grace period that a cycle waits for.
	maxGraceWait = time.Minute
	// Deferred partitions are collected again every repeatDelay, for up to repeatTimeout.
	repeatDelay, repeatTimeout = 250 * time.Millisecond, 5 * time.Second
	// minRepeatCount repetitions may exceed repeatTimeout, because each waits for the grace period. After a late
	// write to a standby, one sweeps the standby, one can overlap its last handoff, and one sweeps the members.
	minRepeatCount = 3
	// controlTimeout bounds the requests to the control group that start a cycle.
	controlTimeout   = 15 * time.Second
	scheduleInterval = time.Second
	retryDelay       = time.Minute
)

// Collector runs cycles against a live cluster.
type Collector struct {
	Control *control.Client
	Shards  *shard.Client
	Pool    *rpc.Pool
}

// CollectAndCompact runs one cycle, then has every storage node empty its expired trash and rewrite
// every segment with dead bytes. It returns ErrSuspended after a restore.
//
// isQuick applies the threshold of periodic compaction instead, which suits routine use. It is off by
// default because it can leave purged content on the disks. See journal/garbage-collection.md.
func (c Collector) CollectAndCompact(ctx context.Context, gracePeriod time.Duration, isQuick bool) (api.GCReport, error) {
	startTime := time.Now()
	cycle, err := c.newCycle(ctx, gracePeriod)
	if err != nil {
		return api.GCReport{}, err
	}
	report, err := c.runCycle(ctx, cycle, gracePeriod)
	if err != nil {
		return report, err
	}
	var requests sync.WaitGroup
	var mu sync.Mutex
	for _, storageNode := range c.Control.Map().ListNodes(control.RoleStorage) {
		requests.Go(func() {
			response, err := c.getHolder(storageNode.ID).reclaimSpace(ctx, &gcpb.ReclaimRequest{IsQuick: isQuick, FirstEpoch: cycle.firstEpoch})
			mu.Lock()
			defer mu.Unlock()
			report.ReclaimedBytes += response.GetReclaimedBytes()
			for _, partition := range response.GetUnsweptPartitions() {
				cycle.deferred[placement.PartitionID(partition)] = true
			}
			if err != nil {
				report.SkippedNodes[storageNode.ID] = err.Error()
			}
		})
	}
	requests.Wait()
	report.DeferredPartitions, report.DurationSeconds = len(cycle.deferred), time.Since(startTime).Seconds()
	return report, ctx.Err()
}

// RunPeriodically runs a cycle every gc.interval while isLeader reports true, until ctx ends.
func (c Collector) RunPeriodically(ctx context.Context, runtime *node.Runtime, isLeader func() bool) {
	var retryTime time.Time
	for wait.Sleep(ctx, scheduleInterval) == nil {
		clusterMap := c.Control.Map()
		interval, gracePeriod := cycleInterval.Get(runtime.Settings), GracePeriod.Get(runtime.Settings)
		isDue := time.Since(clusterMap.GCEpochTime) >= max(interval, gracePeriod)
		if !retryTime.IsZero() {
			isDue = time.Now().After(retryTime)
		}
		if !isDue || interval == 0 || len(clusterMap.Table) == 0 || clusterMap.GCSuspended || !isLeader() {
			continue
		}
		var report api.GCReport
		cycle, err := c.newCycle(ctx, gracePeriod)
		if err == nil {
			report, err = c.runCycle(ctx, cycle, gracePeriod)
		}
		if err != nil {
			retryTime = time.Now().Add(min(interval, retryDelay))
			runtime.Logger.Warn("GC cycle aborted", "error", err)
			continue
		}
		retryTime = time.Time{}
		runtime.Logger.Info("GC cycle completed", "epoch", report.Epoch, "referenced_blocks", report.ReferencedBlocks,
			"trashed_copies", report.TrashedCopies, "skipped_nodes", report.SkippedNodes)
	}
}

func (c Collector) newCycle(ctx context.Context, gracePeriod time.Duration) (*Cycle, error) {
	historyID, epoch, err := c.selectEpoch(ctx, gracePeriod)
	if err != nil {
		return nil, err
	}
	workerCount := min(max(len(c.Control.Map().ListNodes(control.RoleStorage)), minWorkerCount), maxWorkerCount)
	return &Cycle{
		HistoryID: historyID, Epoch: epoch, ExpirePagesBefore: time.Now().Add(-gracePeriod),
		GetMap: c.Control.Map, Shards: c.Shards, GetHolder: func(nodeID string) Holder { return c.getHolder(nodeID) },
		WorkerCount: workerCount, PageLength: references.DefaultPageLength, WindowLength: references.DefaultWindowLength,
	}, nil
}

func (c Collector) runCycle(ctx context.Context, cycle *Cycle, gracePeriod time.Duration) (api.GCReport, error) {
	report, err := cycle.Run(ctx)
	// After a grace period that is too long to wait for, deferred garbage is left to the next cycle.
	if err != nil || gracePeriod > maxGraceWait {
		return report, err
	}
	return repeatWhileDeferred(ctx, report, func() (api.GCReport, error) {
		_, epoch, err := c.selectEpoch(ctx, gracePeriod)
		if err != nil {
			return api.GCReport{}, err
		}
		return cycle.Repeat(ctx, epoch)
	})
}

// repeatWhileDeferred calls repeatCycle while the latest report has deferred partitions, until both
// minRepeatCount and repeatTimeout are reached. It returns the latest report.
func repeatWhileDeferred(ctx context.Context, report api.GCReport, repeatCycle func() (api.GCReport, error)) (_ api.GCReport, err error) {
	deadline := time.Now().Add(repeatTimeout)
	for count := 0; err == nil && report.DeferredPartitions > 0 && (count < minRepeatCount || time.Now().Before(deadline)); count++ {
		if err = wait.Sleep(ctx, repeatDelay); err == nil {
			report, err = repeatCycle()
		}
	}
	return report, err
}

// selectEpoch returns an epoch that began at least gracePeriod ago. For a short gracePeriod it
// starts an epoch and waits. A long one elapses between cycles: each cycle collects the epoch that
// an earlier cycle started, so no process has to stay alive for the whole period.
func (c Collector) selectEpoch(ctx context.Context, gracePeriod time.Duration) (historyID string, epoch uint64, err error) {
	controlContext, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	clusterMap, err := c.Control.Refresh(controlContext)
	if err != nil {
		return "", 0, fmt.Errorf("read the GC epoch: %w", err)
	}
	if clusterMap.GCSuspended {
		return "", 0, ErrSuspended
	}
	if gracePeriod > maxGraceWait && time.Since(clusterMap.GCEpochTime) < gracePeriod {
		return clusterMap.HistoryID, clusterMap.GCEpoch - 1, nil
	}
	if epoch, err = c.Control.AdvanceGCEpoch(controlContext); err != nil {
		return "", 0, fmt.Errorf("advance the GC epoch: %w", err)
	}
	if gracePeriod > maxGraceWait {
		return clusterMap.HistoryID, clusterMap.GCEpoch, nil
	}
	return clusterMap.HistoryID, epoch, wait.Sleep(ctx, gracePeriod)
}

func (c Collector) getHolder(nodeID string) remoteHolder {
	return remoteHolder{repair.Endpoint{Pool: c.Pool, GetMap: c.Control.Map, NodeID: nodeID}}
}
