package httpapi

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestRevocationIsNotAcknowledgedWhileARemovedGatewayServesAPartitionedShard(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2, StorageNodeCount: 3, MetadataNodeCount: 6, VoterCount: 3, ShardCount: 1, DomainCount: 3})
	cluster.WaitUntilHealthy()
	observer, administrator := cluster.Connect(cluster.AdminToken, cluster.Gateways[0]), newAdministrator(t, cluster)
	status, err := observer.GetCluster(t.Context())
	require.NoError(t, err)
	revoked, gatewayID := administrator.createUser(), cluster.ListNodes(node.RoleGateway)[1].ID

	partitionNodes(t, cluster, append(status.Groups[1].Voters, gatewayID))
	testcluster.WaitUntil(t, "the partitioned gateway is down", func() bool {
		status, err := observer.GetCluster(t.Context())
		return err == nil && !slices.ContainsFunc(status.Nodes, func(member api.Node) bool { return member.ID == gatewayID && member.State == "up" })
	})
	require.Less(t, administrator.send("DELETE", "/v1/cluster/nodes/"+gatewayID, nil).StatusCode, 300)
	administrator.revokeDevice(revoked).requireProblem(503, "unavailable")

	partitionNodes(t, cluster, []string{gatewayID})
	testcluster.WaitUntil(t, "the shard confirms the revocation", func() bool { return administrator.revokeDevice(revoked).StatusCode == 204 })
}
