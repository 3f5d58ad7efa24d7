package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// newSurvey returns a survey in which every metadata node is a current voter.
func (h *harness) newSurvey() *Survey {
	survey := &Survey{Map: h.getMap(), reports: h.replicas[0].service.leader.Load().detector.listReports().ByNode}
	for _, nodeID := range metadataIDs {
		replica := &controlpb.ReplicaStatus{Role: "follower", Term: 1, IsVoting: true, Members: metadataIDs, CurrentVoters: metadataIDs}
		survey.Hosts = append(survey.Hosts, &controlpb.HostStatus{NodeId: nodeID, Replicas: []*controlpb.ReplicaStatus{replica}})
	}
	survey.Hosts[0].Replicas[0].Role = "leader"
	return survey
}

func TestClusterIsUnhealthyAsSoonAsMemberDisconnects(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, h *harness) {
		time.Sleep(heartbeatHoldTime / 2)
		require.True(t, h.newSurvey().DescribeCluster().Healthy)
		h.storage[0].stop()
		h.requireStateAfter(time.Millisecond, placement.Up, "storage-0")
		cluster := h.newSurvey().DescribeCluster()
		require.False(t, cluster.Healthy)
		require.Positive(t, cluster.Partitions.Degraded)
	})
}

func TestStatusNamesMissingVoters(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		survey := h.newSurvey()
		survey.Hosts = survey.Hosts[:2]
		require.False(t, survey.DescribeCluster().Healthy)
		require.Equal(t, []string{"metadata-2"}, survey.DescribeCluster().Groups[0].WaitingFor)
		survey.Hosts = survey.Hosts[1:]
		expected := api.Alarm{Kind: api.AlarmNoQuorum, Message: "groups [0] have no leader and wait for metadata-0, metadata-2"}
		require.Equal(t, []api.Alarm{expected}, survey.DescribeCluster().Alarms)
	})
}

func TestRemainingRepairTimeFollowsMeasuredRate(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		startTime := time.Now()
		h.storage[0].AddStatsSource(func(stats *NodeStats) {
			stats.RepairedBytes = uint64(time.Since(startTime).Milliseconds())
			stats.RepairPendingBytes = 100_000 - stats.RepairedBytes
		})
		time.Sleep(20 * time.Second)
		require.InEpsilon(t, 80, h.newSurvey().DescribeCluster().Repair.RemainingSeconds, 0.15)
	})
}
