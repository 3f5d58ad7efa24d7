package gc

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tessera-drive/tessera/internal/gc/gcpb"
	"github.com/tessera-drive/tessera/internal/node"
	"github.com/tessera-drive/tessera/internal/rpc"
	"github.com/tessera-drive/tessera/internal/throttle"
	"github.com/tessera-drive/tessera/internal/wait"
)

const (
	reclaimInterval = 30 * time.Second
	// backgroundDeadFraction is the share of dead bytes at which a segment is rewritten without an
	// operator's request. It bounds the write amplification at 3 bytes per reclaimed byte.
	backgroundDeadFraction = 0.25
)

// Reclaimer returns the disk space of expired trash and dropped copies on one storage node.
type Reclaimer struct {
	runtime        *node.Runtime
	sweeper        *Sweeper
	scheduler      *throttle.Scheduler
	reclaimedBytes prometheus.Counter
}

// NewReclaimer registers the storage node's GC handlers and returns its reclaimer.
func NewReclaimer(runtime *node.Runtime, sweeper *Sweeper, scheduler *throttle.Scheduler) *Reclaimer {
	reclaimer := &Reclaimer{
		runtime: runtime, sweeper: sweeper, scheduler: scheduler,
		reclaimedBytes: promauto.With(runtime.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "tessera_gc_reclaimed_bytes_total", Help: "Disk space returned by compaction.",
		}),
	}
	rpc.HandleUnary(runtime.Server, methodMark, sweeper.Mark)
	rpc.HandleUnary(runtime.Server, methodSweep, sweeper.Sweep)
	rpc.HandleUnary(runtime.Server, methodReclaim, func(ctx context.Context, request *gcpb.ReclaimRequest) (*gcpb.ReclaimResponse, error) {
		reclaimedBytes, err := reclaimer.reclaimSpace(ctx, request.IsQuick)
		return &gcpb.ReclaimResponse{ReclaimedBytes: reclaimedBytes, UnsweptPartitions: sweeper.ListUnsweptPartitions(request.FirstEpoch)}, err
	})
	return reclaimer
}

// Run reclaims space periodically until ctx ends.
func (r *Reclaimer) Run(ctx context.Context) {
	for wait.Sleep(ctx, reclaimInterval) == nil {
		if _, err := r.reclaimSpace(ctx, true); err != nil && ctx.Err() == nil {
			r.runtime.Logger.Error("compaction failed", "error", err)
		}
	}
}

func (r *Reclaimer) reclaimSpace(ctx context.Context, isQuick bool) (uint64, error) {
	store, minDeadFraction := r.sweeper.store, 0.0
	if isQuick && !store.Stats().IsFull {
		minDeadFraction = backgroundDeadFraction
	}
	// Restored metadata can reference trashed blocks, so suspension also preserves the trash.
	if !r.sweeper.getMap().GCSuspended {
		store.EmptyTrash(time.Now().Add(-trashPeriod.Get(r.runtime.Settings)))
	}
	reclaimedBytes, err := store.Compact(ctx, minDeadFraction, func(byteCount int) error {
		return r.scheduler.Acquire(ctx, throttle.Maintenance, byteCount)
	})
	reclaimedBytes = max(reclaimedBytes, 0)
	r.reclaimedBytes.Add(float64(reclaimedBytes))
	return uint64(reclaimedBytes), err
}
