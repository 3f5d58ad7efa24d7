package httpapi

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestRevokedAdministratorCannotAdministerAnIsolatedMinority(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{
		GatewayCount: 2, StorageNodeCount: 3, MetadataNodeCount: 6, VoterCount: 3, ShardCount: 1, DomainCount: 3, Settings: map[string]string{"purge.enabled": "true"},
	})
	cluster.WaitUntilHealthy()
	observer := cluster.Connect(cluster.AdminToken, cluster.Gateways[0])
	status, err := observer.GetCluster(t.Context())
	require.NoError(t, err)
	controlVoters, shardVoters, isolatedGateway := status.Groups[0].Voters, status.Groups[1].Voters, cluster.ListNodes(node.RoleGateway)[1]
	operator := newAdministrator(t, cluster)
	_, prefix := operator.createNamespace()
	// The device has the user and the name of the operator's.
	created := operator.send("POST", "/v1/users/admin/devices", object{"name": accounts.OperatorDeviceName}).requireJSON(201)
	revoked := operator.withToken(created["token"].(string)).withGateway(1)
	revoked.id = created["id"].(string)
	revoked.createFile(prefix, "footage", "x")
	revoked.send("GET", "/v1/cluster", nil).requireStatus(200)

	isolatedIDs := slices.Concat(shardVoters, controlVoters[2:], []string{isolatedGateway.ID})
	partitionNodes(t, cluster, isolatedIDs)
	testcluster.WaitUntil(t, "the isolated nodes are down", func() bool {
		status, err := observer.GetCluster(t.Context())
		require.NoError(t, err)
		return !slices.ContainsFunc(status.Nodes, func(member api.Node) bool { return slices.Contains(isolatedIDs, member.ID) && member.State == "up" })
	})
	for range 2 { // A repeated request must not report success either.
		require.Contains(t, operator.revokeDevice(revoked).requireProblem(503, "unavailable")["detail"], isolatedGateway.ID)
	}

	revoked.send("GET", prefix+"/files/footage", nil).requireStatus(200) // The revocation has not arrived.
	var requests sync.WaitGroup
	for _, request := range []struct {
		method, path string
		body         any
	}{
		{"POST", "/v1/cluster/force-recover", object{"accept_data_loss": true}},
		{"POST", "/v1/cluster/nodes/" + controlVoters[0] + "/destroyed", object{}},
		{"GET", "/v1/cluster", nil},
		{"GET", "/v1/cluster/backup", nil},
		{"PATCH", "/v1/cluster/settings", object{"gc.trash_period": "1s"}},
		{"POST", prefix + "/purge", object{"path": "footage", "confirm": true}},
		{"POST", "/v1/users/admin/devices", object{"name": "successor"}},
		{"PUT", prefix + "/members/admin", object{"role": "owner"}},
	} {
		requests.Go(func() {
			received, err := revoked.trySend(request.method, request.path, request.body)
			if assert.NoError(t, err, request.path) {
				assert.Equal(t, 503, received.StatusCode, "%s: %s", request.path, received.body)
			}
		})
	}
	requests.Wait()
	isolatedStatus := operator.withGateway(1).send("GET", "/v1/cluster", nil).requireJSON(200)
	require.Equal(t, status.HistoryID, isolatedStatus["history_id"])
}

func TestRevocationOfTheOperatorTokenNeedsEveryGateway(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2})
	cluster.WaitUntilHealthy()
	operator := newAdministrator(t, cluster)
	operator.id = operator.send("GET", "/v1/me", nil).requireJSON(200)["device"].(string)
	successor := operator.createUser()
	operator.send("PATCH", "/v1/users/"+successor.user, object{"is_administrator": true}).requireStatus(200)

	gateway := cluster.ListNodes(node.RoleGateway)[1]
	require.NoError(t, gateway.Kill())
	for range 2 {
		require.Contains(t, successor.revokeDevice(operator).requireProblem(503, "unavailable")["detail"], gateway.ID)
	}
	operator.send("GET", "/v1/cluster", nil).requireStatus(401)
	cluster.StartNodes(gateway)
	testcluster.WaitUntil(t, "the revocation is acknowledged", func() bool { return successor.revokeDevice(operator).StatusCode == 204 })
	operator.withGateway(1).send("GET", "/v1/cluster", nil).requireStatus(401)
}
