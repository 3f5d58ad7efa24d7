package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/pacing"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/agent"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/chain"
	"github.com/tessera-drive/tessera/internal/storage/fsck"
	"github.com/tessera-drive/tessera/internal/storage/gc"
	"github.com/tessera-drive/tessera/internal/storage/repair"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
)

// maintenance runs repair, scrub, garbage collection and fsck through one disk scheduler. It is
// created before the store, whose callbacks it receives.
type maintenance struct {
	runtime   *node.Runtime
	control   *agent.Client
	scheduler *throttle.Scheduler
	suspects  suspectReporter
	onDamage  atomic.Pointer[func(block.Hash)]
}

func newMaintenance(runtime *node.Runtime, controlClient *agent.Client) *maintenance {
	scheduler := repair.NewScheduler(runtime.Settings)
	promauto.With(runtime.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tessera_repair_rate_limit_bytes_per_second", Help: "Current limit of background disk I/O.",
	}, scheduler.Rate)
	return &maintenance{runtime: runtime, control: controlClient, scheduler: scheduler, suspects: suspectReporter{
		control: controlClient, unannouncedCounts: map[placement.PartitionID]int{},
	}}
}

// reportDamage queues the repair of a quarantined block. The first reconciliation covers damage
// that is found before runTasks.
func (m *maintenance) reportDamage(hash block.Hash) {
	m.suspects.addDamage(hash)
	if onDamage := m.onDamage.Load(); onDamage != nil {
		(*onDamage)(hash)
	}
}

// runTasks serves the maintenance RPCs and runs the background tasks until ctx ends.
func (m *maintenance) runTasks(ctx context.Context, store *segment.Store, guard *chain.Guard, chainService *chain.Service) {
	// No peer reconciles with this node before these reports.
	damage := store.GetDamage()
	sendReport(ctx, m.control.ReportDamage, slices.DeleteFunc(damage.ListPartitions(len(m.control.Map().Table)), func(id placement.PartitionID) bool {
		return !m.control.Map().Table[id].IsHolder(m.runtime.NodeID)
	}))
	if ctx.Err() != nil {
		return
	}
	store.AcknowledgeDamage(damage)
	sendReport(ctx, m.control.ReportSuspects, m.listInitialSuspects(store))
	if ctx.Err() != nil {
		return
	}
	store.AcknowledgeSuspicion()
	sweeper := gc.NewSweeper(store, m.control.Map, time.Now)
	_ = sweeper.FollowHistory() // The reclaimer retries.
	reclaimer := gc.NewReclaimer(m.runtime, sweeper, m.scheduler, func(ctx context.Context, epoch uint64) error {
		m.control.RaiseMapFloor(func(floor *clustermap.Map) bool { return floor.GCEpoch >= epoch })
		return chainService.Fence.Raise(ctx, epoch)
	})
	waitForVersion := func(ctx context.Context, partition placement.PartitionID, version uint64) error {
		err := guard.WaitForVersion(ctx, partition, version)
		if err == nil {
			m.control.RaiseMapFloor(func(floor *clustermap.Map) bool { return floor.Table[partition].Version >= version })
		}
		return err
	}
	service := repair.NewService(m.runtime, m.control, repair.Config{
		Store: store, Throttle: m.scheduler, WaitForVersion: waitForVersion,
		GetCondemnation: sweeper.GetCondemnation, TrackHandOff: sweeper.TrackHandOff, TrackRepair: sweeper.TrackRepair,
		TrackWriteBack: sweeper.TrackWriteBack, GetMinimumStamp: sweeper.GetMinimumStamp,
		AnnounceDamage: func(ctx context.Context, partition placement.PartitionID) error {
			return m.suspects.announceDamage(ctx, store, partition)
		},
	})
	probe := repair.NewDelayProbe(m.runtime, m.control.Map)
	fsck.Inspector{Store: store, Replica: service.Replica}.Register(m.runtime.Server)
	chain.HandleBackgroundReads(m.runtime.Server, store, func(ctx context.Context, byteCount int) error {
		return m.scheduler.Acquire(ctx, throttle.Maintenance, max(byteCount, repair.MinBlockCost))
	})
	m.onDamage.Store(new(func(hash block.Hash) {
		sweeper.ReportDamage(hash)
		service.ReportDamage(hash)
	}))

	var tasks sync.WaitGroup
	tasks.Go(func() { reclaimer.Run(ctx) })
	tasks.Go(func() { probe.Run(ctx, m.scheduler) })
	tasks.Go(func() { scrubQueuedBlocks(ctx, &chainService.ScrubQueue, service.Replica) })
	tasks.Go(func() { m.suspects.run(ctx, store) })
	tasks.Go(func() {
		// It fails only when ctx ends or the index is damaged, and both stop the node.
		_ = store.RereadUnreadableCopies(ctx, func(byteCount int) error { return m.scheduler.Acquire(ctx, throttle.Repair, byteCount) })
	})
	service.Run(ctx)
	tasks.Wait()
}

// scrubQueuedBlocks verifies the blocks of queue until ctx ends. The store reports the corrupt ones.
func scrubQueuedBlocks(ctx context.Context, queue *chain.ScrubQueue, replica *repair.Replica) {
	for pacing.SleepUntilMultiple(ctx, time.Second) == nil {
		for remainder := queue.TakeBlocks(); len(remainder) > 0; {
			var batch block.List
			batch, remainder = replica.CutBatch(remainder)
			if _, err := replica.VerifyBlocks(ctx, batch, throttle.Scrub); err != nil {
				break
			}
		}
	}
}
