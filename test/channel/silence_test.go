package channel

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// pausableConn withholds received bytes while isPaused is set.
type pausableConn struct {
	net.Conn
	isPaused *atomic.Bool
}

func (c pausableConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	for c.isPaused.Load() {
		time.Sleep(time.Millisecond)
	}
	return count, err
}

func TestWatchReportsAStalledLinkAndResumesOnTheSameChannel(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Options{})
	tlsConfig, err := client.LoadTLSConfig(cluster.CAFile)
	require.NoError(t, err)
	var isPaused, hasSubscribed atomic.Bool
	defer isPaused.Store(false)
	sdk, err := client.New(client.Config{Gateways: cluster.Gateways, Token: cluster.AdminToken, TLS: tlsConfig,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if hasSubscribed.Load() {
				return nil, net.ErrClosed
			}
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return pausableConn{conn, &isPaused}, err
		},
	})
	require.NoError(t, err)
	defer sdk.Close()
	cursors := []api.Cursor{{Namespace: cluster.CreateNamespace(cluster.Admin, "stalled")}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err = sdk.Watch(ctx, cursors, client.WatchHandler{OnConnectionChange: func(err error) {
		switch {
		case err != nil:
			isPaused.Store(false)
		case hasSubscribed.Swap(true):
			cancel()
		default:
			isPaused.Store(true)
		}
	}})
	require.ErrorIs(t, err, context.Canceled)
}
