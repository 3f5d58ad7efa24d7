package noderpc

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/transport/pki"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestNodeAtTheAddressOfAnotherDoesNotAnswerForIt(t *testing.T) {
	const methodEcho rpc.Method = 1
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueNodeCredentials("moved", "storage", nil)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var requestCount atomic.Int64
	server := rpc.NewServer(rpc.ServerOptions{TLS: credentials.NewPeerTLSConfig()})
	rpc.HandleUnary(server, methodEcho, func(_ context.Context, request *rpc.Bytes) (*rpc.Bytes, error) {
		requestCount.Add(1)
		return request, nil
	})
	var running sync.WaitGroup
	running.Go(func() { server.Serve(t.Context(), listener) })
	t.Cleanup(running.Wait)
	pool := rpc.NewPool(rpc.PoolOptions{TLS: credentials.NewPeerTLSConfig()})
	defer pool.Close()

	address := listener.Addr().String()
	clusterMap := &clustermap.Map{Nodes: map[string]*clustermap.Node{"dead": {Address: address}, "moved": {Address: address}}}
	callNode := func(nodeID string) error {
		_, err := Call[rpc.Bytes](t.Context(), Endpoint{pool, func() *clustermap.Map { return clusterMap }, nodeID}, methodEcho, rpc.Bytes{1}, CallTimeout)
		return err
	}
	require.ErrorContains(t, callNode("dead"), `expected node "dead"`)
	require.NoError(t, callNode("moved"))
	require.Equal(t, rpc.Unavailable, rpc.GetCode(callNode("dead")))
	require.EqualValues(t, 1, requestCount.Load())
}
