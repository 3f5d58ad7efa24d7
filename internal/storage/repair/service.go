package repair

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/internal/base/pacing"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/storage/noderpc"
)

const (
	// planInterval is the longest time between two planner updates.
	planInterval = 500 * time.Millisecond
	// copyWorkerCount batches cover the round trip and the fsync of one. In a large cluster a node
	// often repairs a single partition, whose batches would otherwise run one at a time.
	copyWorkerCount = 12
)

type taskResult struct {
	task    Task
	outcome Outcome
	// err is nil if the task was cancelled.
	err error
}

// Control is the part of *agent.Client that a Service uses.
type Control interface {
	Cluster
	WaitForChange(ctx context.Context, afterVersion uint64) (*clustermap.Map, error)
	AddStatsSource(source func(*controlpb.NodeStats))
	ServeProbes()
}

// Service runs the repair tasks of one storage node.
type Service struct {
	*Replica
	runtime *node.Runtime
	control Control
	// failureLog limits logging, because one dead peer fails a task for each shared partition.
	failureLog rate.Sometimes
	failures   *prometheus.CounterVec
	scrubber   *scrubber
}

// NewService registers the repair RPC handlers, metrics and heartbeat statistics. It sets NodeID,
// Cluster and GetPeer in config.
func NewService(runtime *node.Runtime, controlClient Control, config Config) *Service {
	pool := runtime.NewPool()
	config.NodeID, config.Cluster = runtime.NodeID, controlClient
	config.AdmitBlocks, config.CopyWorkerCount = newBlockLimiter(runtime.Settings), copyWorkerCount
	config.GetPeer = func(nodeID string) Peer {
		return remotePeer{noderpc.Endpoint{Pool: pool, GetMap: controlClient.Map, NodeID: nodeID}}
	}
	service := &Service{
		Replica: NewReplica(config), runtime: runtime, control: controlClient,
		failureLog: rate.Sometimes{Interval: time.Second},
	}
	service.scrubber = &scrubber{
		replica: service.Replica, path: filepath.Join(runtime.DataDirectory, ScrubFileName), logger: runtime.Logger,
		getInterval: func() time.Duration { return scrubInterval.Get(runtime.Settings) },
	}
	registerHandlers(runtime.Server, service.Replica)
	controlClient.ServeProbes()
	service.registerMetrics()
	controlClient.AddStatsSource(service.fillUsageStats)
	controlClient.AddStatsSource(func(stats *controlpb.NodeStats) {
		backlog := service.GetBacklog()
		stats.RepairPendingBlocks, stats.RepairPendingBytes = backlog.BlockCount, backlog.ByteCount
		stats.Alarms = append(stats.Alarms, service.scrubber.listAlarms()...)
		stats.RepairedBytes = service.copiedBytes.Load()
	})
	return service
}

// Run plans and executes tasks until ctx ends, and waits for them.
func (s *Service) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	mapChanges := make(chan struct{}, 1)
	goroutines.Go(func() { s.watchMap(ctx, mapChanges) })
	goroutines.Go(func() { s.scrubber.run(ctx) })

	planner := NewPlanner(s.runtime.NodeID, s.config.Store.Count)
	cancels := map[Task]context.CancelFunc{}
	results := make(chan taskResult)
	for {
		obsolete, started := s.PlanTasks(planner, time.Now(), Intervals{
			Reconcile: reconcileInterval.Get(s.runtime.Settings), WriteBack: writeBackInterval.Get(s.runtime.Settings),
		})
		for _, task := range obsolete {
			cancels[task]()
		}
		for _, task := range started {
			taskContext, cancel := context.WithCancel(ctx)
			cancels[task] = cancel
			goroutines.Go(func() {
				defer cancel()
				select {
				case results <- s.runTask(taskContext, task):
				case <-ctx.Done():
				}
			})
		}
		select {
		case result := <-results:
			delete(cancels, result.task)
			planner.Finish(result.task, result.outcome, time.Now())
			if result.err != nil && planner.KeepsFailing(result.task.Partition) {
				s.failureLog.Do(func() {
					s.runtime.Logger.Warn("repair task failed and will be retried",
						"kind", result.task.Kind.String(), "partition", result.task.Partition, "error", result.err)
				})
			}
		case <-mapChanges:
		case <-time.After(pacing.GetDelayUntilMultiple(time.Now(), planInterval)):
		case <-ctx.Done():
			return
		}
	}
}

func (s *Service) watchMap(ctx context.Context, changes chan<- struct{}) {
	for version := uint64(0); ; {
		clusterMap, err := s.control.WaitForChange(ctx, version)
		if err != nil {
			return
		}
		version = clusterMap.Version
		wait.SendSignal(changes)
	}
}

func (s *Service) runTask(ctx context.Context, task Task) taskResult {
	if task.Kind == WriteBack {
		// The write-backs of one plan would together delay the node's saves beyond the hedge delay.
		_ = wait.Sleep(ctx, rand.N(planInterval)) // After a cancellation the task fails.
	}
	outcome, err := s.Execute(ctx, task)
	if err == nil || ctx.Err() != nil {
		return taskResult{task: task, outcome: outcome}
	}
	s.failures.WithLabelValues(task.Kind.String()).Inc()
	return taskResult{task, outcome, err}
}

func (s *Service) registerMetrics() {
	factory := promauto.With(s.runtime.Metrics)
	addCounter := func(name, help string, getValue func() uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addCounter("tessera_repair_copied_blocks_total", "Blocks copied to this node.", s.copiedBlocks.Load)
	addCounter("tessera_repair_copied_bytes_total", "Bytes copied to this node.", s.copiedBytes.Load)
	addCounter("tessera_repair_dropped_blocks_total", "Surplus copies dropped after a handoff.", s.droppedBlocks.Load)
	addCounter("tessera_repair_corrupt_blocks_total", "Corrupt copies found by scrub, repair or fsck.", s.damagedBlocks.Load)
	addCounter("tessera_scrub_bytes_total", "Bytes verified by scrub.", s.scrubbedBytes.Load)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tessera_repair_backlog_bytes", Help: "Bytes that this node still has to copy."},
		func() float64 { return float64(s.GetBacklog().ByteCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tessera_scrub_pass_bytes", Help: "Bytes verified by the current or last pass of the scrub."},
		func() float64 { return float64(s.scrubber.getProgress().VerifiedBytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tessera_scrub_pass_age_seconds", Help: "Time for which the current pass of the scrub has run, or 0."},
		func() float64 { return s.scrubber.getPassAge().Seconds() })
	s.failures = factory.NewCounterVec(
		prometheus.CounterOpts{Name: "tessera_repair_task_failures_total", Help: "Repair tasks that failed."}, []string{"kind"})
}
