package gc

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/jobs"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/storage/gc/gcpb"
	"github.com/tessera-drive/tessera/internal/storage/noderpc"
	"github.com/tessera-drive/tessera/internal/storage/references"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// A block is garbage only if agreeingReplicaCount replicas of every shard lack a reference to it.
	agreeingReplicaCount = 2
	// maxGraceWait is the longest grace period that a cycle waits for.
	maxGraceWait = time.Minute
	// Deferred partitions are collected again every repeatDelay, for up to repeatTimeout.
	repeatDelay, repeatTimeout = 250 * time.Millisecond, 5 * time.Second
	// minRepeatCount repetitions may exceed repeatTimeout, because each waits for the grace period. After a late
	// write to a standby, one sweeps the standby, one can overlap its last handoff, and one sweeps the members.
	minRepeatCount = 3
)

// JobKind names the jobs of Collector.RunJob.
const JobKind = "gc"

// MethodCollectSlice is served by metadata nodes. Only their certificates may mark and sweep,
// so a gateway can start a cycle but cannot choose what it deletes.
const MethodCollectSlice rpc.Method = 621

// JobArguments configures a cycle.
type JobArguments struct {
	GracePeriod time.Duration
	// IsPeriodic leaves compaction to the storage nodes. Otherwise every one of them empties its
	// expired trash after the cycle, and rewrites every segment with dead bytes.
	IsPeriodic bool
	// IsQuick applies the threshold of periodic compaction instead, which suits routine use. It is off by
	// default because it can leave purged content on the disks. See journal/garbage-collection.md.
	IsQuick bool
	// Caller is audited, unless IsPeriodic is set.
	Caller accounts.Identity
}

// Control is the part of *agent.Client that a Collector uses.
type Control interface {
	Map() *clustermap.Map
	Refresh(ctx context.Context) (*clustermap.Map, error)
	AdvanceGCEpoch(ctx context.Context, baseEpoch uint64) (uint64, error)
}

// Collector runs cycles. Its clock, goroutines and network are those of its fields and of the jobs.Run.
type Collector struct {
	Control Control
	// GetClusterTime returns the time that stored times are compared with.
	GetClusterTime func() time.Time
	Shards         *shard.Client
	GetHolder      func(nodeID string) Holder
	// NewListFunc is references.Reader.NewListFunc.
	NewListFunc              func(minFence uint64, replicaCount int) references.ListFunc
	PageLength, WindowLength int
}

// NewCollector returns the Collector of a metadata node.
func NewCollector(controlClient Control, getClusterTime func() time.Time, reader *references.Reader) Collector {
	return Collector{
		Control: controlClient, GetClusterTime: getClusterTime, Shards: reader.Shards, NewListFunc: reader.NewListFunc,
		PageLength: references.DefaultPageLength, WindowLength: references.DefaultWindowLength,
		GetHolder: func(nodeID string) Holder {
			return remoteHolder{noderpc.Endpoint{Pool: reader.Pool, GetMap: controlClient.Map, NodeID: nodeID}}
		},
	}
}

// jobState is the checkpoint of a cycle. Report.Epoch is the epoch of the current pass.
type jobState struct {
	HistoryID         string
	FirstEpoch        uint64
	ExpirePagesBefore time.Time
	IsRepetition      bool
	Report            api.GCReport
	Deferred          map[placement.PartitionID]bool
}

// RunJob is the jobs.Kind of a cycle. Its result is an api.GCReport.
func (c Collector) RunJob(ctx context.Context, run *jobs.Run) (any, error) {
	var arguments JobArguments
	var state jobState
	isResumed, err := run.Load(&arguments, &state)
	if err != nil {
		return nil, err
	}
	if !isResumed {
		historyID, epoch, err := c.selectEpoch(ctx, run, arguments.GracePeriod)
		if err != nil {
			return nil, err
		}
		run.BeginPass(func(placement.PartitionID) bool { return true }, func() {
			state = jobState{
				HistoryID: historyID, FirstEpoch: epoch, ExpirePagesBefore: c.GetClusterTime().Add(-arguments.GracePeriod),
				Report: api.GCReport{Epoch: epoch, SkippedNodes: map[string]string{}}, Deferred: map[placement.PartitionID]bool{},
			}
		})
	}
	report, err := c.finishPass(ctx, run, &state)
	// After a grace period that is too long to wait for, deferred garbage is left to the next cycle.
	if err == nil && arguments.GracePeriod <= maxGraceWait {
		_, err = repeatWhileDeferred(ctx, run, report, func() (api.GCReport, error) {
			_, epoch, err := c.selectEpoch(ctx, run, arguments.GracePeriod)
			if err != nil {
				return api.GCReport{}, err
			}
			run.BeginPass(func(partition placement.PartitionID) bool { return state.Deferred[partition] }, func() {
				state.IsRepetition, state.Report.Epoch, state.Deferred = true, epoch, map[placement.PartitionID]bool{}
			})
			return c.finishPass(ctx, run, &state)
		})
	}
	if err != nil {
		return state.getReport(), err
	}
	err = c.reclaimSpace(ctx, run, &state, arguments)
	if !arguments.IsPeriodic {
		run.AuditEvent = arguments.Caller.NewEvent("gc.run", fmt.Sprint("epoch ", state.FirstEpoch), fmt.Sprint(state.Report.TrashedCopies, " copies trashed"))
	}
	return state.getReport(), err
}

func (s *jobState) getReport() api.GCReport {
	report := s.Report
	report.Epoch, report.DeferredPartitions = s.FirstEpoch, len(s.Deferred) // A repetition covers only some partitions.
	return report
}

// finishPass fences the shards, which a resumed pass repeats harmlessly, and collects the pending partitions.
func (c Collector) finishPass(ctx context.Context, run *jobs.Run, state *jobState) (api.GCReport, error) {
	if err := c.Shards.CoverShards(ctx, func(ctx context.Context, routes routing.Table) error {
		shards := routes.ListShards()
		return run.RunWorkers(ctx, len(shards), func(ctx context.Context, index int) error { return c.fenceShard(ctx, shards[index], state) })
	}); err != nil {
		return api.GCReport{}, err
	}
	err := jobs.Distribute(ctx, run, MethodCollectSlice,
		func() sliceTask {
			return sliceTask{state.HistoryID, state.Report.Epoch, state.Report.SkippedNodes, run.GetID()}
		},
		func(result sliceResult) {
			if state.Report.TrashedCopies += result.Report.TrashedCopies; !state.IsRepetition {
				state.Report.ReferencedBlocks += result.Report.ReferencedBlocks
			}
			maps.Copy(state.Report.SkippedNodes, result.Report.SkippedNodes)
			maps.Copy(state.Deferred, result.Deferred)
		})
	return state.getReport(), err
}

func (c Collector) fenceShard(ctx context.Context, shardIndex int, state *jobState) error {
	if err := c.Shards.ExpirePages(ctx, shardIndex, state.ExpirePagesBefore); err != nil {
		return fmt.Errorf("expire pages of shard %d: %w", shardIndex, err)
	}
	if err := c.Shards.RaiseFence(ctx, shardIndex, state.Report.Epoch); err != nil {
		return fmt.Errorf("fence shard %d at epoch %d: %w", shardIndex, state.Report.Epoch, err)
	}
	return nil
}

// NewSliceHandler returns the handler of MethodCollectSlice, which works on the cycles of any leader.
func (c Collector) NewSliceHandler() jobs.SliceHandler { return jobs.NewSliceHandler(c.collectSlice) }

// reclaimSpace fails only if ctx ends. The next leader then asks the nodes again.
func (c Collector) reclaimSpace(ctx context.Context, run *jobs.Run, state *jobState, arguments JobArguments) error {
	nodes := c.Control.Map().ListNodes(clustermap.RoleStorage)
	return run.RunWorkers(ctx, len(nodes), func(ctx context.Context, index int) error {
		request := &gcpb.ReclaimRequest{IsQuick: arguments.IsQuick, IsFlushOnly: arguments.IsPeriodic, FirstEpoch: state.FirstEpoch}
		response, err := c.GetHolder(nodes[index].ID).ReclaimSpace(ctx, request)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		run.Update(func() {
			state.Report.ReclaimedBytes += response.GetReclaimedBytes()
			for _, partition := range response.GetUnsweptPartitions() {
				state.Deferred[placement.PartitionID(partition)] = true
			}
			if err != nil {
				state.Report.SkippedNodes[nodes[index].ID] = err.Error()
			}
		})
		return nil
	})
}

// repeatWhileDeferred calls repeatCycle while the latest report has deferred partitions, until both
// minRepeatCount and repeatTimeout are reached. It returns the latest report.
func repeatWhileDeferred(ctx context.Context, environment jobs.Environment, report api.GCReport, repeatCycle func() (api.GCReport, error)) (_ api.GCReport, err error) {
	deadline := environment.Now().Add(repeatTimeout)
	for count := 0; err == nil && report.DeferredPartitions > 0 && (count < minRepeatCount || environment.Now().Before(deadline)); count++ {
		if err = environment.Sleep(ctx, repeatDelay); err == nil {
			report, err = repeatCycle()
		}
	}
	return report, err
}

// selectEpoch returns an epoch that began at least gracePeriod ago. For a short gracePeriod it
// starts an epoch and waits. A long one elapses between cycles: each cycle collects the epoch that
// an earlier cycle started, so no process has to stay alive for the whole period.
func (c Collector) selectEpoch(ctx context.Context, environment jobs.Environment, gracePeriod time.Duration) (historyID string, epoch uint64, err error) {
	clusterMap, err := c.Control.Refresh(ctx)
	if err != nil {
		return "", 0, fmt.Errorf("read the GC epoch: %w", err)
	}
	if clusterMap.GCSuspended {
		return "", 0, ErrSuspended
	}
	if gracePeriod > maxGraceWait && c.getEpochAge(clusterMap) < gracePeriod {
		return clusterMap.HistoryID, clusterMap.GCEpoch - clusterMap.PinExpiryCount - 1, nil
	}
	if epoch, err = c.Control.AdvanceGCEpoch(ctx, clusterMap.GCEpoch); err != nil {
		return "", 0, fmt.Errorf("advance the GC epoch: %w", err)
	}
	if gracePeriod > maxGraceWait {
		return clusterMap.HistoryID, clusterMap.GCEpoch, nil
	}
	return clusterMap.HistoryID, epoch, environment.Sleep(ctx, gracePeriod)
}

// getEpochAge is absolute, so that a stored time in the far future does not stop collection.
func (c Collector) getEpochAge(clusterMap *clustermap.Map) time.Duration {
	return c.GetClusterTime().Sub(clusterMap.GCEpochTime).Abs()
}
