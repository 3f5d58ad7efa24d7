package chain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// requireRequestsSurviveSilence requires each kind of request to succeed if no storage node answers for silenceDuration.
func requireRequestsSurviveSilence(t *testing.T, gatewayIDs []string, silenceDuration time.Duration) {
	for name, sendRequest := range map[string]func(cluster *testCluster, stored []Block){
		"write": func(cluster *testCluster, _ []Block) { cluster.requireDurable(cluster.writeBlocks(1, 100)) },
		"pin": func(cluster *testCluster, stored []Block) {
			require.Empty(cluster.t, cluster.pinBlocks(stored, PinFromMemory).Missing)
		},
		"read": (*testCluster).requireReadable,
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(_ *testing.T, cluster *testCluster) {
				cluster.changeMap(func(changed *clustermap.Map) {
					for _, id := range gatewayIDs {
						changed.Nodes[id] = &clustermap.Node{Node: placement.Node{ID: id}, Role: clustermap.RoleGateway}
					}
				})
				cluster.assignTwoStandbys()
				stored := cluster.writeBlocks(1, 100)
				for _, id := range testNodeIDs {
					cluster.network.SetBlocked("gateway", id, true)
					time.AfterFunc(silenceDuration, func() { cluster.network.SetBlocked("gateway", id, false) })
				}
				sendRequest(cluster, stored)
			})
		})
	}
}

func TestRequestsAreRetriedAfterAllConnectionsTimeOutOnce(t *testing.T) {
	requireRequestsSurviveSilence(t, []string{"gateway", "other-gateway"}, 5800*time.Millisecond) // A silent connection fails after 5 s.
}

func TestOnlyGatewayRetriesUntilTheRequestTimeout(t *testing.T) {
	requireRequestsSurviveSilence(t, []string{"gateway"}, 9500*time.Millisecond)
}
