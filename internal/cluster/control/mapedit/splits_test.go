package mapedit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func addMetadataNodes(b *Builder, nodeCount int) {
	for range nodeCount {
		index := len(b.Nodes)
		b.PutNode(clustermap.Node{Node: placement.Node{ID: fmt.Sprint("metadata-", index), Domain: fmt.Sprint(index % 3)}, Role: clustermap.RoleMetadata})
	}
}

func newSplittableBuilder(t *testing.T) *Builder {
	b := NewBuilder(&clustermap.Map{HistoryID: "first", FinalizedVersion: 4, Nodes: map[string]*clustermap.Node{}}, time.Time{})
	addMetadataNodes(b, 3)
	var err error
	b.Groups, err = placement.NewGroups(3, 3, b.ListPlacementNodes(clustermap.RoleMetadata))
	require.NoError(t, err)
	return b
}

func publishSplit(b *Builder, historyID string, split routing.Split) error {
	return b.ApplyUpdate(&controlpb.MapUpdate{Update: &controlpb.MapUpdate_PublishSplit{PublishSplit: clustermap.EncodeSplit(split)}, SplitHistoryId: historyID})
}

func finishSplit(t *testing.T, b *Builder, parent int, attemptID uint64) {
	update := &controlpb.MapUpdate_FinishSplit{FinishSplit: &controlpb.Split{Parent: uint32(parent), AttemptId: attemptID}}
	require.NoError(t, b.ApplyUpdate(&controlpb.MapUpdate{Update: update}))
}

func TestSplitIsRoutedOnlyOncePublishedAndPinsItsVoters(t *testing.T) {
	b := newSplittableBuilder(t)
	require.NoError(t, b.StartSplit(1, 5, 5))
	require.NoError(t, b.StartSplit(1, 5, 5))
	require.Equal(t, rpc.AlreadyExists, rpc.GetCode(b.StartSplit(1, 7, 7)))
	split := routing.Split{Parent: 1, Child: 2, First: 5, Last: 5}
	require.Equal(t, []clustermap.PendingSplit{{Split: split, AttemptID: b.Version}}, b.PendingSplits)
	require.Equal(t, 1, b.GetRoutes().FindShard(5))

	voters := b.Groups[2].Voters
	addMetadataNodes(b, 9)
	b.PlanAssignments()
	require.Equal(t, voters, b.Groups[2].Voters)
	require.Equal(t, voters, b.Groups[3].Voters)

	require.Error(t, publishSplit(b, "other", split))
	require.NoError(t, publishSplit(b, "first", split))
	require.NoError(t, publishSplit(b, "first", split))
	decoded := (&clustermap.Map{}).WithDelta(b.ComputeDelta(&clustermap.Map{}))
	require.Equal(t, routing.Table{BaseCount: 2, Splits: []routing.Split{split}}, decoded.GetRoutes())
	require.Equal(t, b.PendingSplits, decoded.PendingSplits)

	finishSplit(t, b, 1, b.Version+1)
	require.Len(t, b.PendingSplits, 1)
	finishSplit(t, b, 1, b.Version)
	b.PlanAssignments()
	require.NotEqual(t, b.Groups[2].Voters, b.Groups[3].Voters)
}

func TestSplitReusesTheGroupOfAnAbandonedOne(t *testing.T) {
	b := newSplittableBuilder(t)
	require.NoError(t, b.StartSplit(1, 5, 5))
	finishSplit(t, b, 1, b.Version)
	require.Error(t, b.StartSplit(2, 5, 5), "the parent is not routed")
	require.NoError(t, b.StartSplit(0, 4, 4))
	require.NoError(t, b.StartSplit(1, 5, 5))
	require.Equal(t, []int{2, 3}, []int{b.PendingSplits[0].Child, b.PendingSplits[1].Child})
	require.Equal(t, 4, b.ShardCount())
}

func TestPublishAddsTheGroupsThatAForcedRecoveryLost(t *testing.T) {
	b := newSplittableBuilder(t)
	require.NoError(t, publishSplit(b, "first", routing.Split{Parent: 0, Child: 3, First: 4, Last: 4}))
	require.Equal(t, []int{0, 1, 3}, b.GetRoutes().ListShards())
	require.Equal(t, b.Groups[1], b.Groups[4])
}

func TestSplitNeedsAFinalizedCluster(t *testing.T) {
	b := newSplittableBuilder(t)
	b.FinalizedVersion = 0
	require.Equal(t, rpc.FailedPrecondition, rpc.GetCode(b.StartSplit(0, 4, 4)))
	require.Zero(t, b.BaseShardCount)
}
