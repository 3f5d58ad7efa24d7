package rpc

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/transport/pki"
)

func TestLaterConnectionsResumeTheSessionAndIdentityOfTheirOwnPeer(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	newConfig := func(nodeID string) *tls.Config {
		credentials, err := authority.IssueNodeCredentials(nodeID, "storage", nil)
		require.NoError(t, err)
		return credentials.NewPeerTLSConfig()
	}
	addresses := map[string]string{}
	var resumedCount atomic.Int64
	for _, nodeID := range []string{"first", "second"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		config := newConfig(nodeID)
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if state.DidResume && state.PeerCertificates[0].Subject.CommonName == "client" {
				resumedCount.Add(1)
			}
			return nil
		}
		startServer(t, ServerOptions{TLS: config}, listener)
		addresses[nodeID] = listener.Addr().String()
	}
	clientConfig := newConfig("client")
	for poolIndex := range 3 {
		pool := openPool(t, PoolOptions{TLS: clientConfig})
		for nodeID, address := range addresses {
			require.NoError(t, pool.CallNode(t.Context(), nodeID, address, methodEcho, Bytes("request"), nil))
		}
		require.ErrorContains(t, pool.CallNode(t.Context(), "first", addresses["second"], methodEcho, nil, nil), "expected node")
		require.EqualValues(t, poolIndex*len(addresses), resumedCount.Load())
	}
}
