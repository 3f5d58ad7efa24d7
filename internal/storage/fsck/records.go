package fsck

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// addDamagedRecords checks the metadata of every shard.
func addDamagedRecords(ctx context.Context, shards *shard.Client, report *api.FsckReport) error {
	var records []api.FsckRecord
	err := shards.VisitShards(ctx, func(ctx context.Context, shardIndex int) error {
		found, err := shards.FindDamagedRecords(ctx, shardIndex, api.MaxFsckRecords+1)
		if err != nil {
			return fmt.Errorf("check the records of shard %d: %w", shardIndex, err)
		}
		records = append(records, found...)
		return nil
	})
	slices.SortFunc(records, func(a, b api.FsckRecord) int {
		return cmp.Or(cmp.Compare(a.Namespace, b.Namespace), cmp.Compare(a.Description, b.Description))
	})
	records = slices.Compact(records) // A split repeats the visits.
	report.DamagedRecords = records[:min(len(records), api.MaxFsckRecords)]
	report.Damaged, report.Truncated = report.Damaged || len(records) > 0, report.Truncated || len(records) > api.MaxFsckRecords
	return err
}
