// Package fsck checks every block that a journal references against the disks of its holders, and
// names the files and revisions that damaged blocks belong to. It changes no metadata.
package fsck

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/fsck/fsckpb"
	"github.com/tessera-drive/tessera/internal/placement"
	"github.com/tessera-drive/tessera/internal/references"
	"github.com/tessera-drive/tessera/internal/shard"
)

// requestLength is the maximum number of blocks in one InspectRequest.
const requestLength = 2048

// Check is one run of fsck. It reads no clock, and with one worker it starts no goroutine.
type Check struct {
	Shards *shard.Client
	GetMap func() *control.Map
	// Inspect calls the Inspector of a storage node.
	Inspect     func(ctx context.Context, nodeID string, request *fsckpb.InspectRequest) (*fsckpb.InspectResponse, error)
	IndexOnly   bool
	WorkerCount int

	index references.Index

	mu     sync.Mutex
	report api.FsckReport
	// damaged holds the api.MaxFsckBlocks blocks with the fewest valid copies.
	damaged []blockCopies
}

// blockCopies lists the nodes on which one block was found.
type blockCopies struct {
	ref            block.Ref
	valid, corrupt []*control.Node
}

// countDomains returns the number of independent failure domains with a valid copy.
func (b blockCopies) countDomains() (count int) {
	for index, holder := range b.valid {
		if !slices.ContainsFunc(b.valid[:index], func(other *control.Node) bool { return holder.SharesFailureDomain(&other.Node) }) {
			count++
		}
	}
	return count
}

func (b blockCopies) isIntact() bool {
	return len(b.corrupt) == 0 && b.countDomains() >= placement.MemberCount
}

// Run checks all blocks. It fails if a shard does not answer; an unreachable storage node is skipped.
func (c *Check) Run(ctx context.Context) (api.FsckReport, error) {
	c.report = api.FsckReport{CopiesByDomain: map[string]uint64{}, SkippedNodes: map[string]string{}, Blocks: []api.FsckBlock{}}
	// Workers beyond minWorkerCount share the memory of those.
	lengthDivisor := max(1, c.WorkerCount/minWorkerCount)
	c.index = references.Index{
		List: func(ctx context.Context, shardIndex int, from block.Hash, limit int) (block.List, bool, error) {
			return c.Shards.ListReferences(ctx, shardIndex, 0, from, limit)
		},
		ShardCount: c.Shards.ShardCount(), PartitionCount: len(c.GetMap().Table),
		PageLength: references.DefaultPageLength / lengthDivisor, WindowLength: references.DefaultWindowLength / lengthDivisor,
	}
	if err := c.index.Walk(ctx, c.WorkerCount, c.checkWindow); err != nil {
		return api.FsckReport{}, err
	}
	if err := c.describeDamage(ctx); err != nil {
		return api.FsckReport{}, err
	}
	return c.report, nil
}

func (c *Check) checkWindow(ctx context.Context, window *references.Window) error {
	blocks := make([]blockCopies, len(window.Refs))
	for index, ref := range window.Refs {
		blocks[index].ref = ref
	}
	c.locateCopies(ctx, window.Partition, blocks)
	c.mu.Lock()
	c.report.CheckedBlocks += uint64(len(blocks))
	for _, copies := range blocks {
		for _, holder := range copies.valid {
			c.report.CopiesByDomain[holder.Domain]++
		}
	}
	c.mu.Unlock()
	damaged, err := c.confirmDamage(ctx, window.Partition, slices.DeleteFunc(blocks, blockCopies.isIntact))
	if err != nil {
		return err
	}
	c.recordDamage(damaged)
	return ctx.Err()
}

// confirmDamage inspects suspects again and then rereads their references. That excludes blocks
// that moved between nodes, or were purged and collected, during the first inspection.
func (c *Check) confirmDamage(ctx context.Context, partition placement.PartitionID, suspects []blockCopies) (damaged []blockCopies, err error) {
	c.locateCopies(ctx, partition, suspects)
	var window *references.Window
	for _, copies := range slices.DeleteFunc(suspects, blockCopies.isIntact) {
		if window == nil || !window.Covers(copies.ref.Hash) {
			if window, err = c.index.ReadWindow(ctx, copies.ref.Hash); err != nil {
				return nil, err
			}
		}
		if window.Contains(copies.ref.Hash) {
			damaged = append(damaged, copies)
		}
	}
	return damaged, nil
}

// locateCopies replaces the valid copies of blocks and adds to the corrupt ones. Members are asked
// last, because a handoff moves copies toward them.
func (c *Check) locateCopies(ctx context.Context, partition placement.PartitionID, blocks []blockCopies) {
	for index := range blocks {
		blocks[index].valid = make([]*control.Node, 0, placement.MemberCount)
	}
	clusterMap := c.GetMap()
	for _, nodeID := range slices.Backward(clusterMap.Table[partition].Holders()) {
		c.mu.Lock()
		_, isSkipped := c.report.SkippedNodes[nodeID]
		c.mu.Unlock()
		if isSkipped {
			continue
		}
		if err := c.inspectNode(ctx, clusterMap.Nodes[nodeID], blocks); err != nil {
			c.mu.Lock()
			c.report.SkippedNodes[nodeID] = err.Error()
			c.mu.Unlock()
		}
	}
}

func (c *Check) inspectNode(ctx context.Context, holder *control.Node, blocks []blockCopies) error {
	isHolder := func(other *control.Node) bool { return other.ID == holder.ID }
	for len(blocks) > 0 {
		request := &fsckpb.InspectRequest{IndexOnly: c.IndexOnly}
		requested := blocks[:min(len(blocks), requestLength)]
		for _, copies := range requested {
			request.Refs = copies.ref.AppendPacked(request.Refs)
		}
		response, err := c.Inspect(ctx, holder.ID, request)
		if err != nil {
			return err
		}
		if len(response.States) == 0 || len(response.States) > len(requested) {
			return fmt.Errorf("received %d states for %d blocks", len(response.States), len(requested))
		}
		for index, state := range response.States {
			copies := &blocks[index]
			if state == fsckpb.CopyState_COPY_STATE_VALID {
				copies.valid = append(copies.valid, holder)
			} else if state == fsckpb.CopyState_COPY_STATE_CORRUPT && !slices.ContainsFunc(copies.corrupt, isHolder) {
				copies.corrupt = append(copies.corrupt, holder)
			}
		}
		blocks = blocks[len(response.States):]
	}
	return nil
}

func (c *Check) recordDamage(damaged []blockCopies) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, copies := range damaged {
		c.report.Damaged = true
		c.report.CorruptCopies += uint64(len(copies.corrupt))
		if domainCount := copies.countDomains(); domainCount == 0 {
			c.report.LostBlocks++
		} else if domainCount < placement.MemberCount {
			c.report.UnderReplicatedBlocks++
		}
	}
	c.damaged = append(c.damaged, damaged...)
	slices.SortFunc(c.damaged, func(a, b blockCopies) int {
		return cmp.Or(len(a.valid)-len(b.valid), references.CompareHashes(a.ref.Hash, b.ref.Hash))
	})
	if len(c.damaged) > api.MaxFsckBlocks {
		c.damaged, c.report.Truncated = c.damaged[:api.MaxFsckBlocks], true
	}
}

// describeDamage fills report.Blocks. Lost blocks are looked up first, so that the limit on
// revisions omits those of repairable blocks.
func (c *Check) describeDamage(ctx context.Context) error {
	hashes := make([]block.Hash, len(c.damaged))
	for index, copies := range c.damaged {
		hashes[index] = copies.ref.Hash
		c.report.Blocks = append(c.report.Blocks, api.FsckBlock{
			Hash: copies.ref.Hash.String(), ValidCopies: describeCopies(copies.valid),
			CorruptCopies: describeCopies(copies.corrupt), Revisions: []api.FsckRevision{},
		})
	}
	lostCount, limit := min(c.report.LostBlocks, uint64(len(hashes))), api.MaxFsckRevisions
	for _, group := range [][]block.Hash{hashes[:lostCount], hashes[lostCount:]} {
		for shardIndex := 0; shardIndex < c.index.ShardCount && len(group) > 0 && limit > 0; shardIndex++ {
			uses, err := c.Shards.FindRevisions(ctx, shardIndex, group, limit)
			if err != nil {
				return fmt.Errorf("find revisions of %d damaged blocks in shard %d: %w", len(group), shardIndex, err)
			}
			limit -= len(uses)
			for _, use := range uses {
				if index := slices.Index(hashes, use.Hash); index >= 0 {
					c.report.Blocks[index].Revisions = append(c.report.Blocks[index].Revisions, api.FsckRevision{
						Namespace: use.Namespace, NamespaceName: use.NamespaceName, Path: use.Path, FileID: use.FileID, Revision: use.Revision,
					})
				}
			}
		}
	}
	c.report.Truncated = c.report.Truncated || limit <= 0
	return nil
}

func describeCopies(holders []*control.Node) []api.FsckCopy {
	copies := make([]api.FsckCopy, len(holders))
	for index, holder := range holders {
		copies[index] = api.FsckCopy{Node: holder.ID, Domain: holder.Domain}
	}
	return copies
}
