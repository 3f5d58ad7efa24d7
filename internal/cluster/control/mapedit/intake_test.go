package mapedit_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/mapedit"
)

func TestIntakeSetsNeedTheirClusterVersionAndFollowTheirSetting(t *testing.T) {
	m := startCopyModel(t, rand.New(rand.NewPCG(0, 0)), 8, 5, 0)
	setNodesPerSet := func(value string) {
		values := map[string]string{clustermap.NodesPerIntakeSet.Key: value}
		require.NoError(t, m.ApplyUpdate(&controlpb.MapUpdate{Update: &controlpb.MapUpdate_Settings{Settings: &controlpb.SettingsUpdate{Values: values}}}))
	}
	m.Current.Settings = map[string]string{}
	m.Current.FinalizedVersion, m.Current.TargetVersion = clustermap.IntakeClusterVersion-1, clustermap.IntakeClusterVersion
	setNodesPerSet("8")
	require.Empty(t, m.Current.Table[0].Intake)

	next := mapedit.NewBuilder(m.Current, time.Time{})
	next.Reports = map[string]*controlpb.NodeReport{}
	for _, node := range m.nodes {
		next.Reports[node.id] = &controlpb.NodeReport{Stats: &controlpb.NodeStats{DirectoryVersion: clustermap.IntakeClusterVersion}}
	}
	next.AdvanceVersions()
	next.PlanAssignments()
	m.Current = &next.Map
	intake := m.Current.Table[0].Intake
	require.Len(t, intake, 3)

	setNodesPerSet("0")
	require.Empty(t, m.Current.Table[0].Intake)
	for _, nodeID := range intake {
		require.True(t, m.Current.Table[0].IsHolder(nodeID), "%s may still hold blocks", nodeID)
	}
}
