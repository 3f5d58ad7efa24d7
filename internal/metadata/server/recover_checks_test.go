package server

import (
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/admin"
	"github.com/tessera-drive/tessera/internal/cluster/control/clusterstatus"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

func TestAbsentNodesMustBeUnableToAcknowledgeCommits(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	// Nothing accepts at hung, nothing listens on the connection's own port, and a dial of unreachable fails without a refusal.
	hung, vacant, unreachable := listener.Addr().String(), connection.LocalAddr().String(), "127.0.0.1:65536"
	for name, testCase := range map[string]struct {
		absentNode, absentGateway, expectedError string
		hasNoMap                                 bool
	}{
		"stopped node":                          {absentNode: vacant, hasNoMap: true},
		"refusals for a node and a gateway":     {absentNode: vacant, absentGateway: vacant, expectedError: "network partition"},
		"paused node":                           {absentNode: hung, expectedError: "do not answer"},
		"unreachable node, answering gateways":  {absentNode: unreachable},
		"unreachable node, refusing gateway":    {absentNode: unreachable, absentGateway: vacant, expectedError: "network partition"},
		"unreachable node, unreachable gateway": {absentNode: unreachable, absentGateway: unreachable, expectedError: "network partition"},
		"unreachable node, unknown gateways":    {absentNode: unreachable, hasNoMap: true, expectedError: "network partition"},
	} {
		t.Run(name, func(t *testing.T) {
			witnesses := admin.WitnessReports{KnowsGateways: !testCase.hasNoMap}
			if testCase.absentGateway != "" {
				witnesses.AbsentGateways = []*clustermap.Node{{Address: testCase.absentGateway}}
			}
			err := checkAbsentNodes(t.Context(), &clusterstatus.Survey{AbsentAddresses: []string{testCase.absentNode}}, witnesses)
			if testCase.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, testCase.expectedError)
			}
		})
	}
}

func TestRecoveryWithAnEarlierReleaseRefusesToDiscardAChildShard(t *testing.T) {
	const controlID, parentID, childID = 0, 1, 2
	host := &controlpb.HostStatus{SupportedVersion: adoptionVersion, Replicas: []*controlpb.ReplicaStatus{{Group: childID, AppliedIndex: 10}}}
	survey := &clusterstatus.Survey{Map: &clustermap.Map{}, Hosts: []*controlpb.HostStatus{host}}
	survey.Map.Groups = slices.Grow(survey.Map.Groups, childID)[:childID]
	require.True(t, canAdoptSplits(survey))
	survey.Hosts = append(survey.Hosts, &controlpb.HostStatus{SupportedVersion: adoptionVersion - 1})
	require.False(t, canAdoptSplits(survey))

	require.ErrorContains(t, checkSplitsAreKnown(survey, []uint32{controlID, parentID}), "--discard-splits")
	require.NoError(t, checkSplitsAreKnown(survey, []uint32{parentID}), "the control group has the split")
	require.NoError(t, checkSplitsAreKnown(survey, []uint32{controlID}), "the parent has the split")
}
