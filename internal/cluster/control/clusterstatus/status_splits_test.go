package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
)

// newUnformedChildSurvey describes a cluster whose group 2 has no replica. The second node has no assignment.
func newUnformedChildSurvey() *Survey {
	group := clustermap.Group{Voters: []string{"first"}}
	s := &Survey{Map: &clustermap.Map{BaseShardCount: 1, Groups: []clustermap.Group{group, group, group}, Nodes: map[string]*clustermap.Node{}}}
	for _, nodeID := range []string{"first", "second"} {
		s.Map.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID}, Role: clustermap.RoleMetadata}
	}
	s.Hosts = []*controlpb.HostStatus{{NodeId: "first"}}
	for groupID := range uint32(2) {
		s.Hosts[0].Replicas = append(s.Hosts[0].Replicas, &controlpb.ReplicaStatus{Group: groupID, Role: "leader", Term: 1, IsVoting: true, Members: group.Voters, CurrentVoters: group.Voters})
	}
	return s
}

func TestGroupOfAnAbandonedSplitBlocksNothing(t *testing.T) {
	s := newUnformedChildSurvey()
	group := s.describeGroup(2)
	require.True(t, group.IsUnused && group.Healthy)
	require.Equal(t, []uint32{0, 1}, s.ListGroupsToRecover())
	require.NoError(t, s.CheckGroupsCanReplace("second"))
	require.Zero(t, s.DescribeNodes()[1].AssignmentCount)
}

func TestChildWithoutALeaderRaisesAnAlarmOnceItIsRouted(t *testing.T) {
	s, split := newUnformedChildSurvey(), routing.Split{ID: 1, Child: 1}
	countAlarms := func() int {
		var alarms alarmList
		s.addGroupAlarms(&alarms, []api.Group{s.describeGroup(2)})
		return len(alarms)
	}
	s.Map.PendingSplits = []routing.Split{split}
	require.Zero(t, countAlarms())
	require.False(t, s.describeGroup(2).Healthy)
	require.Equal(t, []uint32{0, 1, 2}, s.ListGroupsToRecover(), "the child may be active")
	s.Map.Splits = s.Map.PendingSplits
	require.Equal(t, 1, countAlarms())
}

func TestOnlyAChildWithEntriesPreventsTheRemovalOfItsVoter(t *testing.T) {
	s := newUnformedChildSurvey()
	s.Map.PendingSplits = []routing.Split{{ID: 1, Child: 1}}
	require.NoError(t, s.CheckGroupsCanReplace("first"))
	s.Map.Splits = s.Map.PendingSplits
	require.Error(t, s.CheckGroupsCanReplace("first"))
	s.Map.Splits, s.Hosts[0].Replicas = nil, append(s.Hosts[0].Replicas, &controlpb.ReplicaStatus{Group: 2, AppliedIndex: 2})
	require.Error(t, s.CheckGroupsCanReplace("first"), "the child may be active")
}

func TestDisplacedReplicasAddNoGroup(t *testing.T) {
	s := newUnformedChildSurvey()
	s.Hosts = append(s.Hosts, &controlpb.HostStatus{NodeId: "second", Lineage: new(uint64(7)), Replicas: []*controlpb.ReplicaStatus{{Group: 5}}})
	require.Equal(t, 3, s.CountGroupsInLineage())
	s.Map.Lineage = 7
	require.Equal(t, 6, s.CountGroupsInLineage())
}
