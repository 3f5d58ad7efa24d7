package server

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/metadata/server/metadatapb"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/testing/racedetector"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestInterruptedAttemptIsResumedOnlyWithItsNodes(t *testing.T) {
	defer racedetector.LimitThreads()()
	synctest.Test(t, func(t *testing.T) {
		network, spec := simnet.New(), BootstrapSpec{AdministratorToken: "0123456789abcdef", VoterCount: 3}
		for index := range 4 {
			name := fmt.Sprint("metadata-", index)
			spec.Nodes = append(spec.Nodes, BootstrapNode{ID: name, Address: name, Domain: name})
		}
		interrupted, err := spec.buildMap()
		require.NoError(t, err)
		host := &controlpb.HostStatus{Lineage: new(uint64(1)), SupportedVersion: api.LatestClusterVersion}
		for groupID, created := range interrupted.Groups[:3] {
			host.Replicas = append(host.Replicas, &controlpb.ReplicaStatus{Group: uint32(groupID), Members: created.Voters})
		}
		var requestCount atomic.Int64
		for _, member := range spec.Nodes {
			server := rpc.NewServer(rpc.ServerOptions{})
			rpc.HandleUnary(server, control.MethodGetHostStatus, func(context.Context, *controlpb.Empty) (*controlpb.HostStatus, error) { return host, nil })
			rpc.HandleUnary(server, methodCreateGroups, func(context.Context, *metadatapb.CreateGroupsRequest) (*controlpb.Empty, error) {
				requestCount.Add(1)
				return &controlpb.Empty{}, nil
			})
			go server.Serve(t.Context(), network.Listen(member.Address))
		}
		pool := rpc.NewPool(rpc.PoolOptions{Dial: network.NewDialer("operator")})
		defer pool.Close()
		resumeAttempt := func(nodes []BootstrapNode) error {
			resumed := spec
			resumed.Nodes = nodes
			first, err := resumed.buildMap()
			require.NoError(t, err)
			_, err = createEmptyGroups(t.Context(), pool, nodes, &first, 2, func(multiraft.Lineage) bool { return true })
			return err
		}

		require.ErrorContains(t, resumeAttempt(spec.Nodes[1:]), "with its --seeds")
		require.Zero(t, requestCount.Load())
		require.NoError(t, resumeAttempt(spec.Nodes))
	})
}

func TestNodeAcceptsOnePlanForEachLineage(t *testing.T) {
	var requested requestedVoters
	reserveGroups := func(lineage uint64, voterByGroup ...string) error {
		request := &metadatapb.CreateGroupsRequest{Lineage: lineage}
		for _, nodeID := range voterByGroup {
			request.Groups = append(request.Groups, &metadatapb.Placement{Nodes: []*metadatapb.Peer{{NodeId: nodeID}}})
		}
		return requested.reserveGroups(request)
	}
	require.NoError(t, reserveGroups(1, "a"))
	require.NoError(t, reserveGroups(1, "a", "b"))
	require.Error(t, reserveGroups(1, "a", "c"))
	require.NoError(t, reserveGroups(2, "a", "c"))
	require.NoError(t, reserveGroups(1, "a", "b"))
}
