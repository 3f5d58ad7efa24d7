package repair

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/node"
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
}

// Service runs the repair tasks of one storage node.
type Service struct {
	*Replica
	runtime *node.Runtime
	control *control.Client
	// failureLog limits logging, because one dead peer fails a task for each shared partition.
	failureLog rate.Sometimes
	failures   *prometheus.CounterVec
}

// NewService registers the repair RPC handlers, metrics and heartbeat statistics. It sets NodeID,
// Cluster and GetPeer in config.
func NewService(runtime *node.Runtime, controlClient *control.Client, config Config) *Service {
	pool := runtime.NewPool()
	config.NodeID, config.Cluster = runtime.NodeID, controlClient
	config.AdmitBlocks, config.CopyWorkerCount = newBlockLimiter(runtime.Settings), copyWorkerCount
	config.GetPeer = func(nodeID string) Peer {
		return remotePeer{Endpoint{Pool: pool, GetMap: controlClient.Map, NodeID: nodeID}}
	}
	service := &Service{
		Replica: NewReplica(config), runtime: runtime, control: controlClient,
		failureLog: rate.Sometimes{Interval: time.Second},
	}
	registerHandlers(runtime.Server, service.Replica)
	service.registerMetrics()
	controlClient.AddStatsSource(func(stats *control.NodeStats) {
		backlog := service.GetBacklog()
		stats.RepairPendingBlocks, stats.RepairPendingBytes = backlog.BlockCount, backlog.ByteCount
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
	ticker := time.NewTicker(planInterval)
	defer ticker.Stop()

	planner := NewPlanner(s.runtime.NodeID, s.config.Store.Count)
	cancels := map[Task]context.CancelFunc{}
	results := make(chan taskResult)
	for {
		intervals := Intervals{Reconcile: reconcileInterval.Get(s.runtime.Settings), Scrub: scrubInterval.Get(s.runtime.Settings)}
		obsolete, started := s.PlanTasks(planner, time.Now(), intervals)
		for _, task := range obsolete {
			cancels[task]()
		}
		for _, task := range started {
			taskContext, cancel := context.WithCancel(ctx)
			cancels[task] = cancel
			goroutines.Go(func() {
				defer cancel()
				select {
				case results <- taskResult{task, s.runTask(taskContext, task)}:
				case <-ctx.Done():
				}
			})
		}
		select {
		case result := <-results:
			delete(cancels, result.task)
			planner.Finish(result.task, result.outcome, time.Now())
		case <-mapChanges:
		case <-ticker.C:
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
		select {
		case changes <- struct{}{}:
		default:
		}
	}
}

func (s *Service) runTask(ctx context.Context, task Task) Outcome {
	outcome, err := s.Execute(ctx, task)
	if err != nil && ctx.Err() == nil {
		s.failures.WithLabelValues(task.Kind.String()).Inc()
		s.failureLog.Do(func() {
			s.runtime.Logger.Warn("repair task failed and will be retried",
				"kind", task.Kind.String(), "partition", task.Partition, "error", err)
		})
	}
	return outcome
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
	s.failures = factory.NewCounterVec(
		prometheus.CounterOpts{Name: "tessera_repair_task_failures_total", Help: "Repair tasks that failed."}, []string{"kind"})
}
