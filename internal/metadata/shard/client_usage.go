package shard

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/externalsort"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// A sort key is a packed block reference followed by one of these, so that the first key of a block says whether it is current.
const (
	suffixCurrent byte = iota
	suffixOther
)

// MeasureUsage scans the revisions of a namespace in bounded memory. It requires a member or Scope.IsAdministrator.
// The result may include some of the commits that are applied during the call.
func (c *Client) MeasureUsage(ctx context.Context, scope Scope) (api.Usage, error) {
	summary, err := c.GetSummary(ctx, scope)
	if err != nil {
		return api.Usage{}, err
	}
	usage := api.Usage{Namespace: summary.ID, Name: summary.Name, QuotaBytes: summary.QuotaBytes}
	var sorter externalsort.Sorter
	defer sorter.Close()
	for position := new(journalpb.BlockScanPosition); position != nil; {
		query := &journalpb.Query{Type: journalpb.Query_SCAN_BLOCKS, ScanPosition: position}
		answer, err := c.queryNamespace(ctx, scope, query)
		if err != nil {
			return usage, err
		}
		scan := answer.GetBlockScan()
		if err := cmp.Or(addSortKeys(&sorter, scan.GetCurrentBlocks(), suffixCurrent), addSortKeys(&sorter, scan.GetOtherBlocks(), suffixOther)); err != nil {
			return usage, err
		}
		usage.FileCount += int64(scan.GetFileCount())
		position, scope.HistoryID = scan.GetNextPosition(), query.HistoryId
	}
	table, err := sorter.Finish(ctx)
	if err != nil {
		return usage, err
	}
	var previousHash []byte
	for key := range table.Scan(nil, nil) {
		if hash := key[:block.HashSize]; !bytes.Equal(hash, previousHash) {
			size := int64(block.UnpackRef(key).Size)
			if previousHash, usage.TotalBytes = append(previousHash[:0], hash...), usage.TotalBytes+size; key[block.PackedRefSize] == suffixCurrent {
				usage.CurrentBytes += size
			}
		}
	}
	usage.HistoricalBytes = usage.TotalBytes - usage.CurrentBytes
	return usage, table.Err()
}

func addSortKeys(sorter *externalsort.Sorter, packed []byte, suffix byte) error {
	key := make([]byte, 0, block.PackedRefSize+1)
	for ref := range slices.Chunk(packed, block.PackedRefSize) {
		if err := sorter.Add(append(append(key, ref...), suffix), nil); err != nil {
			return err
		}
	}
	return nil
}

// FindUncommittedBlocks is FindMissingBlocks that, under a quota, also returns the blocks that only staged pages reference.
func (c *Client) FindUncommittedBlocks(ctx context.Context, scope Scope, blocks block.List) ([]block.Hash, error) {
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{Type: journalpb.Query_FIND_MISSING_BLOCKS, Blocks: blocks.Pack(), IncludesStaged: true})
	return journalpb.UnpackHashes(answer.GetHashes()), err
}
