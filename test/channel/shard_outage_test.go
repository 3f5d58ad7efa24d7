package channel

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/cluster/node"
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

// It is the regression test of X614.
func TestDeviceStaysDuringAShardOutageUntilASilentGatewayHasTheShard(t *testing.T) {
	t.Parallel()
	const probeCount = 5
	options := testcluster.ShardOutageOptions
	options.GatewayCount, options.StorageNodeCount = 3, 3
	cluster := testcluster.Start(t, options)
	outage, gateways := cluster.PlanShardOutage(), cluster.ListNodes(node.RoleGateway)
	namespace, err := cluster.Admin.ResolveNamespace(t.Context(), cluster.CreateNamespaceInShard(cluster.Admin, "unavailable", outage.UnavailableShard))
	require.NoError(t, err)
	silent := gateways[2]
	status, err := cluster.Admin.GetCluster(t.Context())
	require.NoError(t, err)
	blockedAddresses := []string{silent.Address}
	blockAddresses := func() {
		for _, peer := range gateways[:2] {
			require.NoError(t, peer.SetConditions(fault.Conditions{BlockedAddresses: blockedAddresses}))
		}
	}
	blockAddresses()
	require.NoError(t, localcluster.ForEachNode(outage.Nodes, (*localcluster.Node).Kill))

	tlsConfig, err := client.LoadTLSConfig(cluster.CAFile)
	require.NoError(t, err)
	var isSilentReachable atomic.Bool
	var successiveProbeCount atomic.Int32
	sdk, err := client.New(client.Config{Gateways: cluster.Gateways, Token: cluster.AdminToken, TLS: tlsConfig,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != silent.HTTPAddress {
				successiveProbeCount.Store(0)
			} else if !isSilentReachable.Load() {
				successiveProbeCount.Add(1)
				return nil, net.ErrClosed
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	})
	require.NoError(t, err)
	defer sdk.Close()
	go func() { _ = sdk.Watch(t.Context(), []api.Cursor{{Namespace: namespace.ID}}, client.WatchHandler{}) }() // It ends with the test.
	testcluster.WaitUntil(t, "the device dials only the silent gateway", func() bool { return successiveProbeCount.Load() >= probeCount })

	require.Zero(t, countWatchRequests(t, silent))
	isSilentReachable.Store(true)
	for _, voterID := range status.Groups[1+outage.UnavailableShard].Voters {
		blockedAddresses = append(blockedAddresses, cluster.FindNode(voterID).Address)
	}
	blockAddresses()
	require.NoError(t, localcluster.ForEachNode(outage.Nodes, (*localcluster.Node).Start))
	testcluster.WaitUntil(t, "the device subscribes at the silent gateway", func() bool { return countWatchRequests(t, silent) > 0 })
}
