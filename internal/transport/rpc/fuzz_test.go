package rpc

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzClientFinishesCallAtMostOnce(f *testing.F) {
	queue := newSendQueue()
	require.NoError(f, queue.enqueue(header{kind: kindStreamItem, callID: 1}, Bytes("item")))
	require.NoError(f, queue.enqueue(header{kind: kindResponse, callID: 1}, Bytes("response")))
	require.NoError(f, queue.enqueue(header{kind: kindError, callID: 1}, encodeError(Errorf(NotLeader, "message"))))
	f.Add(queue.chunks.buffers[0])
	f.Fuzz(func(t *testing.T, stream []byte) {
		connection, finishCount := newClientConnection(t.Context(), "server", PoolOptions{}), 0
		callID, err := connection.startCall(methodEcho, nil, pendingCall{
			finish:      func([]byte, error) { finishCount++ },
			receiveItem: func([]byte) { require.Zero(t, finishCount) },
		})
		require.NoError(t, err)
		require.Error(t, connection.readFrames(bufio.NewReader(bytes.NewReader(stream))))
		if _, isPending := connection.findCall(callID, true); isPending {
			finishCount++
		}
		require.Equal(t, 1, finishCount)
	})
}
