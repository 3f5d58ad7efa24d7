package fsck

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/jobs"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/storage/fsck/fsckpb"
	"github.com/tessera-drive/tessera/internal/storage/references"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// JobKind names the jobs of Checker.RunJob, whose arguments are an api.FsckRequest.
const JobKind = "fsck"

// MethodCheckSlice is served by metadata nodes.
const MethodCheckSlice rpc.Method = 622

const rememberedJobCount = 16

// Control is the part of *agent.Client that checks use.
type Control interface {
	Map() *clustermap.Map
	Refresh(ctx context.Context) (*clustermap.Map, error)
	ReportSuspects(ctx context.Context, partitions []placement.PartitionID) error
	ReportLosses(ctx context.Context, summary *clustermap.LossSummary, checked []placement.PartitionID, mapVersion uint64) error
	ReportVerified(ctx context.Context, partition placement.PartitionID, version uint64) error
	ExpirePins(ctx context.Context) error
}

// Nodes calls the storage nodes for one check.
type Nodes interface {
	// Inspect calls the Inspector of a storage node.
	Inspect(ctx context.Context, nodeID string, request *fsckpb.InspectRequest) (*fsckpb.InspectResponse, error)
	// WaitForNodes reports after a delay that one of the unreachable nodeIDs may have returned, or false at once.
	WaitForNodes(ctx context.Context, nodeIDs []string) bool
}

// Checker holds what checks need on one metadata node.
type Checker struct {
	Control Control
	Shards  *shard.Client
	// NewListFunc is references.Reader.NewListFunc.
	NewListFunc func(minFence uint64, replicaCount int) references.ListFunc
	NewNodes    func() Nodes
}

// NewChecker returns the Checker of a metadata node.
func NewChecker(controlClient Control, reader *references.Reader) Checker {
	return Checker{
		Control: controlClient, Shards: reader.Shards, NewListFunc: reader.NewListFunc,
		NewNodes: func() Nodes { return newNodeCaller(reader.Pool, controlClient.Map) },
	}
}

type sliceTask struct {
	JobID     string
	IndexOnly bool
	// IsAutomatic marks a slice of the Monitor, which waits for no node.
	IsAutomatic bool
}

// RunJob is the jobs.Kind of a check. Its result is an api.FsckReport for NameDamagedRevisions.
// If it finds lost blocks, their shards list them and the cluster is unhealthy by the time it returns.
func (c Checker) RunJob(ctx context.Context, run *jobs.Run) (any, error) {
	var request api.FsckRequest
	report := newReport()
	isResumed, err := run.Load(&request, &report)
	if err != nil {
		return nil, err
	}
	if !isResumed {
		run.BeginPass(func(placement.PartitionID) bool { return true }, func() {})
	}
	err = jobs.Distribute(ctx, run, MethodCheckSlice,
		func() sliceTask { return sliceTask{JobID: run.GetID(), IndexOnly: request.Quick} },
		func(result checkResult) { mergeReport(&report, result.Report) })
	if err == nil {
		err = addDamagedRecords(ctx, c.Shards, &report)
	}
	return report, err
}

// NewSliceHandler returns the handler of MethodCheckSlice, which works on the checks of any leader.
func (c Checker) NewSliceHandler() jobs.SliceHandler {
	// The slices of a job share their wait for an absent node.
	nodesByJob, _ := lru.New[string, Nodes](rememberedJobCount) // It fails only for a length below 1.
	return jobs.NewSliceHandler(func(ctx context.Context, task sliceTask, selected map[placement.PartitionID]bool) (checkResult, error) {
		if _, err := c.Control.Refresh(ctx); err != nil {
			return checkResult{}, err
		}
		running := c.newCheck(c.NewNodes())
		running.indexOnly, running.isAutomatic = task.IndexOnly, task.IsAutomatic
		if task.IsAutomatic {
			err := running.findDamage(ctx, selected)
			return checkResult{Findings: running.Findings}, err
		}
		if existing, isFound, _ := nodesByJob.PeekOrAdd(task.JobID, running.nodes); isFound {
			running.nodes = existing
		}
		err := running.findDamage(ctx, selected)
		var suspects []placement.PartitionID
		for partition, found := range running.Findings {
			if found.HasLostBlocks {
				suspects = append(suspects, partition)
			}
		}
		if err == nil && len(suspects) > 0 {
			err = c.Control.ReportSuspects(ctx, suspects)
		}
		return running.checkResult, err
	})
}
