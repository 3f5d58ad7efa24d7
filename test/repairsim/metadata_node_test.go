package repairsim

import (
	"context"
	"errors"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/jobs"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/fsck"
	"github.com/tessera-drive/tessera/internal/storage/gc"
	"github.com/tessera-drive/tessera/internal/storage/references"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// minSleepDuration makes a job's short delays long, which bounds the repetitions of a cycle.
const minSleepDuration = 2 * time.Second

var errLeaderStopped = errors.New("the leader stopped")

// metadataNode is the control client and the jobs.Environment of one job. Its workers run one after another.
type metadataNode struct {
	*world
	// beforeDelay, if set, is called when the job begins to wait. Its error aborts the job.
	beforeDelay   func() error
	sleptDuration time.Duration
}

func (m *metadataNode) Map() *clustermap.Map { return m.clusterMap }

func (m *metadataNode) Refresh(context.Context) (*clustermap.Map, error) { return m.clusterMap, nil }

func (m *metadataNode) AdvanceGCEpoch(_ context.Context, baseEpoch uint64) (uint64, error) {
	m.updateMap(func(next *clustermap.Map) {
		if next.GCEpoch == baseEpoch {
			next.GCEpoch, next.GCEpochTime, next.PinExpiryCount = next.GCEpoch+1, m.getTime(), 0
		}
	})
	return m.clusterMap.GCEpoch, nil
}

func (m *metadataNode) ExpirePins(context.Context) error {
	m.yield()
	m.updateMap(func(next *clustermap.Map) { next.GCEpoch, next.PinExpiryCount = next.GCEpoch+1, next.PinExpiryCount+1 })
	return nil
}

func (m *metadataNode) ReportSuspects(context.Context, []placement.PartitionID) error { return nil }

func (m *metadataNode) ReportLosses(_ context.Context, summary *clustermap.LossSummary, _ []placement.PartitionID, _ uint64) error {
	m.yield()
	m.updateMap(func(next *clustermap.Map) { next.Losses.Summary = clustermap.CloneLossSummary(summary) })
	return nil
}

func (m *metadataNode) ReportVerified(_ context.Context, partition placement.PartitionID, version uint64) error {
	m.yield()
	m.updatePartition(partition, m.clusterMap.Table[partition].WithVerified(version))
	return nil
}

func (m *metadataNode) WaitForNodes(context.Context, []string) bool { return false }

func (m *metadataNode) Now() time.Time { return m.getTime().Add(m.sleptDuration) }

func (m *metadataNode) Sleep(_ context.Context, duration time.Duration) error {
	if duration == 0 {
		return nil
	}
	if m.sleptDuration += max(duration, minSleepDuration); m.beforeDelay != nil {
		return m.beforeDelay()
	}
	return nil
}

func (m *metadataNode) RunWorkers(ctx context.Context, count int, work func(context.Context, int) error) (err error) {
	for index := 0; index < count && err == nil; index++ {
		err = work(ctx, index)
	}
	return err
}

func (m *metadataNode) CallNode(ctx context.Context, _ int, method rpc.Method, request rpc.Bytes) (rpc.Bytes, error) {
	if method == gc.MethodCollectSlice {
		return m.newCollector().NewSliceHandler()(ctx, &request)
	}
	return m.newChecker().NewSliceHandler()(ctx, &request)
}

func (m *metadataNode) newListFunc(minFence uint64, _ int) references.ListFunc {
	return func(ctx context.Context, shardIndex int, from, last block.Hash, limit int) (block.List, bool, error) {
		return m.shards.ListReferences(ctx, shardIndex, minFence, from, last, limit)
	}
}

func (m *metadataNode) newCollector() gc.Collector {
	return gc.Collector{
		Control: m, GetClusterTime: m.getTime, Shards: m.shards, NewListFunc: m.newListFunc, PageLength: 3, WindowLength: 4,
		GetHolder: func(nodeID string) gc.Holder { return m.getNode(nodeID) },
	}
}

func (m *metadataNode) newChecker() fsck.Checker {
	return fsck.Checker{Control: m, Shards: m.shards, NewListFunc: m.newListFunc, NewNodes: func() fsck.Nodes { return m }}
}

func runJob[Report any](m *metadataNode, kind jobs.Kind, arguments any) (Report, error) {
	run, err := jobs.NewUnstoredRun(m, arguments)
	m.requireNoError(err)
	result, err := kind(context.Background(), run)
	report, _ := result.(Report)
	return report, err
}

// runCycle runs a GC job. beforeRepetition, unless it is nil, precedes each repetition, and its error aborts the job.
func (w *world) runCycle(arguments gc.JobArguments, beforeRepetition func() error) (api.GCReport, error) {
	leader := &metadataNode{world: w, beforeDelay: beforeRepetition}
	return runJob[api.GCReport](leader, leader.newCollector().RunJob, arguments)
}

// collectGarbage runs the first pass of a cycle with a grace period of zero, so no repetition hides what that pass does.
func (w *world) collectGarbage() {
	if _, err := w.runCycle(gc.JobArguments{IsPeriodic: true}, func() error { return errLeaderStopped }); !errors.Is(err, errLeaderStopped) {
		w.requireNoError(err)
	}
}

func (w *world) runFsck() api.FsckReport {
	leader := &metadataNode{world: w}
	report, err := runJob[api.FsckReport](leader, leader.newChecker().RunJob, api.FsckRequest{})
	w.requireNoError(err)
	w.requireNoError(fsck.NameDamagedRevisions(context.Background(), w.shards, &report))
	return report
}

func (w *world) newMonitor() *fsck.Monitor {
	leader := &metadataNode{world: w}
	return &fsck.Monitor{Checker: leader.newChecker(), Environment: leader}
}
