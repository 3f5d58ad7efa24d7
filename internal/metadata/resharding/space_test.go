package resharding

import (
	"context"
	"log/slog"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
)

const gibibyte = 1 << 30

// copyingShards has a split that never reaches its cut.
type copyingShards struct {
	Shards
	onBegin    func()
	abortCount int
}

func (s *copyingShards) BeginSplit(context.Context, string, routing.Split) (*journalpb.SplitStatus, error) {
	s.onBegin()
	return nil, nil
}

func (s *copyingShards) AbortSplit(context.Context, string, routing.Split) (*journalpb.SplitStatus, error) {
	s.abortCount++
	return nil, nil
}

// newGuardedCoordinator has a shard of 8 GiB, of which namespace 1 has 6 GiB. Its second voter has availableBytes free.
func newGuardedCoordinator(availableBytes *uint64, pending ...routing.Split) *Coordinator {
	group := placement.Group{Voters: []string{"earlier release", "voter"}}
	return &Coordinator{
		Control:  &recordingControl{current: &clustermap.Map{FinalizedVersion: 4, BaseShardCount: 1, Groups: []placement.Group{group, group, group}, PendingSplits: pending}},
		IsLeader: func() bool { return true }, Logger: slog.New(slog.DiscardHandler),
		Space: &SpaceGuard{
			GetStatistics: func(context.Context, int, bool) (*shardpb.Statistics, error) {
				return &shardpb.Statistics{DiskBytes: 8 * gibibyte, EstimatedBytes: 4 * gibibyte, LargestNamespaces: []*shardpb.NamespaceStatistics{
					{Namespace: 1, EstimatedBytes: 3 * gibibyte}, {Namespace: 2, EstimatedBytes: gibibyte / 4},
				}}, nil
			},
			ReadVolume: func(_ context.Context, nodeID string) (uint64, uint64) {
				if nodeID != "voter" {
					return 0, 0
				}
				return 100 * gibibyte, *availableBytes
			},
		},
	}
}

func TestSplitStartsOnlyIfItsCopyFitsOnEveryVoter(t *testing.T) {
	for split, requiredBytes := range map[routing.Split]uint64{
		{First: 1, Last: 1}:              19 * gibibyte,
		{First: 9, Last: 9}:              5 * gibibyte / 2,
		{First: 2, Last: math.MaxUint64}: 7 * gibibyte,
	} {
		availableBytes := requiredBytes - 1
		coordinator := newGuardedCoordinator(&availableBytes)
		require.ErrorContains(t, coordinator.StartSplit(t.Context(), split, nil), `free space on node "voter"`, "%+v", split)
		availableBytes++
		require.NoError(t, coordinator.StartSplit(t.Context(), split, nil), "%+v", split)
	}
}

func TestSplitIsAbortedWhenAVoterReachesItsReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		split, availableBytes := routing.Split{ID: 1, Child: 1, First: 1, Last: 1}, uint64(3*gibibyte)
		coordinator, shards := newGuardedCoordinator(&availableBytes, split), &copyingShards{onBegin: func() { availableBytes -= gibibyte / 20 }}
		coordinator.Shards = shards
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		coordinator.runSplit(ctx, split)
		require.Equal(t, 1, shards.abortCount)
		require.InDelta(t, gibibyte*3/4, availableBytes, gibibyte/4+1000)
	})
}
