package eventloop

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// connectSocket returns an attached socket and its peer.
func connectSocket(t *testing.T, loop *Loop) (Socket, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { peer.Close() })
	accepted, err := listener.Accept()
	require.NoError(t, err)
	socket := loop.NewSocket(accepted)
	require.NoError(t, socket.Attach())
	return socket, peer
}

// startCopying serves socket with a reader that copies to output, and returns the result of Serve.
func startCopying(socket Socket, output io.Writer) <-chan error {
	result := make(chan error, 1)
	go func() {
		result <- socket.Serve(func() error {
			_, err := io.Copy(output, socket)
			return err
		})
	}()
	return result
}

func newTestLoop(interval time.Duration) *Loop { return New(func() time.Duration { return interval }) }

func makeRandomBytes(seed, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
	return data
}

func TestReadersReceiveEveryByteAndTheLoopRestarts(t *testing.T) {
	loop := newTestLoop(time.Millisecond)
	for range 3 {
		var transfers sync.WaitGroup
		for seed := range 8 {
			socket, peer := connectSocket(t, loop)
			transfers.Go(func() {
				var received bytes.Buffer
				expected, result := makeRandomBytes(seed, 1+seed*maxBytesPerEvent), startCopying(socket, &received)
				_, err := peer.Write(expected)
				assert.NoError(t, err)
				peer.Close()
				assert.NoError(t, <-result)
				assert.True(t, bytes.Equal(expected, received.Bytes()))
			})
		}
		transfers.Wait()
		require.Nil(t, loop.poller)
	}
}

func TestWritesToAStalledPeerDoNotBlockAndKeepTheirOrder(t *testing.T) {
	socket, peer := connectSocket(t, newTestLoop(0))
	result := startCopying(socket, io.Discard)
	var expected []byte
	for seed := 0; !socket.HasBacklog(); seed++ {
		data := makeRandomBytes(seed, 1<<20)
		require.NoError(t, socket.WriteBuffers([][]byte{data[:100], nil, data[100:]}))
		expected = append(expected, data...)
	}
	require.NoError(t, socket.WriteBuffers([][]byte{[]byte("end")}))
	go func() {
		assert.NoError(t, socket.DrainBacklog())
		socket.Close()
	}()
	received, err := io.ReadAll(peer)
	require.NoError(t, err)
	require.True(t, bytes.Equal(append(expected, "end"...), received))
	require.ErrorIs(t, <-result, net.ErrClosed)
}

func TestCloseEndsTheReaderAndDrainBacklog(t *testing.T) {
	socket, _ := connectSocket(t, newTestLoop(0))
	result := startCopying(socket, io.Discard)
	require.NoError(t, socket.WriteBuffers([][]byte{make([]byte, 64<<20)}))
	time.AfterFunc(20*time.Millisecond, func() { socket.Close() })
	require.ErrorIs(t, socket.DrainBacklog(), net.ErrClosed)
	require.ErrorIs(t, <-result, net.ErrClosed)
	require.False(t, socket.TrySchedule(func() {}))
}
