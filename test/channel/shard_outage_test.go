package channel

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestAvailableNamespaceIsDeliveredWhileTheDeviceSearchesForAnotherGateway(t *testing.T) {
	t.Parallel()
	options := testcluster.ShardOutageOptions
	options.GatewayCount, options.StorageNodeCount = 2, 3
	cluster := testcluster.Start(t, options)
	outage := cluster.PlanShardOutage()
	createNamespace := func(prefix string, shard int) api.NamespaceID {
		namespace, err := cluster.Admin.ResolveNamespace(t.Context(), cluster.CreateNamespaceInShard(cluster.Admin, prefix, shard))
		require.NoError(t, err)
		return namespace.ID
	}
	available, unavailable := createNamespace("available", outage.AvailableShard), createNamespace("unavailable", outage.UnavailableShard)
	colleague := cluster.Connect(cluster.AdminToken, cluster.Gateways[0])

	tlsConfig, err := client.LoadTLSConfig(cluster.CAFile)
	require.NoError(t, err)
	var deliveredSeq atomic.Uint64
	var isRefused, isSearching atomic.Bool
	sdk, err := client.New(client.Config{Gateways: cluster.Gateways[:1], Token: cluster.AdminToken, TLS: tlsConfig,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if deliveredSeq.Load() == 0 {
				return new(net.Dialer).DialContext(ctx, network, address)
			}
			isSearching.Store(true)
			return nil, net.ErrClosed
		},
	})
	require.NoError(t, err)
	defer sdk.Close()
	go func() {
		_ = sdk.Watch(t.Context(), []api.Cursor{{Namespace: available}, {Namespace: unavailable}}, client.WatchHandler{ // It ends with the test.
			OnEntries: func(event api.WatchEvent) error {
				if event.Namespace == available {
					deliveredSeq.Store(uint64(event.Entries[len(event.Entries)-1].Seq))
				}
				return nil
			},
			OnConnectionChange: func(err error) { isRefused.CompareAndSwap(false, api.GetCode(err) == api.CodeUnavailable) },
		})
	}()
	requireDelivery := func() {
		seq := writeNewFile(t, colleague, available)
		testcluster.WaitUntil(t, "the save is delivered", func() bool { return deliveredSeq.Load() >= uint64(seq) })
	}
	requireDelivery()

	// While its peer is silent, gateway-0 cannot tell its devices that every gateway lacks the shard.
	require.NoError(t, cluster.FindNode("gateway-1").Pause())
	require.NoError(t, localcluster.ForEachNode(outage.Nodes, (*localcluster.Node).Kill))
	testcluster.WaitUntil(t, "the device searches for another gateway", func() bool { return isRefused.Load() && isSearching.Load() })
	requireDelivery()
}
