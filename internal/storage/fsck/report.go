package fsck

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func newReport() api.FsckReport {
	return api.FsckReport{CopiesByDomain: map[string]uint64{}, SkippedNodes: map[string]string{}, Blocks: []api.FsckBlock{}}
}

func mergeReport(total *api.FsckReport, addition api.FsckReport) {
	total.CheckedBlocks += addition.CheckedBlocks
	total.LostBlocks += addition.LostBlocks
	total.UnreachableBlocks += addition.UnreachableBlocks
	total.UnderReplicatedBlocks += addition.UnderReplicatedBlocks
	total.CorruptCopies += addition.CorruptCopies
	for domain, count := range addition.CopiesByDomain {
		total.CopiesByDomain[domain] += count
	}
	maps.Copy(total.SkippedNodes, addition.SkippedNodes)
	total.Blocks = append(total.Blocks, addition.Blocks...)
	slices.SortFunc(total.Blocks, func(a, b api.FsckBlock) int {
		return cmp.Or(len(a.ValidCopies)-len(b.ValidCopies), len(a.UnreachableNodes)-len(b.UnreachableNodes), cmp.Compare(a.Hash, b.Hash))
	})
	total.Damaged = total.Damaged || addition.Damaged
	total.Truncated = total.Truncated || addition.Truncated || len(total.Blocks) > api.MaxFsckBlocks
	total.Blocks = total.Blocks[:min(len(total.Blocks), api.MaxFsckBlocks)]
}

// NameDamagedRevisions fills the revisions of report.Blocks. Lost blocks are looked up first, so that
// the limit on revisions omits those of repairable blocks.
func NameDamagedRevisions(ctx context.Context, shards *shard.Client, report *api.FsckReport) error {
	if len(report.Blocks) == 0 {
		return nil
	}
	return shards.CoverShards(ctx, func(ctx context.Context, routes routing.Table) error {
		return nameRevisions(ctx, shards, routes, report)
	})
}

func nameRevisions(ctx context.Context, shards *shard.Client, routes routing.Table, report *api.FsckReport) error {
	hashes, indexByHash := make([]block.Hash, len(report.Blocks)), map[block.Hash]int{}
	for index, damaged := range report.Blocks {
		if err := hashes[index].UnmarshalText([]byte(damaged.Hash)); err != nil {
			return err
		}
		indexByHash[hashes[index]], report.Blocks[index].Revisions = index, damaged.Revisions[:0]
	}
	lostCount, limit := min(report.LostBlocks, uint64(len(hashes))), api.MaxFsckRevisions
	for _, group := range [][]block.Hash{hashes[:lostCount], hashes[lostCount:]} {
		for _, shardIndex := range routes.ListShards() {
			if len(group) == 0 || limit <= 0 {
				break
			}
			uses, err := shards.FindRevisions(ctx, shardIndex, group, limit)
			if err != nil {
				return fmt.Errorf("find revisions of %d damaged blocks in shard %d: %w", len(group), shardIndex, err)
			}
			limit -= len(uses)
			for _, use := range uses {
				if index, isListed := indexByHash[use.Hash]; isListed {
					report.Blocks[index].Revisions = append(report.Blocks[index].Revisions, api.FsckRevision{
						Namespace: use.Namespace, NamespaceName: use.NamespaceName, Path: use.Path, FileID: use.FileID, Revision: use.Revision,
					})
				}
			}
		}
	}
	report.Truncated = report.Truncated || limit <= 0
	return nil
}

func describeCopies(holders []*clustermap.Node) []api.FsckCopy {
	copies := make([]api.FsckCopy, len(holders))
	for index, holder := range holders {
		copies[index] = api.FsckCopy{Node: holder.ID, Domain: holder.Domain}
	}
	return copies
}
