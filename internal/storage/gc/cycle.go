// Package gc reclaims blocks that no revision or staged page references.
//
// Safety comes from a fence, not from a delay. A cycle for epoch E first makes every shard refuse
// commits whose pins are older than E, then reads the references, and trashes a copy only if it is
// unreferenced and its stamp is below E. A commit applied before the fence is in the mark, and one
// applied after it holds pins of at least E. Cycles may therefore overlap, repeat or abort at any point.
//
// Both steps run under shard.Client.CoverShards. A child that a later split creates inherits the fence of its parent.
package gc

import (
	"context"
	"errors"
	"fmt"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/jobs"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/gc/gcpb"
	"github.com/tessera-drive/tessera/internal/storage/references"
)

// ErrSuspended is returned while the metadata may lack references that devices still hold.
var ErrSuspended = errors.New("garbage collection is suspended; run `tessera gc resume` after devices have resynchronized")

// Holder is the GC protocol of a storage node.
type Holder interface {
	Mark(context.Context, *gcpb.MarkRequest) (*gcpb.MarkResponse, error)
	Sweep(context.Context, *gcpb.Scope) (*gcpb.SweepResponse, error)
	ReclaimSpace(context.Context, *gcpb.ReclaimRequest) (*gcpb.ReclaimResponse, error)
}

// sliceTask describes the pass to which a slice belongs.
type sliceTask struct {
	HistoryID string
	// Epoch must not exceed the epoch of the control group.
	Epoch        uint64
	SkippedNodes map[string]string
	JobID        string
}

type sliceResult struct {
	Report api.GCReport
	// Deferred holds the partitions in which the pass may have left garbage.
	Deferred map[placement.PartitionID]bool
}

// collectSlice marks and sweeps the selected partitions. A shard that fails aborts it. A storage node
// that fails is skipped from then on and keeps its garbage until the next cycle.
func (c Collector) collectSlice(ctx context.Context, task sliceTask, selected map[placement.PartitionID]bool) (sliceResult, error) {
	clusterMap, err := c.Control.Refresh(ctx)
	if err != nil {
		return sliceResult{}, err
	}
	if err := checkHistory(clusterMap, task.HistoryID); err != nil {
		return sliceResult{}, jobs.NewPermanentError(err)
	}
	result := sliceResult{api.GCReport{SkippedNodes: task.SkippedNodes}, map[placement.PartitionID]bool{}}
	index := references.Index{
		List: c.NewListFunc(task.Epoch, agreeingReplicaCount), Cover: c.Shards.CoverShards, PartitionCount: len(clusterMap.Table),
		PageLength: c.PageLength, WindowLength: c.WindowLength, Selected: selected,
	}
	err = index.Walk(ctx, func(ctx context.Context, window *references.Window) error {
		return c.collectWindow(ctx, task, window, &result)
	})
	return result, err
}

// collectWindow marks every holder before it sweeps any. Otherwise a holder that has swept would
// copy the garbage back from one that has not yet condemned it.
func (c Collector) collectWindow(ctx context.Context, task sliceTask, window *references.Window, result *sliceResult) error {
	clusterMap := c.Control.Map()
	if err := checkHistory(clusterMap, task.HistoryID); err != nil {
		return err
	}
	callHolders := func(call func(Holder) error) {
		for _, nodeID := range clusterMap.Table[window.Partition].ListStoringNodes() {
			if _, isSkipped := result.Report.SkippedNodes[nodeID]; isSkipped {
				continue
			}
			if err := call(c.GetHolder(nodeID)); err != nil {
				result.Report.SkippedNodes[nodeID] = err.Error()
			}
		}
	}
	result.Report.ReferencedBlocks += uint64(len(window.Refs))
	scope := &gcpb.Scope{HistoryId: task.HistoryID, Epoch: task.Epoch, Partition: uint32(window.Partition), JobId: task.JobID}
	request := &gcpb.MarkRequest{Scope: scope, FirstHash: window.First[:], LastHash: window.Last[:], Refs: window.Refs.Pack()}
	callHolders(func(holder Holder) error {
		_, err := holder.Mark(ctx, request)
		return err
	})
	if window.IsFinal {
		callHolders(func(holder Holder) error {
			response, err := holder.Sweep(ctx, scope)
			if result.Report.TrashedCopies += response.GetTrashedCopies(); response.GetIsDeferred() {
				result.Deferred[window.Partition] = true
			}
			return err
		})
	}
	return ctx.Err()
}

// checkHistory refuses a cycle that is suspended or that began under another history.
func checkHistory(clusterMap *clustermap.Map, historyID string) error {
	if clusterMap.GCSuspended {
		return ErrSuspended
	}
	if clusterMap.HistoryID != historyID {
		return fmt.Errorf("cycle belongs to history %q, current history is %q", historyID, clusterMap.HistoryID)
	}
	return nil
}
