package fsck

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/storage/references"
)

// maxAlarmFiles bounds the file names in the cluster map.
const maxAlarmFiles = 20

// reviewLosses forgets the recorded blocks that have a valid copy again or no reference, and
// summarizes the rest. It reads the copies, because a restart returns a corrupt one to the index.
func (m *Monitor) reviewLosses(ctx context.Context, previous *clustermap.LossSummary) (*clustermap.LossSummary, error) {
	check, summary := m.newCheck(m.NewNodes()), &clustermap.LossSummary{}
	var pending []blockCopies
	var sample []block.Hash
	reviewPending := func() error {
		isReferenced, err := check.findReferenced(ctx, listRefs(pending))
		var recovered block.List
		var suspects []placement.PartitionID
		for _, copies := range pending {
			if len(copies.valid) > 0 {
				suspects = append(suspects, m.Control.Map().Table.Locate(copies.ref.Hash).ID)
			}
			if len(copies.valid) > 0 || !isReferenced[copies.ref.Hash] {
				recovered = append(recovered, copies.ref)
				continue
			}
			summary.BlockCount++
			summary.Digest ^= binary.BigEndian.Uint64(copies.ref.Hash[:])
			if len(sample) < api.MaxFsckBlocks {
				sample = append(sample, copies.ref.Hash)
			}
		}
		// The map's count does not cover a block that was lost, which may have a single copy.
		if err == nil && len(suspects) > 0 {
			err = m.Control.ReportSuspects(ctx, slices.Compact(suspects))
		}
		if pending = nil; err != nil {
			return err
		}
		return m.recordInShards(ctx, recovered, false)
	}
	listLost := func(ctx context.Context, shardIndex int, from, _ block.Hash, limit int) (block.List, bool, error) {
		return m.Shards.ListLostBlocks(ctx, shardIndex, from, limit)
	}
	err := check.newIndex(listLost, nil).Walk(ctx, func(ctx context.Context, window *references.Window) error {
		blocks := newBlockCopies(window.Refs)
		check.locateCopies(ctx, window.Partition, blocks)
		if pending = append(pending, blocks...); len(pending) < requestLength {
			return nil
		}
		return reviewPending()
	})
	if err == nil && len(pending) > 0 {
		err = reviewPending()
	}
	if err != nil || summary.Digest == previous.GetDigest() {
		return previous, err
	}
	return summary, m.Shards.CoverShards(ctx, func(ctx context.Context, routes routing.Table) error {
		return m.nameFiles(ctx, routes, summary, sample)
	})
}

// nameFiles lists in summary the first files that use a block of sample.
func (m *Monitor) nameFiles(ctx context.Context, routes routing.Table, summary *clustermap.LossSummary, sample []block.Hash) error {
	summary.Files, summary.HasMoreFiles = nil, uint64(len(sample)) < summary.BlockCount
	for _, shardIndex := range routes.ListShards() {
		if len(summary.Files) > maxAlarmFiles {
			break
		}
		uses, err := m.Shards.FindRevisions(ctx, shardIndex, sample, api.MaxFsckRevisions)
		if err != nil {
			return fmt.Errorf("find revisions of %d lost blocks in shard %d: %w", len(sample), shardIndex, err)
		}
		summary.HasMoreFiles = summary.HasMoreFiles || len(uses) == api.MaxFsckRevisions
		for _, use := range uses {
			if name := fmt.Sprintf("%q", use.NamespaceName+":"+use.Path); len(summary.Files) <= maxAlarmFiles && !slices.Contains(summary.Files, name) {
				summary.Files = append(summary.Files, name)
			}
		}
	}
	if len(summary.Files) > maxAlarmFiles {
		summary.Files, summary.HasMoreFiles = summary.Files[:maxAlarmFiles], true
	}
	return nil
}
