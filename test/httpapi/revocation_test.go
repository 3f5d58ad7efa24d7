package httpapi

import (
	"context"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func (d *device) revokeDevice(revoked *device) reply {
	return d.send("DELETE", "/v1/users/"+revoked.user+"/devices/"+revoked.id, nil)
}

func TestAcknowledgedRevocationAppliesAtEveryConnectedGateway(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2})
	administrator := newAdministrator(t, cluster)
	for range 10 {
		revoked, disabled := administrator.createUser().withGateway(1), administrator.createUser().withGateway(1)
		disabled.send("GET", "/v1/me", nil).requireStatus(200) // Caches both tokens.
		startTime := time.Now()
		administrator.revokeDevice(revoked).requireStatus(204)
		t.Logf("the revocation took %s", time.Since(startTime))
		revoked.send("GET", "/v1/me", nil).requireProblem(401, "unauthenticated")
		administrator.send("PATCH", "/v1/users/"+disabled.user, object{"is_disabled": true}).requireStatus(200)
		disabled.send("GET", "/v1/me", nil).requireProblem(401, "unauthenticated")
	}
	require.NoError(t, cluster.ListNodes(node.RoleGateway)[1].Kill())
	administrator.revokeDevice(administrator.createUser()).requireStatus(204)
}

// partitionNodes blocks the traffic between nodeIDs and the other gateways and metadata nodes, except between the two nodes of bridgeIDs.
func partitionNodes(t *testing.T, cluster *testcluster.Cluster, nodeIDs []string, bridgeIDs ...string) {
	for _, source := range cluster.Nodes {
		var conditions fault.Conditions
		for _, destination := range cluster.Nodes {
			isBridge := slices.Contains(bridgeIDs, source.ID) && slices.Contains(bridgeIDs, destination.ID)
			isStorage := source.Role == node.RoleStorage || destination.Role == node.RoleStorage
			if slices.Contains(nodeIDs, source.ID) != slices.Contains(nodeIDs, destination.ID) && !isBridge && !isStorage {
				conditions.BlockedAddresses = append(conditions.BlockedAddresses, destination.Address)
			}
		}
		require.NoError(t, source.SetConditions(conditions))
	}
}

func TestRevocationIsNotAcknowledgedWhileAPartitionedShardAcceptsTheDevice(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2, StorageNodeCount: 3, MetadataNodeCount: 6, VoterCount: 3, ShardCount: 1, DomainCount: 3})
	cluster.WaitUntilHealthy()
	observer := cluster.Connect(cluster.AdminToken, cluster.Gateways[0])
	status, err := observer.GetCluster(t.Context())
	require.NoError(t, err)
	controlVoters, shardVoters, gateways := status.Groups[0].Voters, status.Groups[1].Voters, cluster.ListNodes(node.RoleGateway)
	require.False(t, slices.ContainsFunc(shardVoters, func(nodeID string) bool { return slices.Contains(controlVoters, nodeID) }))
	administrator := newAdministrator(t, cluster)
	id, prefix := administrator.createNamespace()
	revoked, editor := administrator.createMember(prefix, "editor").withGateway(1), administrator.createMember(prefix, "editor").withGateway(1)
	editor.createFile(prefix, "before", "x")

	partitionedIDs := slices.Concat(shardVoters, []string{gateways[1].ID})
	partitionNodes(t, cluster, partitionedIDs)
	testcluster.WaitUntil(t, "the partitioned nodes are down", func() bool {
		status, err := observer.GetCluster(t.Context())
		require.NoError(t, err)
		return !slices.ContainsFunc(status.Nodes, func(member api.Node) bool { return slices.Contains(partitionedIDs, member.ID) && member.State == "up" })
	})
	require.Contains(t, administrator.revokeDevice(revoked).requireProblem(503, "unavailable")["detail"], gateways[1].ID)
	editor.createFile(prefix, "during the partition", "x")

	stream := revoked.openWatch(map[string]int{id: 0})
	for _, nodeID := range controlVoters {
		require.NoError(t, cluster.FindNode(nodeID).Kill())
	}
	partitionNodes(t, cluster, partitionedIDs, gateways[0].ID, shardVoters[0])
	startTime := time.Now()
	stream.requireEnd(t, "unauthenticated")
	t.Logf("the revocation crossed the bridge in %s", time.Since(startTime))
	revoked.send("GET", prefix+"/files/before", nil).requireStatus(503) // Without the control group, the token might be a new one.
	editor.createFile(prefix, "without the control group", "x")
}

func TestBackupInProgressEndsWhenItsDeviceIsRevoked(t *testing.T) {
	administrator := newAdministrator(t, testcluster.Start(t, localcluster.Options{}))
	revoked := administrator.createUser().withHTTP2()
	administrator.send("PATCH", "/v1/users/"+revoked.user, object{"is_administrator": true}).requireStatus(200)
	for range 100 { // Makes the control group's part of the backup larger than the response buffers.
		administrator.send("POST", "/v1/users/admin/devices", object{"name": "render-node"}).requireStatus(201)
	}
	revoked.transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	response, err := revoked.startRequest(ctx, "GET", "/v1/cluster/backup", nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, 200, response.StatusCode)

	administrator.revokeDevice(revoked).requireStatus(204)
	time.Sleep(accessCheckInterval)
	_, err = io.Copy(io.Discard, response.Body)
	require.ErrorContains(t, err, "stream error")
}
