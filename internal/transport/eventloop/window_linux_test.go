package eventloop

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startEchoing serves socket with a reader that returns each byte and counts it in byteCount.
func startEchoing(socket Socket, isDeferrable bool, byteCount *atomic.Int64) <-chan error {
	result := make(chan error, 1)
	go func() {
		result <- socket.Serve(func() error {
			for buffer := make([]byte, 16); ; {
				socket.SetDeferrable(isDeferrable)
				count, err := socket.Read(buffer)
				if err != nil {
					return err
				}
				byteCount.Add(int64(count))
				if _, err := socket.Write(buffer[:count]); err != nil {
					return err
				}
			}
		})
	}()
	return result
}

func requireEcho(t *testing.T, peer net.Conn) {
	t.Helper()
	_, err := peer.Write([]byte{1})
	require.NoError(t, err)
	_, err = peer.Read(make([]byte, 1))
	require.NoError(t, err)
}

func TestWindowDelaysOnlyDeferrableSocketsAndNotTheirClose(t *testing.T) {
	const endlessLength = 200 * 365 * 24 * time.Hour
	loop := newTestLoop(0)
	loop.SetWindow(Window{GetLength: func() time.Duration { return endlessLength }})
	deferred, deferredPeer := connectSocket(t, loop)
	immediate, immediatePeer := connectSocket(t, loop)
	var deferredCount atomic.Int64
	deferredResult, immediateResult := startEchoing(deferred, true, &deferredCount), startEchoing(immediate, false, new(atomic.Int64))

	// The deferral starts after the first read on the loop during a window.
	for attempt, sentCount := 0, int64(0); deferredCount.Load()+100 > sentCount; attempt++ {
		require.Less(t, attempt, 100_000, "the deferrable socket is read at once")
		_, err := deferredPeer.Write([]byte{1})
		require.NoError(t, err)
		sentCount++
		requireEcho(t, immediatePeer)
	}
	deferred.Close()
	require.ErrorIs(t, <-deferredResult, net.ErrClosed)
	immediatePeer.Close()
	require.ErrorIs(t, <-immediateResult, io.EOF)
}

func TestDeferredSocketIsReadInGatherAndAtOnceAfterTheLastWindow(t *testing.T) {
	var length, byteCount, gatheredCount atomic.Int64
	length.Store(int64(time.Millisecond))
	loop := newTestLoop(0)
	loop.SetWindow(Window{
		GetLength: func() time.Duration { return time.Duration(length.Load()) },
		Gather: func(readSockets func()) {
			previousCount := byteCount.Load()
			readSockets()
			gatheredCount.Add(byteCount.Load() - previousCount)
		},
	})
	socket, peer := connectSocket(t, loop)
	result := startEchoing(socket, true, &byteCount)
	for attempt := 0; gatheredCount.Load() < 10; attempt++ {
		require.Less(t, attempt, 100_000, "Gather reads nothing")
		requireEcho(t, peer)
	}
	length.Store(0)
	previousCount := gatheredCount.Load()
	for range 100 {
		requireEcho(t, peer)
	}
	require.LessOrEqual(t, gatheredCount.Load(), previousCount+3, "at most the current round and the last window gather")
	peer.Close()
	require.ErrorIs(t, <-result, io.EOF)
}

func TestReadersReceiveEveryByteWhileWindowsAndDeferralsChange(t *testing.T) {
	for seed := range 4 {
		loop, lengths := newTestLoop(time.Duration(seed%2)*time.Millisecond), rand.New(rand.NewPCG(uint64(seed), 0))
		var mutex sync.Mutex // The loop's goroutine changes when it has had no socket.
		loop.SetWindow(Window{
			GetLength: func() time.Duration {
				mutex.Lock()
				defer mutex.Unlock()
				return time.Duration(lengths.IntN(3)) * time.Millisecond
			},
			Gather: func(readSockets func()) { readSockets() },
		})
		var transfers sync.WaitGroup
		for index := range 6 {
			socket, peer := connectSocket(t, loop)
			expected := makeRandomBytes(index, 1+index*maxBytesPerEvent/2)
			transfers.Go(func() {
				defer peer.Close()
				random := rand.New(rand.NewPCG(uint64(seed), uint64(index)))
				for remaining := expected; len(remaining) > 0; time.Sleep(time.Duration(random.IntN(500)) * time.Microsecond) {
					count, err := peer.Write(remaining[:min(len(remaining), 1<<random.IntN(22))])
					if remaining = remaining[count:]; !assert.NoError(t, err) {
						return
					}
				}
			})
			transfers.Go(func() {
				var received bytes.Buffer
				random := rand.New(rand.NewPCG(uint64(index), uint64(seed)))
				assert.ErrorIs(t, socket.Serve(func() (err error) {
					for err == nil {
						socket.SetDeferrable(random.IntN(4) > 0)
						_, err = io.CopyN(&received, socket, 1<<random.IntN(18))
					}
					return err
				}), io.EOF)
				assert.True(t, bytes.Equal(expected, received.Bytes()), "seed %d, socket %d", seed, index)
			})
		}
		transfers.Wait()
		require.Nil(t, loop.poller)
	}
}
