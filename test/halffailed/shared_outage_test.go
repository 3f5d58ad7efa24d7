package halffailed

import (
	"context"
	"crypto/rand"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestDeviceKeepsItsGatewayThroughAnOutageOfABackend(t *testing.T) {
	for _, role := range []node.Role{node.RoleMetadata, node.RoleStorage} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, localcluster.Options{
				StorageNodeCount: 3, MetadataNodeCount: 3, GatewayCount: 2, Settings: map[string]string{"storage.request_timeout": "2s"},
			})
			namespace := cluster.CreateNamespace(cluster.Admin, "project")
			tlsConfig, err := client.LoadTLSConfig(cluster.CAFile)
			require.NoError(t, err)
			var dialCount atomic.Int32
			device, err := client.New(client.Config{
				Gateways: cluster.Gateways, Token: cluster.AdminToken, TLS: tlsConfig, RetryTimeout: 3 * time.Second,
				DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
					dialCount.Add(1)
					return new(net.Dialer).DialContext(ctx, network, address)
				},
			})
			require.NoError(t, err)
			defer device.Close()
			saveFile := func() error {
				_, err := device.WriteFile(t.Context(), namespace, rand.Text(), 0, []byte(rand.Text()))
				return err
			}
			testcluster.WaitUntil(t, "a save succeeds", func() bool { return saveFile() == nil })

			require.NoError(t, localcluster.ForEachNode(cluster.ListNodes(role)[:2], (*localcluster.Node).Kill))
			// A gateway that the machine starves may be left for its own silence.
			testcluster.WaitUntil(t, "a save and its retries fail without a new connection", func() bool {
				previousCount := dialCount.Load()
				return api.GetCode(saveFile()) == api.CodeUnavailable && dialCount.Load() == previousCount
			})
		})
	}
}
