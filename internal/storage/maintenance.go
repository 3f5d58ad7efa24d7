package storage

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/chain"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/fsck"
	"github.com/tessera-drive/tessera/internal/gc"
	"github.com/tessera-drive/tessera/internal/node"
	"github.com/tessera-drive/tessera/internal/repair"
	"github.com/tessera-drive/tessera/internal/segment"
	"github.com/tessera-drive/tessera/internal/throttle"
)

// maintenance runs repair, scrub, garbage collection and fsck through one disk scheduler. It is
// created before the store, whose callbacks it receives.
type maintenance struct {
	runtime   *node.Runtime
	control   *control.Client
	scheduler *throttle.Scheduler
	onDamage  atomic.Pointer[func(block.Hash)]
}

func newMaintenance(runtime *node.Runtime, controlClient *control.Client) *maintenance {
	scheduler := repair.NewScheduler(runtime.Settings)
	promauto.With(runtime.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tessera_repair_rate_limit_bytes_per_second", Help: "Current limit of background disk I/O.",
	}, scheduler.Rate)
	return &maintenance{runtime: runtime, control: controlClient, scheduler: scheduler}
}

// reportDamage queues the repair of a quarantined block. The first reconciliation covers damage
// that is found before runTasks.
func (m *maintenance) reportDamage(hash block.Hash) {
	if onDamage := m.onDamage.Load(); onDamage != nil {
		(*onDamage)(hash)
	}
}

// runTasks serves the maintenance RPCs and runs the background tasks until ctx ends.
func (m *maintenance) runTasks(ctx context.Context, store *segment.Store, guard *chain.Guard) {
	sweeper := gc.NewSweeper(store, m.control.Map, time.Now)
	reclaimer := gc.NewReclaimer(m.runtime, sweeper, m.scheduler)
	service := repair.NewService(m.runtime, m.control, repair.Config{
		Store: store, Throttle: m.scheduler, WaitForVersion: guard.WaitForVersion,
		ListBlocks: sweeper.ListBlocks, TrackHandOff: sweeper.TrackHandOff, TrackRepair: sweeper.TrackRepair,
	})
	probe := repair.NewDelayProbe(m.runtime, m.control.Map)
	fsck.Inspector{Store: store, Replica: service.Replica}.Register(m.runtime.Server)
	m.onDamage.Store(new(func(hash block.Hash) {
		sweeper.ReportDamage(hash)
		service.ReportDamage(hash)
	}))

	var tasks sync.WaitGroup
	tasks.Go(func() { reclaimer.Run(ctx) })
	tasks.Go(func() { probe.Run(ctx, m.scheduler) })
	service.Run(ctx)
	tasks.Wait()
}
