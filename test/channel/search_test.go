package channel

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// Each dial blocks until dialCount dials are pending at once, so a search that abandons or serializes its attempts never connects.
func TestSearchKeepsEarlierAttemptsWhileItTriesFurtherGateways(t *testing.T) {
	t.Parallel()
	const dialCount = 4
	cluster := testcluster.Start(t, localcluster.Options{})
	tlsConfig, err := client.LoadTLSConfig(cluster.CAFile)
	require.NoError(t, err)
	var gateways []string
	for index := range dialCount {
		gateways = append(gateways, fmt.Sprint("https://127.0.0.1:", index+1)) // DialContext ignores the address.
	}
	for name, reachableNumber := range map[string]int32{"the first is slow": 1, "only the last is reachable": dialCount} {
		t.Run(name, func(t *testing.T) {
			var pendingCount, startedCount atomic.Int32
			allPending := make(chan struct{})
			sdk, err := client.New(client.Config{Gateways: gateways, Token: cluster.AdminToken, TLS: tlsConfig,
				DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
					defer pendingCount.Add(-1)
					number, released := startedCount.Add(1), allPending
					if pendingCount.Add(1) == dialCount && number == dialCount {
						close(allPending)
					}
					if number != reachableNumber {
						released = nil
					}
					select {
					case <-released:
						return new(net.Dialer).DialContext(ctx, network, cluster.ListNodes(node.RoleGateway)[0].HTTPAddress)
					case <-ctx.Done():
						return nil, ctx.Err()
					}
				},
			})
			require.NoError(t, err)
			defer sdk.Close()
			_, err = sdk.GetIdentity(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, dialCount, startedCount.Load())
		})
	}
}
