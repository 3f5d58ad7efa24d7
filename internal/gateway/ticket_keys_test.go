package gateway

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/pki"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
	"github.com/tessera-drive/tessera/internal/transport/ticketkey"
	"github.com/tessera-drive/tessera/internal/transport/ticketkey/ticketkeypb"
)

// ticketKeyCluster runs distributors on a fake clock and network. A gateway's ID is also its address.
type ticketKeyCluster struct {
	t           *testing.T
	network     *simnet.Network
	credentials *pki.Credentials
	published   atomic.Pointer[publishedMap]
}

type publishedMap struct {
	*clustermap.Map
	replaced chan struct{}
}

func runTicketKeyCluster(t *testing.T, test func(*testing.T, *ticketKeyCluster)) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := pki.NewAuthority()
		require.NoError(t, err)
		cluster := &ticketKeyCluster{t: t, network: simnet.New()}
		cluster.credentials, err = authority.IssueNodeCredentials("gateway-0", "gateway", nil)
		require.NoError(t, err)
		cluster.published.Store(&publishedMap{&clustermap.Map{Nodes: map[string]*clustermap.Node{}}, make(chan struct{})})
		test(t, cluster)
	})
}

func (c *ticketKeyCluster) WaitForChange(ctx context.Context, afterVersion uint64) (*clustermap.Map, error) {
	if current := c.published.Load(); current.Version <= afterVersion {
		select {
		case <-current.replaced:
		case <-ctx.Done():
		}
	}
	return c.published.Load().Map, ctx.Err()
}

func (c *ticketKeyCluster) setState(nodeID string, state placement.NodeState) {
	previous := c.published.Load()
	next := &clustermap.Map{Version: previous.Version + 1, Nodes: maps.Clone(previous.Nodes)}
	next.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID, State: state}, Role: clustermap.RoleGateway, Address: nodeID}
	c.published.Store(&publishedMap{next, make(chan struct{})})
	close(previous.replaced)
	time.Sleep(2 * ticketKeySendTimeout)
}

func (c *ticketKeyCluster) newDistributor(nodeID, dataDirectory string) *ticketKeyDistributor {
	pool := rpc.NewPool(rpc.PoolOptions{Dial: c.network.NewDialer(nodeID)})
	c.t.Cleanup(pool.Close)
	return newTicketKeyDistributor(&node.Runtime{
		NodeID: nodeID, DataDirectory: dataDirectory, TicketKeys: ticketkey.NewKeyring(nil), Logger: slog.New(slog.DiscardHandler),
		Server: rpc.NewServer(rpc.ServerOptions{}), NewPool: func() *rpc.Pool { return pool },
	})
}

func (c *ticketKeyCluster) startGateway(nodeID string) *node.Runtime {
	distributor := c.newDistributor(nodeID, c.t.TempDir())
	go distributor.runtime.Server.Serve(c.t.Context(), c.network.Listen(nodeID))
	go func() { _ = distributor.runRotation(c.t.Context(), c) }()
	c.setState(nodeID, placement.Up)
	return distributor.runtime
}

// loadKeyFile returns a gateway outside the cluster map that has read the key file of source.
func (c *ticketKeyCluster) loadKeyFile(source *node.Runtime) *node.Runtime {
	return c.newDistributor("unregistered", source.DataDirectory).runtime
}

// createSession connects to issuer, and returns a function that reports whether that session resumes at a gateway.
func (c *ticketKeyCluster) createSession(issuer *node.Runtime, version uint16) (isResumedAt func(*node.Runtime) bool) {
	serverName := c.credentials.NewPeerTLSConfig().ServerName
	runHandshake := func(gateway *node.Runtime, offered *tls.ClientSessionState) (issued *tls.ClientSessionState, didResume bool) {
		serverConfig := &tls.Config{Certificates: []tls.Certificate{c.credentials.TLSCertificate()}}
		gateway.TicketKeys.ConfigureServer(serverConfig)
		cache := tls.NewLRUClientSessionCache(1)
		cache.Put(serverName, offered)
		clientEnd, serverEnd := net.Pipe()
		go func() {
			defer serverEnd.Close()
			_ = tls.Server(serverEnd, serverConfig).Handshake() // The client reports a failure.
		}()
		connection := tls.Client(clientEnd, &tls.Config{
			RootCAs: c.credentials.NewPeerTLSConfig().RootCAs, ServerName: serverName, ClientSessionCache: cache, MaxVersion: version,
		})
		_, err := io.ReadAll(connection)
		require.NoError(c.t, err)
		issued, _ = cache.Get(serverName)
		return issued, connection.ConnectionState().DidResume
	}
	session, _ := runHandshake(issuer, nil)
	return func(gateway *node.Runtime) bool {
		_, didResume := runHandshake(gateway, session)
		return didResume
	}
}

func TestSessionsResumeAcrossGatewaysAndRotationsButNotWithEarlierKeys(t *testing.T) {
	runTicketKeyCluster(t, func(t *testing.T, cluster *ticketKeyCluster) {
		first, second := cluster.startGateway("first"), cluster.startGateway("second")
		isOldSessionResumedAt, keyFileCopy := cluster.createSession(first, tls.VersionTLS13), cluster.loadKeyFile(second)
		require.True(t, isOldSessionResumedAt(second))
		require.True(t, isOldSessionResumedAt(keyFileCopy))

		time.Sleep(ticketkey.RotationInterval + ticketKeyResendInterval)
		isNewSessionResumedAt := cluster.createSession(first, tls.VersionTLS13)
		require.False(t, isNewSessionResumedAt(keyFileCopy))
		for _, gateway := range []*node.Runtime{first, second, cluster.loadKeyFile(first), cluster.startGateway("third")} {
			require.True(t, isOldSessionResumedAt(gateway), gateway.NodeID)
			require.True(t, isNewSessionResumedAt(gateway), gateway.NodeID)
		}
	})
}

func TestRemovedGatewayResumesNoLaterSession(t *testing.T) {
	runTicketKeyCluster(t, func(t *testing.T, cluster *ticketKeyCluster) {
		first, second, removed := cluster.startGateway("first"), cluster.startGateway("second"), cluster.startGateway("removed")
		cluster.setState(removed.NodeID, placement.Removed)
		time.Sleep(2 * ticketKeyResendInterval)
		isResumedAt := cluster.createSession(first, tls.VersionTLS13)
		require.True(t, isResumedAt(second))
		require.False(t, isResumedAt(removed))
	})
}

func TestTicketKeysArriveAfterAPartitionBetweenGateways(t *testing.T) {
	runTicketKeyCluster(t, func(t *testing.T, cluster *ticketKeyCluster) {
		cluster.network.SetBlocked("first", "second", true)
		first, second := cluster.startGateway("first"), cluster.startGateway("second")
		isResumedAt := cluster.createSession(first, tls.VersionTLS13)
		time.Sleep(ticketKeyResendInterval / 2)
		require.False(t, isResumedAt(second))
		cluster.network.SetBlocked("first", "second", false)
		time.Sleep(ticketKeyResendInterval)
		require.True(t, isResumedAt(second))
	})
}

func TestTLS12SessionsAreNotSharedAndACorruptKeyFileIsIgnored(t *testing.T) {
	runTicketKeyCluster(t, func(t *testing.T, cluster *ticketKeyCluster) {
		first, second := cluster.startGateway("first"), cluster.startGateway("second")
		require.False(t, cluster.createSession(first, tls.VersionTLS12)(second))

		require.NoError(t, os.WriteFile(filepath.Join(first.DataDirectory, ticketKeyFileName), []byte("corrupt"), 0o600))
		restarted := cluster.loadKeyFile(first)
		require.True(t, cluster.createSession(restarted, tls.VersionTLS13)(restarted))
	})
}

func TestKeyFileOfAnotherFormatVersionIsIgnored(t *testing.T) {
	runTicketKeyCluster(t, func(t *testing.T, cluster *ticketKeyCluster) {
		gateway := cluster.startGateway("first")
		isResumedAt, path := cluster.createSession(gateway, tls.VersionTLS13), filepath.Join(gateway.DataDirectory, ticketKeyFileName)
		encoded, err := os.ReadFile(path)
		require.NoError(t, err)
		var list ticketkeypb.KeyList
		require.NoError(t, list.UnmarshalVT(encoded))
		writtenVersion := list.FormatVersion
		for _, list.FormatVersion = range []uint32{4, 3, 2, 0} {
			encoded, err = list.MarshalVT()
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, encoded, 0o600))
			require.Equal(t, list.FormatVersion == 3, isResumedAt(cluster.loadKeyFile(gateway)), "format version %d", list.FormatVersion)
		}
		require.EqualValues(t, 3, writtenVersion)
	})
}
