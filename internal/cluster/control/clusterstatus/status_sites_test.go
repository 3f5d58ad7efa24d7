package clusterstatus

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// newSiteSurvey describes a healthy cluster with one partition and one group. A node's ID is its role, a hyphen, its site and a digit.
func newSiteSurvey() *Survey {
	members, voters := []string{"storage-a1", "storage-b1", "storage-c1"}, []string{"metadata-a1", "metadata-a2", "metadata-b1", "metadata-b2", "metadata-c1"}
	s := &Survey{Map: &clustermap.Map{
		Nodes: map[string]*clustermap.Node{}, Groups: []clustermap.Group{{Voters: voters}},
		Table: placement.Table{{Members: members, Standbys: []string{"storage-a2", "storage-b2"}, Reconciled: members, Complete: members}},
	}}
	for _, role := range []string{clustermap.RoleStorage, clustermap.RoleMetadata, clustermap.RoleGateway} {
		for _, domain := range []string{"a1", "a2", "b1", "b2", "c1"} {
			nodeID := fmt.Sprint(role, "-", domain)
			s.Map.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID, Domain: domain, Site: domain[:1]}, Role: role}
		}
	}
	for _, nodeID := range voters {
		replica := &controlpb.ReplicaStatus{Role: "follower", Term: 1, IsVoting: true, Members: voters, CurrentVoters: voters, VoterCount: 5}
		s.Hosts = append(s.Hosts, &controlpb.HostStatus{NodeId: nodeID, Replicas: []*controlpb.ReplicaStatus{replica}})
	}
	s.Hosts[0].Replicas[0].Role = "leader"
	return s
}

func TestStatusNamesEachSiteWhoseLossIsNotSurvived(t *testing.T) {
	for name, test := range map[string]struct {
		modify          func(*Survey)
		expectedSites   []string
		expectedMessage string
	}{
		"healthy": {modify: func(*Survey) {}},
		"an empty disk that is up": {
			func(s *Survey) { s.Map.Table[0].Lost = []string{"storage-c1"} }, []string{"a", "b"}, "1 partitions may have blocks without another copy",
		},
		"a full standby": {
			func(s *Survey) { s.Map.Nodes["storage-b2"].IsFull = true }, []string{"a"}, "1 partitions would be writable in fewer than 3 domains",
		},
		"a voter that is catching up": {
			func(s *Survey) { s.Hosts[1].Replicas[0].IsVoting = false }, []string{"b"}, "1 groups would have no quorum",
		},
		"a sixth voter": {
			func(s *Survey) { s.Hosts[0].Replicas[0].VoterCount = 6 }, []string{"a", "b"}, "1 groups would have no quorum",
		},
		"gateways in one site": {
			func(s *Survey) {
				s.Map.Nodes["gateway-b1"].State, s.Map.Nodes["gateway-b2"].State, s.Map.Nodes["gateway-c1"].IsDraining = placement.Down, placement.Out, true
			}, []string{"a"}, "no gateway would remain",
		},
		"a node without a site": {
			func(s *Survey) { s.Map.Nodes["storage-c1"].Site = "" }, []string{"a", "b"}, "count as lost with any site: storage-c1",
		},
		"lost blocks": {
			func(s *Survey) { s.Map.Losses.Summary = &clustermap.LossSummary{BlockCount: 1} }, []string{"a", "b", "c"}, "blocks are lost already",
		},
		"a stale map": {func(s *Survey) { s.IsStale = true }, []string{"a", "b", "c"}, "the control group does not answer"},
	} {
		t.Run(name, func(t *testing.T) {
			survey := newSiteSurvey()
			test.modify(survey)
			cluster := survey.DescribeCluster()
			require.Len(t, cluster.Sites, 3)
			var actualSites, messages []string
			for _, site := range cluster.Sites {
				if !site.SurvivesLoss {
					actualSites = append(actualSites, site.Name)
				}
			}
			for _, alarm := range cluster.Alarms {
				if alarm.Kind == api.AlarmSiteAtRisk {
					messages = append(messages, alarm.Message)
				}
			}
			require.Equal(t, test.expectedSites, actualSites)
			require.Equal(t, len(actualSites) == 0, len(messages) == 0)
			require.Contains(t, fmt.Sprint(messages), test.expectedMessage)
		})
	}
}
