package gc

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tessera-drive/tessera/internal/base/pacing"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/gc/gcpb"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	reclaimInterval = 30 * time.Second
	// A disk with less than lowSpaceFraction free reclaims new dead bytes every urgentReclaimInterval.
	lowSpaceFraction      = 0.1
	urgentReclaimInterval = time.Second
	// backgroundDeadFraction is the share of dead bytes at which a segment is rewritten without an
	// operator's request. It bounds the write amplification at 3 bytes per reclaimed byte.
	backgroundDeadFraction = 0.25
	// fullDeadFraction replaces it on a full disk.
	fullDeadFraction = 0.01
)

// Reclaimer returns the disk space of expired trash and dropped copies on one storage node.
type Reclaimer struct {
	runtime        *node.Runtime
	sweeper        *Sweeper
	scheduler      *throttle.Scheduler
	reclaimedBytes prometheus.Counter

	// reclaimMutex is held during reclaimSpace, so that its next caller sees every byte that it has counted.
	reclaimMutex sync.Mutex
	cycles       cycleCounter
}

// NewReclaimer registers the storage node's GC handlers and returns its reclaimer. raiseFence
// returns once no write or pin below an epoch can take effect.
func NewReclaimer(runtime *node.Runtime, sweeper *Sweeper, scheduler *throttle.Scheduler, raiseFence func(context.Context, uint64) error) *Reclaimer {
	reclaimer := &Reclaimer{
		runtime: runtime, sweeper: sweeper, scheduler: scheduler,
		reclaimedBytes: promauto.With(runtime.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "tessera_gc_reclaimed_bytes_total", Help: "Disk space returned by compaction.",
		}),
	}
	rpc.HandleUnary(runtime.Server, methodMark, func(ctx context.Context, request *gcpb.MarkRequest) (*gcpb.MarkResponse, error) {
		if _, err := sweeper.checkScope(request.Scope); err != nil {
			return nil, err
		}
		if err := raiseFence(ctx, request.Scope.Epoch); err != nil {
			return nil, err
		}
		reclaimer.cycles.beginEpoch(request.Scope.Epoch)
		return sweeper.Mark(ctx, request)
	})
	rpc.HandleUnary(runtime.Server, methodSweep, sweeper.Sweep)
	rpc.HandleUnary(runtime.Server, methodReclaim, reclaimer.finishCycle)
	return reclaimer
}

// finishCycle also reports the space that Run has reclaimed since the first mark of the cycle, which is most of it on a full disk.
func (r *Reclaimer) finishCycle(ctx context.Context, request *gcpb.ReclaimRequest) (*gcpb.ReclaimResponse, error) {
	if request.IsFlushOnly {
		r.cycles.takeBytes(request.FirstEpoch)
		return r.sweeper.FlushTrash(request.FirstEpoch)
	}
	r.cycles.beginEpoch(request.FirstEpoch) // This node may have received no mark.
	_, err := r.reclaimSpace(ctx, request.IsQuick)
	return &gcpb.ReclaimResponse{ReclaimedBytes: r.cycles.takeBytes(request.FirstEpoch), UnsweptPartitions: r.sweeper.ListUnsweptPartitions(request.FirstEpoch)}, err
}

// Run reclaims space periodically until ctx ends.
func (r *Reclaimer) Run(ctx context.Context) {
	var lastDeadBytes int64
	for lastTime := time.Now(); pacing.SleepUntilMultiple(ctx, urgentReclaimInterval) == nil; {
		_ = r.sweeper.FollowHistory() // reclaimSpace reports a failure.
		stats := r.sweeper.store.Stats()
		if stats.TrashedCount > 0 && r.sweeper.getMap().IsDraining(r.runtime.NodeID) {
			if err := r.releaseTrash(); err != nil {
				r.runtime.Logger.Error("a draining node could not restore its trash", "error", err)
			}
		}
		isUrgent := stats.DeadBytes > lastDeadBytes && float64(stats.AvailableBytes) < lowSpaceFraction*float64(stats.DiskBytes)
		if !isUrgent && time.Since(lastTime) < reclaimInterval {
			continue
		}
		reclaimedBytes, err := r.reclaimSpace(ctx, true)
		if err != nil && ctx.Err() == nil {
			r.runtime.Logger.Error("compaction failed", "error", err)
		}
		lastTime, lastDeadBytes = time.Now(), stats.DeadBytes-int64(reclaimedBytes)
	}
}

// hasAllCopies also covers what this node lost at its start: it made its partitions suspect before they could reconcile.
func hasAllCopies(clusterMap *clustermap.Map) bool {
	return clusterMap.Losses.IsEmpty() && !slices.ContainsFunc(clusterMap.Table, func(partition *placement.Partition) bool {
		return !partition.IsHealthy(clusterMap.GetLiveness)
	})
}

// releaseTrash makes the unexpired trash of a draining node live, so that handoffs move it to nodes that stay.
// A restore within gc.trash_period may need those blocks. A later cycle trashes them again.
func (r *Reclaimer) releaseTrash() error {
	if err := r.emptyExpiredTrash(); err != nil {
		return err
	}
	return r.sweeper.store.RestoreTrash()
}

// emptyExpiredTrash does nothing while GC is suspended, because restored metadata can reference trashed blocks.
func (r *Reclaimer) emptyExpiredTrash() error {
	if r.sweeper.getMap().GCSuspended {
		return nil
	}
	if err := r.sweeper.FollowHistory(); err != nil {
		return err
	}
	r.sweeper.store.EmptyTrash(time.Now().Add(-trashPeriod.Get(r.runtime.Settings)))
	return nil
}

func (r *Reclaimer) reclaimSpace(ctx context.Context, isQuick bool) (uint64, error) {
	r.reclaimMutex.Lock()
	defer r.reclaimMutex.Unlock()
	store := r.sweeper.store
	if err := r.emptyExpiredTrash(); err != nil {
		return 0, err
	}
	admit := func(byteCount int) error { return r.scheduler.Acquire(ctx, throttle.Maintenance, byteCount) }
	var punchedBytes int64
	var punchError error
	minDeadFraction := 0.0
	if isQuick {
		punchedBytes, punchError = store.PunchHoles(ctx, admit)
		if minDeadFraction = backgroundDeadFraction; store.Stats().IsFull {
			minDeadFraction = fullDeadFraction
		}
	} else if hasAllCopies(r.sweeper.getMap()) {
		store.AbandonUnreadableSectors()
	}
	compactedBytes, err := store.Compact(ctx, minDeadFraction, admit)
	if count := store.CountUnreadableSegments(); count > 0 && err == nil && !isQuick {
		err = fmt.Errorf("%d segments are partly unreadable and may still hold collected blocks; replace the disk", count)
	}
	reclaimedBytes := max(punchedBytes+compactedBytes, 0)
	r.reclaimedBytes.Add(float64(reclaimedBytes))
	r.cycles.addBytes(uint64(reclaimedBytes))
	return uint64(reclaimedBytes), cmp.Or(err, punchError)
}
