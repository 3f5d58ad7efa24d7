package halffailed

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/bench/inject"
	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestLossOfASite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Options{SiteCount: 3, GatewayCount: 6})
	f := &fixture{Cluster: cluster, t: t, injector: &inject.Injector{Cluster: &cluster.Manifest}, namespace: cluster.CreateNamespace(cluster.Admin, "project")}
	cluster.WaitUntilHealthy()
	gateways := cluster.ListNodes(node.RoleGateway)

	// It is the regression test of X121.
	t.Run("a device tries a gateway of another site first", func(t *testing.T) {
		tlsConfig, err := client.LoadTLSConfig(cluster.CAFile)
		require.NoError(t, err)
		for range 20 {
			var mutex sync.Mutex
			var connections []net.Conn
			var dialedGateways []*localcluster.Node
			device, err := client.New(client.Config{Gateways: cluster.Gateways, Token: cluster.AdminToken, TLS: tlsConfig,
				DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
					mutex.Lock()
					defer mutex.Unlock()
					dialed := gateways[slices.IndexFunc(cluster.Gateways, func(url string) bool { return strings.HasSuffix(url, address) })]
					if len(dialedGateways) > 0 && dialed == dialedGateways[0] {
						return nil, net.ErrClosed
					}
					connection, err := new(net.Dialer).DialContext(ctx, network, address)
					if err == nil {
						connections, dialedGateways = append(connections, connection), append(dialedGateways, dialed)
					}
					return connection, err
				},
			})
			require.NoError(t, err)
			requestNamespace := func() {
				_, err := device.GetNamespace(t.Context(), f.namespace)
				require.NoError(t, err)
			}
			requestNamespace()
			mutex.Lock()
			wasHedged := len(connections) > 1
			require.NoError(t, connections[0].Close())
			mutex.Unlock()
			requestNamespace()
			device.Close()
			mutex.Lock()
			isInSameSite := dialedGateways[0].Site == dialedGateways[1].Site
			mutex.Unlock()
			require.False(t, isInSameSite && !wasHedged)
		}
	})

	// It is the regression test of X125.
	t.Run("only the gateways of the site that is cut off are not ready", func(t *testing.T) {
		lostSite := gateways[0].Site
		undo := f.applyFault(&inject.Fault{Action: workload.Partition, Nodes: slices.DeleteFunc(slices.Clone(cluster.Nodes), func(member *localcluster.Node) bool {
			return member.Site != lostSite
		})})
		testcluster.WaitUntil(t, "readiness follows the sites", func() bool {
			return !slices.ContainsFunc(gateways, func(gateway *localcluster.Node) bool { return f.isReady(gateway) == (gateway.Site == lostSite) })
		})
		undo()
		testcluster.WaitUntil(t, "every gateway is ready", func() bool {
			return !slices.ContainsFunc(gateways, func(gateway *localcluster.Node) bool { return !f.isReady(gateway) })
		})
	})
}
