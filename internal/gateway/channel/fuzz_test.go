package channel

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

func FuzzClosedChannelReleasesItsMemory(f *testing.F) {
	f.Add(devicewire.AppendFrame(encodeOpen(1, 2), devicewire.KindData, 1, []byte("ab")))
	f.Add(slices.Concat(encodeOpen(1, 0), encodeOpen(2, devicewire.MaxBodySize), devicewire.AppendFrame(nil, devicewire.KindReset, 2, nil)))
	f.Add(devicewire.AppendNumber(encodeOpen(3, 0), devicewire.KindCredit, 3, 7))
	f.Fuzz(func(t *testing.T, frames []byte) {
		channels, conn := openTestChannel(t)
		// The server handles the frames before the close frame, or closes first after a protocol violation.
		go func() { _, _ = io.Copy(io.Discard, devicewire.NewReader(conn).Source) }()
		_ = conn.Write(t.Context(), websocket.MessageBinary, frames)
		_ = conn.Close(websocket.StatusNormalClosure, "")
		require.Eventually(t, func() bool { return channels.CountConnections()+channels.config.Buffers.GetUsage() == 0 }, time.Minute, time.Millisecond)
	})
}
