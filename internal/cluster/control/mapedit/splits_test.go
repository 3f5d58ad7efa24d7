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
	return b.ApplyUpdate(&controlpb.MapUpdate{Update: &controlpb.MapUpdate_PublishSplit{PublishSplit: clustermap.EncodeSplit(split)}, HistoryId: historyID})
}

func finishSplit(t *testing.T, b *Builder, splitID uint64) {
	require.NoError(t, b.ApplyUpdate(&controlpb.MapUpdate{Update: &controlpb.MapUpdate_FinishedSplitId{FinishedSplitId: splitID}, HistoryId: b.HistoryID}))
}

func TestSplitIsRoutedOnlyOncePublishedAndPinsItsVoters(t *testing.T) {
	b := newSplittableBuilder(t)
	require.NoError(t, b.startSplit(1, 5, 5))
	require.NoError(t, b.startSplit(1, 5, 5))
	require.Equal(t, rpc.AlreadyExists, rpc.GetCode(b.startSplit(1, 7, 7)))
	split := routing.Split{ID: b.Version, Parent: 1, Child: 2, First: 5, Last: 5}
	require.Equal(t, []routing.Split{split}, b.PendingSplits)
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
	require.Equal(t, b.Groups, decoded.Groups)

	finishSplit(t, b, b.Version+1)
	require.Len(t, b.PendingSplits, 1)
	finishSplit(t, b, b.Version)
	b.PlanAssignments()
	require.NotEqual(t, b.Groups[2].Voters, b.Groups[3].Voters)
}

func TestSplitDoesNotReuseTheGroupOfAnAbandonedOne(t *testing.T) {
	b := newSplittableBuilder(t)
	require.NoError(t, b.startSplit(1, 5, 5))
	finishSplit(t, b, b.Version)
	require.Error(t, b.startSplit(2, 5, 5), "the parent is not routed")
	require.NoError(t, b.startSplit(0, 4, 4))
	require.Equal(t, rpc.Unavailable, rpc.GetCode(b.startSplit(1, 5, 5)), "the splits would share an ID")
	b.Version++
	require.NoError(t, b.startSplit(1, 5, 5))
	require.Equal(t, b.Groups[2].Voters, b.Groups[5].InitialVoters)
	require.Equal(t, []int{3, 4}, []int{b.PendingSplits[0].Child, b.PendingSplits[1].Child})
	require.Equal(t, 5, b.ShardCount())
}

func TestPublishAddsTheGroupsThatAForcedRecoveryLost(t *testing.T) {
	b := newSplittableBuilder(t)
	require.NoError(t, publishSplit(b, "first", routing.Split{Parent: 0, Child: 3, First: 4, Last: 4}))
	require.Equal(t, []int{0, 1, 3}, b.GetRoutes().ListShards())
	require.Equal(t, placement.Group{Voters: b.Groups[1].Voters, PreferredLeader: b.Groups[1].PreferredLeader}, b.Groups[4])
}

func TestSplitIsRefusedWhileAVoterOfItsParentIsDown(t *testing.T) {
	b := newSplittableBuilder(t)
	voter := *b.Nodes[b.Groups[1].Voters[0]]
	voter.State = placement.Down
	b.PutNode(voter)
	require.ErrorContains(t, b.startSplit(0, 4, 4), voter.ID)
	require.Empty(t, b.PendingSplits)
	require.Equal(t, 2, b.ShardCount())
}

func TestSplitBeyondTheLimitOfChildrenAddsNoGroup(t *testing.T) {
	b := newSplittableBuilder(t)
	for namespace := range uint64(routing.MaxChildCount) {
		b.Version++
		require.NoError(t, b.startSplit(0, 2*namespace, 2*namespace))
		require.NoError(t, publishSplit(b, "first", b.PendingSplits[0]))
		finishSplit(t, b, b.Version)
	}
	require.ErrorContains(t, b.startSplit(0, 1000, 1000), "the limit")
	require.Equal(t, 2+routing.MaxChildCount, b.ShardCount())
}

func TestSplitNeedsAFinalizedCluster(t *testing.T) {
	b := newSplittableBuilder(t)
	b.FinalizedVersion = 0
	require.Equal(t, rpc.FailedPrecondition, rpc.GetCode(b.startSplit(0, 4, 4)))
	require.Zero(t, b.BaseShardCount)
}
