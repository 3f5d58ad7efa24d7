// Package gc reclaims blocks that no revision or staged page references.
//
// Safety comes from a fence, not from a delay. A cycle for epoch E first makes every shard refuse
// commits whose pins are older than E, then reads the references, and trashes a copy only if it is
// unreferenced and its stamp is below E. A commit applied before the fence is in the mark, and one
// applied after it holds pins of at least E. Cycles may therefore overlap, repeat or abort at any point.
package gc

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/gc/gcpb"
	"github.com/tessera-drive/tessera/internal/placement"
	"github.com/tessera-drive/tessera/internal/references"
	"github.com/tessera-drive/tessera/internal/shard"
)

// ErrSuspended is returned while the metadata may lack references that devices still hold.
var ErrSuspended = errors.New("garbage collection is suspended; run `tessera gc resume` after devices have resynchronized")

// Holder is the GC protocol of a storage node. *Sweeper implements it.
type Holder interface {
	Mark(context.Context, *gcpb.MarkRequest) (*gcpb.MarkResponse, error)
	Sweep(context.Context, *gcpb.Scope) (*gcpb.SweepResponse, error)
}

// Cycle is the fence, mark and sweep of one epoch. It reads no clock, and with one worker it starts
// no goroutine.
type Cycle struct {
	HistoryID string
	// Epoch must not exceed the epoch of the control group.
	Epoch             uint64
	ExpirePagesBefore time.Time
	GetMap            func() *control.Map
	Shards            *shard.Client
	GetHolder         func(nodeID string) Holder
	WorkerCount       int
	PageLength        int
	WindowLength      int

	mu         sync.Mutex
	report     api.GCReport
	firstEpoch uint64
	// deferred holds the partitions in which the last pass may have left garbage.
	deferred map[placement.PartitionID]bool
}

// Run executes the cycle. A shard that fails aborts it. A storage node that fails is skipped from
// then on and keeps its garbage until the next cycle.
func (c *Cycle) Run(ctx context.Context) (api.GCReport, error) {
	c.report, c.firstEpoch = api.GCReport{SkippedNodes: map[string]string{}}, c.Epoch
	return c.runPass(ctx, nil)
}

// Repeat collects the deferred partitions under a later epoch, and returns the totals since Run.
func (c *Cycle) Repeat(ctx context.Context, epoch uint64) (api.GCReport, error) {
	c.Epoch = epoch
	return c.runPass(ctx, c.deferred)
}

// runPass collects the selected partitions, or all of them if selected is nil.
func (c *Cycle) runPass(ctx context.Context, selected map[placement.PartitionID]bool) (api.GCReport, error) {
	clusterMap := c.GetMap()
	c.report.Epoch, c.deferred = c.Epoch, map[placement.PartitionID]bool{}
	for shardIndex := range clusterMap.ShardCount() {
		if err := c.Shards.ExpirePages(ctx, shardIndex, c.ExpirePagesBefore); err != nil {
			return c.report, fmt.Errorf("expire pages of shard %d: %w", shardIndex, err)
		}
		if err := c.Shards.RaiseFence(ctx, shardIndex, c.Epoch); err != nil {
			return c.report, fmt.Errorf("fence shard %d at epoch %d: %w", shardIndex, c.Epoch, err)
		}
	}
	index := references.Index{
		List: func(ctx context.Context, shardIndex int, from block.Hash, limit int) (block.List, bool, error) {
			return c.Shards.ListReferences(ctx, shardIndex, c.Epoch, from, limit)
		},
		ShardCount: clusterMap.ShardCount(), PartitionCount: len(clusterMap.Table),
		PageLength: c.PageLength, WindowLength: c.WindowLength, Selected: selected,
	}
	var referencedBlocks atomic.Uint64
	err := index.Walk(ctx, c.WorkerCount, func(ctx context.Context, window *references.Window) error {
		referencedBlocks.Add(uint64(len(window.Refs)))
		return c.collectWindow(ctx, window)
	})
	c.report.DeferredPartitions = len(c.deferred)
	if selected == nil {
		c.report.ReferencedBlocks = referencedBlocks.Load()
	}
	return c.report, err
}

// collectWindow marks every holder before it sweeps any. Otherwise a holder that has swept would
// copy the garbage back from one that has not yet condemned it.
func (c *Cycle) collectWindow(ctx context.Context, window *references.Window) error {
	clusterMap := c.GetMap()
	if err := checkHistory(clusterMap, c.HistoryID); err != nil {
		return err
	}
	scope := &gcpb.Scope{HistoryId: c.HistoryID, Epoch: c.Epoch, Partition: uint32(window.Partition)}
	request := &gcpb.MarkRequest{Scope: scope, FirstHash: window.First[:], LastHash: window.Last[:], Refs: window.Refs.Pack()}
	c.callHolders(clusterMap, window, func(holder Holder) error {
		_, err := holder.Mark(ctx, request)
		return err
	})
	if window.IsFinal {
		c.callHolders(clusterMap, window, func(holder Holder) error {
			response, err := holder.Sweep(ctx, scope)
			c.mu.Lock()
			defer c.mu.Unlock()
			c.report.TrashedCopies += response.GetTrashedCopies()
			if response.GetIsDeferred() {
				c.deferred[window.Partition] = true
			}
			return err
		})
	}
	return ctx.Err()
}

func (c *Cycle) callHolders(clusterMap *control.Map, window *references.Window, call func(Holder) error) {
	for _, nodeID := range clusterMap.Table[window.Partition].Holders() {
		c.mu.Lock()
		_, isSkipped := c.report.SkippedNodes[nodeID]
		c.mu.Unlock()
		if isSkipped {
			continue
		}
		if err := call(c.GetHolder(nodeID)); err != nil {
			c.mu.Lock()
			c.report.SkippedNodes[nodeID] = err.Error()
			c.mu.Unlock()
		}
	}
}

// checkHistory refuses a cycle that is suspended or that began under another history.
func checkHistory(clusterMap *control.Map, historyID string) error {
	if clusterMap.GCSuspended {
		return ErrSuspended
	}
	if clusterMap.HistoryID != historyID {
		return fmt.Errorf("cycle belongs to history %q, current history is %q", historyID, clusterMap.HistoryID)
	}
	return nil
}
