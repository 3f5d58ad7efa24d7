package channel

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// slowConn receives at most 1,000 bytes per second while isSlow is set.
type slowConn struct {
	net.Conn
	isSlow *atomic.Bool
}

func (c slowConn) Read(buffer []byte) (int, error) {
	if c.isSlow.Load() {
		time.Sleep(50 * time.Millisecond)
	}
	return c.Conn.Read(buffer[:min(len(buffer), 50)])
}

func TestChannelOutlastsAFrameThatArrivesSlowerThanItsTimeouts(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 1})
	namespace := cluster.CreateNamespace(cluster.Admin, "slow")
	_, err := cluster.Admin.WriteFile(t.Context(), namespace, "brief", 0, testcluster.GenerateContent(1, 12_000))
	require.NoError(t, err)
	tlsConfig, err := client.LoadTLSConfig(cluster.CAFile)
	require.NoError(t, err)
	var isSlow atomic.Bool
	sdk, err := client.New(client.Config{Gateways: cluster.Gateways, Token: cluster.AdminToken, TLS: tlsConfig,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return slowConn{conn, &isSlow}, err
		},
	})
	require.NoError(t, err)
	defer sdk.Close()
	file, err := sdk.Stat(t.Context(), namespace, client.Query{Path: "brief"})
	require.NoError(t, err)
	isSlow.Store(true)
	require.NoError(t, sdk.Download(t.Context(), namespace, file, io.Discard))
}
