package client

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

func TestCorruptPushedBlockIsReportedAndFetchedAgain(t *testing.T) {
	expected, corruptCount := block.New([]byte("right")), 0
	sdk := connectToHandlers(t, func(response http.ResponseWriter, _ *http.Request) {
		_, _ = response.Write(append(expected.AppendPacked(nil), expected.Data...))
	})
	sdk.onCorruptBlock = func(error) { corruptCount++ }
	require.NoError(t, sdk.pushed.handleFrame(devicewire.KindPushOffer, expected.AppendPacked(nil)))
	require.NoError(t, sdk.pushed.handleFrame(devicewire.KindPush, append(expected.AppendPacked(nil), "wrong"...)))
	var received []byte
	require.NoError(t, sdk.FetchBlocks(t.Context(), 1, block.List{expected.Ref}, func(_ int, data []byte) error {
		received = append(received, data...)
		return nil
	}))
	require.Equal(t, expected.Data, received)
	require.Equal(t, 1, corruptCount)
}
