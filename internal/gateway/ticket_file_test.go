package gateway

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
	"github.com/tessera-drive/tessera/internal/transport/ticketkey"
)

func TestKeyFileNeedsTheCredentialsOfItsGateway(t *testing.T) {
	runTicketKeyCluster(t, func(t *testing.T, cluster *ticketKeyCluster) {
		gateway := cluster.startGateway("first")
		isResumedAt, path := cluster.createSession(gateway, tls.VersionTLS13), filepath.Join(gateway.DataDirectory, ticketKeyFileName)
		other := &node.Runtime{
			DataDirectory: gateway.DataDirectory, Logger: gateway.Logger, NewPool: gateway.NewPool,
			Server: rpc.NewServer(rpc.ServerOptions{}), TicketKeys: ticketkey.NewKeyring(nil), TicketFileKey: [32]byte{1},
		}
		require.False(t, isResumedAt(newTicketKeyDistributor(other).runtime))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		list := gateway.TicketKeys.ExportKeys()
		require.NotContains(t, string(content), string(list.Keys[0].Secret))

		list.FormatVersion = 1
		content, err = list.MarshalVT()
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.False(t, isResumedAt(cluster.loadKeyFile(gateway)), "unencrypted keys must not load")
	})
}
