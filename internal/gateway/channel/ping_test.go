package channel

import (
	"io"
	"net/http"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

func TestPeerIsConfirmedUnlessItHasResetTheStream(t *testing.T) {
	for _, isReset := range []bool{false, true} {
		hasArrived, isConfirmed := make(chan struct{}), make(chan bool, 1)
		_, url := startTestServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			close(hasArrived)
			isConfirmed <- writer.(*Stream).ConfirmPeer(t.Context())
		}, Config{IsInStorm: func() bool { return false }})
		conn, _, err := websocket.Dial(t.Context(), url, &websocket.DialOptions{ //nolint:bodyclose // The library closes it.
			Subprotocols: []string{devicewire.Protocol}, HTTPHeader: http.Header{"Authorization": {"Bearer token"}},
		})
		require.NoError(t, err)
		require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, encodeOpen(1, 0)))
		if <-hasArrived; isReset { // The link has delayed the reset.
			require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, devicewire.AppendFrame(nil, devicewire.KindReset, 1, nil)))
		}
		go func() { _, _ = io.Copy(io.Discard, devicewire.NewReader(conn).Source) }() // A read answers the ping.
		require.Equal(t, !isReset, <-isConfirmed)
		_ = conn.CloseNow()
	}
}
