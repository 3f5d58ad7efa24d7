package rpc

import (
	"bytes"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/transport/eventloop"
)

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func TestEventLoopServesCallsWhileAnotherPeerIsStalled(t *testing.T) {
	for name, testCase := range map[string]struct {
		isEncrypted  bool
		pollInterval time.Duration
	}{
		"plaintext": {}, "TLS": {isEncrypted: true},
		"plaintext with polling": {pollInterval: 5 * time.Millisecond}, "TLS with polling": {isEncrypted: true, pollInterval: 5 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			var options PoolOptions
			if testCase.isEncrypted {
				options.TLS = issueCredentials(t).NewPeerTLSConfig()
			}
			loop := eventloop.New(func() time.Duration { return testCase.pollInterval })
			listener, stalledListener := listenOnLoopback(t), listenOnLoopback(t)
			startServer(t, ServerOptions{TLS: options.TLS}, listener).SetEventLoop(loop)
			startServer(t, ServerOptions{TLS: options.TLS}, stalledListener).Handle(methodUnderTest, func(*Request) { <-t.Context().Done() })

			var callers sync.WaitGroup
			for poolIndex := range 4 {
				pool := openPool(t, options)
				pool.SetEventLoop(loop)
				for callerIndex := range 3 {
					callers.Go(func() {
						source := rand.NewChaCha8([32]byte{byte(poolIndex), byte(callerIndex)})
						for range 15 {
							request := make(Bytes, source.Uint64()%(1<<(source.Uint64()%23)))
							_, _ = source.Read(request)
							_ = pool.Send(stalledListener.Addr().String(), methodUnderTest, request) // Fails after the liveness timeout.
							var response Bytes
							assert.NoError(t, pool.Call(t.Context(), listener.Addr().String(), methodEcho, request, &response))
							assert.True(t, bytes.Equal(request, response))
						}
					})
				}
			}
			callers.Wait()
		})
	}
}

func TestPendingCallOnAnEventLoopFailsWhenThePeerCloses(t *testing.T) {
	listener, pool := listenOnLoopback(t), openPool(t, PoolOptions{})
	pool.SetEventLoop(eventloop.New(func() time.Duration { return 0 }))
	result := make(chan error, 1)
	pool.Start(listener.Addr().String(), methodEcho, Bytes("request"), func(_ []byte, err error) { result <- err })
	accepted, err := listener.Accept()
	require.NoError(t, err)
	_, err = accepted.Read(make([]byte, 1))
	require.NoError(t, err)
	accepted.Close()
	require.Equal(t, Unavailable, GetCode(<-result))
}
