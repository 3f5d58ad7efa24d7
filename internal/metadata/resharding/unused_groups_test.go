package resharding

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// importingShards have all imported a part of their ranges.
type importingShards struct {
	Shards
	activeShard int
	resetShards []uint32
}

func (s *importingShards) ReadSplitStatus(_ context.Context, shard int, _ string) (*journalpb.SplitStatus, error) {
	return &journalpb.SplitStatus{Origin: &journalpb.Origin{
		Record: &journalpb.ChildRecord{Shard: uint32(shard)}, Position: &journalpb.ImportPosition{Key: []byte("key")}, IsActive: shard == s.activeShard,
	}}, nil
}

func (s *importingShards) ResetImport(_ context.Context, _ string, record *journalpb.ChildRecord, _ uint64) (*journalpb.SplitStatus, error) {
	s.resetShards = append(s.resetShards, record.Shard)
	return nil, nil
}

func TestOnlyAnUnusedGroupThatIsNotActiveIsEmptied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards := &importingShards{activeShard: 3}
		coordinator := &Coordinator{Shards: shards, Logger: slog.New(slog.DiscardHandler), IsLeader: func() bool { return true }, Control: &recordingControl{current: &clustermap.Map{
			HistoryID: "first", FinalizedVersion: 4, BaseShardCount: 1, Groups: make([]placement.Group, 6),
			Splits: []routing.Split{{ID: 1, Child: 1, First: 1, Last: 1}}, PendingSplits: []routing.Split{{ID: 2, Child: 2, First: 2, Last: 2}},
		}}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		coordinator.maintainUnusedGroups(ctx)
		require.Equal(t, []uint32{4}, shards.resetShards)
	})
}
