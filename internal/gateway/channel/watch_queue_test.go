package channel

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

// It is a regression test of X128.
func TestSubscriptionsOpenInTurnsAndDelayNoOtherRequest(t *testing.T) {
	const slotCount, watchCount = 2, 20
	var watchStartCount, otherCount atomic.Int32
	shardContext, answerWatches := context.WithCancel(t.Context())
	defer answerWatches()
	channels, url := startTestServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/watch" {
			otherCount.Add(1)
			return
		}
		watchStartCount.Add(1)
		<-shardContext.Done()
		// The device reads nothing, so this blocks until the channel closes.
		for _, err := writer.Write(make([]byte, responseBufferSize)); err == nil; {
			_, err = io.WriteString(writer, "entries of a namespace")
		}
	}, Config{IsInStorm: func() bool { return false }})
	channels.watches.mutex.Lock()
	channels.watches.freeSlotCount = slotCount
	channels.watches.mutex.Unlock()
	conn, _, err := websocket.Dial(t.Context(), url, &websocket.DialOptions{ //nolint:bodyclose // The library closes it.
		Subprotocols: []string{devicewire.Protocol}, HTTPHeader: http.Header{"Authorization": {"Bearer token"}},
	})
	require.NoError(t, err)
	defer func() { _ = conn.CloseNow() }()

	var frames []byte
	for streamID := uint32(1); streamID <= watchCount; streamID++ {
		frames = devicewire.AppendFrame(frames, devicewire.KindOpen, streamID, (&devicewire.RequestHead{Method: http.MethodGet, Path: "/v1/watch"}).AppendTo(nil))
	}
	frames = devicewire.AppendFrame(frames, devicewire.KindReset, watchCount, nil)
	require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, append(frames, encodeOpen(watchCount+1, 0)...)))
	require.Eventually(t, func() bool { return otherCount.Load() == 1 && watchStartCount.Load() >= slotCount }, time.Minute, time.Millisecond)
	require.EqualValues(t, slotCount, watchStartCount.Load())

	answerWatches()
	require.Eventually(t, func() bool {
		channels.watches.mutex.Lock()
		defer channels.watches.mutex.Unlock()
		return channels.watches.freeSlotCount == slotCount
	}, time.Minute, time.Millisecond)
	require.EqualValues(t, watchCount-1, watchStartCount.Load(), "the subscription that was reset must not open")
}
