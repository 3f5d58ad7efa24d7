package shard

import (
	"context"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// FilterReferencedBlocks returns those of refs that a revision or staged page of shard references.
func (c *Client) FilterReferencedBlocks(ctx context.Context, shard int, refs block.List) (block.List, error) {
	answer, err := c.queryWithCoverage(ctx, shard, &journalpb.Query{Type: journalpb.Query_FILTER_REFERENCED_BLOCKS, Blocks: refs.Pack()})
	if err != nil {
		return nil, err
	}
	return block.UnpackList(answer.Blocks)
}

// RecordLostBlocks records in shard that refs have no valid copy or, unless areLost, that they have one again.
func (c *Client) RecordLostBlocks(ctx context.Context, shard int, refs block.List, areLost bool) error {
	for page := range slices.Chunk(refs, block.PageLength) {
		record := &journalpb.RecordLostBlocks{Recovered: page.Pack()}
		if areLost {
			record = &journalpb.RecordLostBlocks{Lost: record.Recovered}
		}
		if _, err := c.executeWithCoverage(ctx, shard, &journalpb.Command{Action: &journalpb.Command_RecordLostBlocks{RecordLostBlocks: record}}); err != nil {
			return err
		}
	}
	return nil
}

// ListLostBlocks returns at most limit of the blocks that shard records as lost, in hash order from startHash (inclusive).
func (c *Client) ListLostBlocks(ctx context.Context, shard int, startHash block.Hash, limit int) (blocks block.List, hasMore bool, err error) {
	answer, err := c.queryWithCoverage(ctx, shard, &journalpb.Query{Type: journalpb.Query_LIST_LOST_BLOCKS, Hashes: startHash[:], Limit: clampToUint32(limit)})
	if err != nil {
		return nil, false, err
	}
	blocks, err = block.UnpackList(answer.Blocks)
	return blocks, answer.HasMore, err
}

// ListLostRanges returns the next lost blocks of the namespace's current files, from start on.
func (c *Client) ListLostRanges(ctx context.Context, scope Scope, start api.FilePosition) (api.LostRanges, error) {
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{Type: journalpb.Query_LIST_LOST_RANGES, FileId: uint64(start.FileID), Offset: start.Offset})
	if err != nil {
		return api.LostRanges{}, err
	}
	page := api.LostRanges{Ranges: []api.LostRange{}}
	for _, compact := range answer.LostRanges {
		ref := block.UnpackRef(compact.Block)
		page.Ranges = append(page.Ranges, api.LostRange{FileID: api.FileID(compact.FileId), Offset: compact.Offset, Path: compact.Path, Hash: ref.Hash, Size: ref.Size})
	}
	if next := answer.NextLostRange; next != nil {
		page.Next = &api.FilePosition{FileID: api.FileID(next.FileId), Offset: next.Offset}
	}
	return page, nil
}
