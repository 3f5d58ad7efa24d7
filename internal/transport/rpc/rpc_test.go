package rpc

import (
	"bytes"
	"context"
	"crypto/x509"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/pki"
)

const methodEcho, methodUnderTest Method = 1, 2

func startServer(t *testing.T, options ServerOptions, listener net.Listener) *Server {
	server := NewServer(options)
	HandleUnary(server, methodEcho, func(_ context.Context, request *Bytes) (*Bytes, error) { return request, nil })
	var running sync.WaitGroup
	running.Go(func() { server.Serve(t.Context(), listener) })
	t.Cleanup(running.Wait)
	return server
}

func openPool(t *testing.T, options PoolOptions) *Pool {
	pool := NewPool(options)
	t.Cleanup(pool.Close)
	return pool
}

func runSimulated(t *testing.T, test func(t *testing.T, network *simnet.Network, server *Server, pool *Pool)) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		server := startServer(t, ServerOptions{}, network.Listen("server"))
		test(t, network, server, openPool(t, PoolOptions{Dial: network.NewDialer("client")}))
	})
}

func issueCredentials(t *testing.T) *pki.Credentials {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueNodeCredentials("node", "storage", nil)
	require.NoError(t, err)
	return credentials
}

func startTLSServer(t *testing.T, credentials *pki.Credentials) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	authorize := func(_ *x509.Certificate, method Method) error {
		if method != methodEcho {
			return Errorf(PermissionDenied, "method is %d", method)
		}
		return nil
	}
	startServer(t, ServerOptions{ClusterID: "a", TLS: credentials.NewPeerTLSConfig(), Authorize: authorize}, listener)
	return listener.Addr().String()
}

func TestConcurrentCallsOfMixedSizesGetTheirOwnReplies(t *testing.T) {
	credentials := issueCredentials(t)
	address := startTLSServer(t, credentials)
	pool := openPool(t, PoolOptions{ClusterID: "a", TLS: credentials.NewPeerTLSConfig()})
	var callers sync.WaitGroup
	for seed := range 16 {
		callers.Go(func() {
			source := rand.NewChaCha8([32]byte{byte(seed)})
			for range 50 {
				request := make(Bytes, source.Uint64()%(1<<(source.Uint64()%21)))
				_, _ = source.Read(request)
				var response Bytes
				assert.NoError(t, pool.Call(t.Context(), address, methodEcho, request, &response))
				assert.True(t, bytes.Equal(request, response))
			}
		})
	}
	callers.Wait()
}

func TestUnauthorizedPeersAreRefused(t *testing.T) {
	credentials := issueCredentials(t)
	address := startTLSServer(t, credentials)
	foreignTLS := issueCredentials(t).NewPeerTLSConfig()
	foreignTLS.RootCAs = credentials.NewPeerTLSConfig().RootCAs
	for name, options := range map[string]PoolOptions{
		"plaintext":           {ClusterID: "a"},
		"foreign certificate": {ClusterID: "a", TLS: foreignTLS},
		"foreign cluster ID":  {ClusterID: "b", TLS: credentials.NewPeerTLSConfig()},
	} {
		require.Equal(t, Unavailable, GetCode(openPool(t, options).Call(t.Context(), address, methodEcho, nil, nil)), name)
	}
	pool := openPool(t, PoolOptions{ClusterID: "a", TLS: credentials.NewPeerTLSConfig()})
	require.Equal(t, PermissionDenied, GetCode(pool.Call(t.Context(), address, methodUnderTest, nil, nil)))
}

func TestErrorKeepsItsFields(t *testing.T) {
	runSimulated(t, func(t *testing.T, _ *simnet.Network, server *Server, pool *Pool) {
		expected := &Error{Code: NotLeader, Message: "group 3", Hint: "host:1"}
		server.Handle(methodUnderTest, func(request *Request) { request.Reply(nil, expected) })
		require.Equal(t, expected, pool.Call(t.Context(), "server", methodUnderTest, nil, nil))
	})
}

func TestSlowCallSurvivesUntilItsCancellationReachesTheHandler(t *testing.T) {
	runSimulated(t, func(t *testing.T, _ *simnet.Network, server *Server, pool *Pool) {
		var isCanceled atomic.Bool
		HandleUnary(server, methodUnderTest, func(ctx context.Context, _ *Bytes) (Bytes, error) {
			<-ctx.Done()
			isCanceled.Store(true)
			return nil, ctx.Err()
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, pool.Call(ctx, "server", methodUnderTest, nil, nil), context.DeadlineExceeded)
		synctest.Wait()
		require.True(t, isCanceled.Load())
	})
}

func TestPartitionFailsCallsAndHealingRestoresThem(t *testing.T) {
	runSimulated(t, func(t *testing.T, network *simnet.Network, _ *Server, pool *Pool) {
		network.SetBlocked("server", "client", true)
		require.Equal(t, Unavailable, GetCode(pool.Call(t.Context(), "server", methodEcho, nil, nil)))
		network.SetBlocked("server", "client", false)
		synctest.Wait()
		require.NoError(t, pool.Call(t.Context(), "server", methodEcho, nil, nil))
	})
}

func TestSendQueueIsBounded(t *testing.T) {
	runSimulated(t, func(t *testing.T, network *simnet.Network, _ *Server, pool *Pool) {
		network.SetBlocked("client", "server", true)
		require.NoError(t, pool.Send("server", methodEcho, nil))
		synctest.Wait()
		require.NoError(t, pool.Send("server", methodEcho, make(Bytes, queueByteLimit)))
		require.Equal(t, Overloaded, GetCode(pool.Send("server", methodEcho, nil)))
	})
}

func TestSlowStreamReaderLimitsOnlyItsOwnSender(t *testing.T) {
	runSimulated(t, func(t *testing.T, _ *simnet.Network, server *Server, pool *Pool) {
		const itemSize, itemCount = 100 << 10, 200
		var sentCount atomic.Int64
		HandleStream(server, methodUnderTest, func(_ context.Context, _ *Bytes, send func(Bytes) error) error {
			for index := range itemCount {
				if err := send(bytes.Repeat([]byte{byte(index)}, itemSize)); err != nil {
					return err
				}
				sentCount.Add(1)
			}
			return nil
		})
		var receivedCount int64
		require.NoError(t, Stream(t.Context(), pool, "server", methodUnderTest, nil, func(item *Bytes) error {
			synctest.Wait()
			require.Equal(t, byte(receivedCount), (*item)[0])
			require.LessOrEqual(t, sentCount.Load()-receivedCount, int64(streamWindowSize/itemSize+1))
			receivedCount++
			return pool.Call(t.Context(), "server", methodEcho, nil, nil)
		}))
		require.EqualValues(t, itemCount, receivedCount)
	})
}

func FuzzServerSurvivesMalformedFrames(f *testing.F) {
	queue := newSendQueue()
	require.NoError(f, queue.enqueue(header{kind: kindHello}, nil))
	require.NoError(f, queue.enqueue(header{kind: kindRequest, method: methodEcho, callID: 1}, Bytes("a")))
	require.NoError(f, queue.enqueue(header{kind: kindCancel, callID: 1}, nil))
	f.Add(queue.chunks.buffers[0])
	f.Fuzz(func(t *testing.T, input []byte) {
		runSimulated(t, func(t *testing.T, network *simnet.Network, _ *Server, pool *Pool) {
			conn, err := network.NewDialer("malformed")(t.Context(), "server")
			require.NoError(t, err)
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			_, _ = conn.Write(input) // The server may close the connection first.
			require.NoError(t, conn.Close())
			require.NoError(t, pool.Call(t.Context(), "server", methodEcho, nil, nil))
		})
	})
}

func TestForwardedBodyOutlivesItsRelease(t *testing.T) {
	runSimulated(t, func(t *testing.T, _ *simnet.Network, server *Server, pool *Pool) {
		server.Handle(methodUnderTest, func(request *Request) {
			pool.Forward("server", methodEcho, request, Bytes("suffix"), func(body []byte, err error) { request.Reply(Bytes(body), err) })
			request.Release()
		})
		var callers sync.WaitGroup
		for index := range 60 {
			callers.Go(func() {
				request := bytes.Repeat([]byte{byte(index)}, []int{0, 1000, 100_000}[index%3])
				var response Bytes
				assert.NoError(t, pool.Call(t.Context(), "server", methodUnderTest, Bytes(request), &response))
				assert.True(t, bytes.Equal(append(request, "suffix"...), response))
			})
		}
		callers.Wait()
	})
}

// slowConnection receives 128 KiB per second at most.
type slowConnection struct{ net.Conn }

func (c slowConnection) Read(buffer []byte) (int, error) {
	time.Sleep(time.Second / 8)
	return c.Conn.Read(buffer[:min(len(buffer), 16<<10)])
}

func TestResponseInProgressKeepsItsConnectionAlive(t *testing.T) {
	runSimulated(t, func(t *testing.T, network *simnet.Network, _ *Server, _ *Pool) {
		pool := openPool(t, PoolOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := network.NewDialer("client")(ctx, address)
			return slowConnection{conn}, err
		}})
		var response Bytes
		require.NoError(t, pool.Call(t.Context(), "server", methodEcho, make(Bytes, 1<<20), &response))
		require.Len(t, response, 1<<20)
	})
}
