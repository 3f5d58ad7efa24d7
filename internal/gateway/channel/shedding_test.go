package channel

import (
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

func TestRequestAtAnEvacuatingGatewayIsAnsweredWithOneGoAway(t *testing.T) {
	expected := devicewire.GoAway{IsUrgent: true}
	requireOneGoAway(t, expected, func(channels *Server) { channels.evacuation.Store(&expected) })
}

func TestRequestAtADivertingGatewayIsAnsweredWithTheURLOfAFasterPeer(t *testing.T) {
	const url = "https://faster.example"
	requireOneGoAway(t, devicewire.GoAway{URL: url}, func(channels *Server) { channels.SetDiversion([]string{url}) })
}

func requireOneGoAway(t *testing.T, expected devicewire.GoAway, startShedding func(*Server)) {
	channels, conn := openTestChannel(t)
	reader := devicewire.NewReader(conn)
	readFrame := func() (devicewire.Kind, []byte) {
		header, err := reader.ReadHeader()
		require.NoError(t, err)
		payload := make([]byte, header.Length)
		require.NoError(t, reader.ReadPayload(payload))
		return header.Kind, payload
	}
	require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, encodeOpen(1, 0)))
	readFrame() // The heartbeat shows that the channel is registered.
	channels.listConnections()[0].shedTime.Add(-int64(MinShedAge))
	startShedding(channels)

	require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, append(encodeOpen(2, 0), encodeOpen(3, 0)...)))
	kind, payload := readFrame()
	for kind == devicewire.KindHeartbeat {
		kind, payload = readFrame()
	}
	require.Equal(t, devicewire.KindGoAway, kind)
	require.Equal(t, expected, devicewire.ParseGoAway(payload))
	kind, _ = readFrame()
	require.Equal(t, devicewire.KindHeartbeat, kind)
}
