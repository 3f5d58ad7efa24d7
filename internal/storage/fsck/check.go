// Package fsck checks every block that a journal references against the disks of its holders, and
// names the files and revisions that damaged blocks belong to. It records the lost blocks in their shards.
package fsck

import (
	"context"
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/fsck/fsckpb"
	"github.com/tessera-drive/tessera/internal/storage/references"
)

// requestLength is the maximum number of blocks in one InspectRequest.
const requestLength = 2048

// check examines some partitions on the calling goroutine, and reads no clock.
type check struct {
	Checker
	nodes     Nodes
	indexOnly bool
	// isAutomatic is unset for an operator's check, which waits for an unreachable holder that may be restarting.
	isAutomatic bool

	checkResult
	// suspects await their second inspection.
	suspects []blockCopies
}

type checkResult struct {
	// Report lacks the revisions of its blocks.
	Report api.FsckReport
	// Findings has an entry for each partition with a damaged block.
	Findings map[placement.PartitionID]finding
}

type finding struct {
	HasLostBlocks, HasUnreachableBlocks bool
	// IsOvercounted is set if a block has copies, but not those that the map counts on.
	IsOvercounted bool
}

// blockCopies lists the nodes on which one block was found.
type blockCopies struct {
	ref            block.Ref
	valid, corrupt []*clustermap.Node
	// unreachable lists the holders that did not answer.
	unreachable []string
}

// countDomains returns the number of independent failure domains with a valid copy.
func (b blockCopies) countDomains() (count int) {
	for index, holder := range b.valid {
		if !slices.ContainsFunc(b.valid[:index], func(other *clustermap.Node) bool { return holder.SharesFailureDomain(&other.Node) }) {
			count++
		}
	}
	return count
}

func (b blockCopies) isIntact() bool {
	return len(b.corrupt) == 0 && b.countDomains() >= placement.MemberCount
}

// isLost is true only if every holder has answered.
func (b blockCopies) isLost() bool { return len(b.valid) == 0 && len(b.unreachable) == 0 }

// isOvercounted is placement.Partition.IsOvercounted for the valid copies.
func (b blockCopies) isOvercounted(clusterMap *clustermap.Map) bool {
	partition := clusterMap.Table.Locate(b.ref.Hash)
	if b.isIntact() && !slices.ContainsFunc(b.valid, func(holder *clustermap.Node) bool { return !partition.IsMember(holder.ID) }) {
		return false // The common case needs no allocation.
	}
	holderIDs := make([]string, len(b.valid))
	for index, holder := range b.valid {
		holderIDs[index] = holder.ID
	}
	return len(holderIDs) > 0 && partition.IsOvercounted(holderIDs, clusterMap.GetLiveness)
}

// isSound reports whether copies need no finding. Only the automatic check compares them with the map's count.
func (c *check) isSound(copies blockCopies) bool {
	return copies.isIntact() && (!c.isAutomatic || !copies.isOvercounted(c.Control.Map()))
}

func (c Checker) newCheck(nodes Nodes) *check {
	return &check{Checker: c, nodes: nodes, checkResult: checkResult{newReport(), map[placement.PartitionID]finding{}}}
}

// findDamage fails if a shard does not answer. An unreachable storage node is skipped.
func (c *check) findDamage(ctx context.Context, selected map[placement.PartitionID]bool) error {
	if err := c.newIndex(c.NewListFunc(0, 1), selected).Walk(ctx, c.checkWindow); err != nil {
		return err
	}
	return c.confirmDamage(ctx, c.suspects)
}

func (c *check) newIndex(list references.ListFunc, selected map[placement.PartitionID]bool) references.Index {
	return references.Index{
		List: list, Cover: c.Shards.CoverShards, PartitionCount: len(c.Control.Map().Table), Selected: selected,
		PageLength: references.DefaultPageLength, WindowLength: references.DefaultWindowLength,
	}
}

func newBlockCopies(refs block.List) []blockCopies {
	blocks := make([]blockCopies, len(refs))
	for index, ref := range refs {
		blocks[index].ref = ref
	}
	return blocks
}

func listRefs(blocks []blockCopies) block.List {
	refs := make(block.List, len(blocks))
	for index, copies := range blocks {
		refs[index] = copies.ref
	}
	return refs
}

// checkWindow collects the suspects of many windows, so that they share the queries of the shards.
func (c *check) checkWindow(ctx context.Context, window *references.Window) error {
	blocks := newBlockCopies(window.Refs)
	c.locateCopies(ctx, window.Partition, blocks)
	var batch []blockCopies
	c.Report.CheckedBlocks += uint64(len(blocks))
	for _, copies := range blocks {
		if c.isSound(copies) {
			c.countCopies(copies)
		} else {
			c.suspects = append(c.suspects, copies)
		}
	}
	if len(c.suspects) >= requestLength {
		batch, c.suspects = c.suspects, nil
	}
	return c.confirmDamage(ctx, batch)
}

func (c *check) countCopies(copies blockCopies) {
	for _, holder := range copies.valid {
		c.Report.CopiesByDomain[holder.Domain]++
	}
}

// confirmDamage inspects suspects again and then rereads their references. That excludes blocks
// that moved between nodes, or were purged and collected, during the first inspection.
func (c *check) confirmDamage(ctx context.Context, suspects []blockCopies) error {
	table := c.Control.Map().Table
	for remaining := suspects; len(remaining) > 0; {
		partition := table.Locate(remaining[0].ref.Hash).ID
		count := slices.IndexFunc(remaining, func(copies blockCopies) bool { return table.Locate(copies.ref.Hash).ID != partition })
		if count < 0 {
			count = len(remaining)
		}
		c.locateCopies(ctx, partition, remaining[:count])
		for c.waitForHolders(ctx, remaining[:count]) {
			c.locateCopies(ctx, partition, remaining[:count])
		}
		remaining = remaining[count:]
	}
	for _, copies := range suspects {
		c.countCopies(copies)
	}
	for batch := range slices.Chunk(slices.DeleteFunc(suspects, c.isSound), requestLength) {
		isReferenced, err := c.findReferenced(ctx, listRefs(batch))
		if err != nil {
			return err
		}
		damaged := slices.DeleteFunc(batch, func(copies blockCopies) bool { return !isReferenced[copies.ref.Hash] })
		c.recordDamage(damaged)
		// The blocks that a restore has yet to write are not lost.
		lost := slices.DeleteFunc(damaged, func(copies blockCopies) bool { return !copies.isLost() })
		if len(lost) > 0 && c.Control.Map().GetPendingRestore() == "" {
			if err := c.recordInShards(ctx, listRefs(lost), true); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// waitForHolders reports whether blocks lack copies that an unreachable node may have, and that node is worth asking again.
func (c *check) waitForHolders(ctx context.Context, blocks []blockCopies) bool {
	index := slices.IndexFunc(blocks, func(copies blockCopies) bool { return copies.countDomains() < placement.MemberCount })
	return index >= 0 && !c.isAutomatic && c.nodes.WaitForNodes(ctx, blocks[index].unreachable)
}

func (c *check) findReferenced(ctx context.Context, refs block.List) (isReferenced map[block.Hash]bool, err error) {
	isReferenced = map[block.Hash]bool{}
	return isReferenced, c.Shards.VisitShards(ctx, func(ctx context.Context, shardIndex int) error {
		referenced, err := c.Shards.FilterReferencedBlocks(ctx, shardIndex, refs)
		if err != nil {
			return fmt.Errorf("reread %d references in shard %d: %w", len(refs), shardIndex, err)
		}
		for _, ref := range referenced {
			isReferenced[ref.Hash] = true
		}
		return nil
	})
}

// locateCopies replaces the valid copies of blocks and adds to the corrupt ones. Members are asked
// last, because a handoff moves copies toward them.
func (c *check) locateCopies(ctx context.Context, partition placement.PartitionID, blocks []blockCopies) {
	if len(blocks) == 0 {
		return
	}
	valid := make([]*clustermap.Node, placement.MemberCount*len(blocks))
	for index := range blocks {
		blocks[index].valid = valid[index*placement.MemberCount:][:0:placement.MemberCount]
	}
	clusterMap := c.Control.Map()
	var unreachable []string
	for _, nodeID := range slices.Backward(clusterMap.Table[partition].Holders()) {
		if err := c.inspectNode(ctx, clusterMap.Nodes[nodeID], blocks); err != nil {
			unreachable, c.Report.SkippedNodes[nodeID] = append(unreachable, nodeID), err.Error()
		}
	}
	for index := range blocks {
		blocks[index].unreachable = unreachable
	}
}

func (c *check) inspectNode(ctx context.Context, holder *clustermap.Node, blocks []blockCopies) error {
	isHolder := func(other *clustermap.Node) bool { return other.ID == holder.ID }
	for len(blocks) > 0 {
		request := &fsckpb.InspectRequest{IndexOnly: c.indexOnly}
		requested := blocks[:min(len(blocks), requestLength)]
		for _, copies := range requested {
			request.Refs = copies.ref.AppendPacked(request.Refs)
		}
		response, err := c.nodes.Inspect(ctx, holder.ID, request)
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

func (c *check) recordDamage(damaged []blockCopies) {
	addition := api.FsckReport{Damaged: len(damaged) > 0}
	for _, copies := range damaged {
		addition.CorruptCopies += uint64(len(copies.corrupt))
		clusterMap := c.Control.Map()
		partition := clusterMap.Table.Locate(copies.ref.Hash).ID
		found := c.Findings[partition]
		switch domainCount := copies.countDomains(); {
		case copies.isLost():
			addition.LostBlocks++
			found.HasLostBlocks = true
		case domainCount == 0:
			addition.UnreachableBlocks++
			found.HasUnreachableBlocks = true
		case domainCount < placement.MemberCount:
			addition.UnderReplicatedBlocks++
		}
		found.IsOvercounted = found.IsOvercounted || copies.isOvercounted(clusterMap)
		c.Findings[partition] = found
		addition.Blocks = append(addition.Blocks, api.FsckBlock{
			Hash: copies.ref.Hash.String(), ValidCopies: describeCopies(copies.valid),
			CorruptCopies: describeCopies(copies.corrupt), UnreachableNodes: copies.unreachable, Revisions: []api.FsckRevision{},
		})
	}
	mergeReport(&c.Report, addition)
}
