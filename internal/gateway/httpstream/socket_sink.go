package httpstream

import (
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/tessera-drive/tessera/internal/gateway/fanout"
)

// socketSink writes a chunked HTTP/1.1 response. Its writes go to memory, so only Flush can fail.
type socketSink struct{ socket *Socket }

func startSocketSink(socket *Socket, header http.Header, stream Stream) {
	_, _ = io.WriteString(socket, "HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n")
	_ = header.Write(socket)
	_, _ = io.WriteString(socket, "\r\n")
	if socket.Flush() != nil {
		stream.Close(fanout.ErrDisconnected)
	}
	stream.Start(socketSink{socket})
}

// IsWritable is true for a closed socket, so that Send reports it.
func (s socketSink) IsWritable() bool { return s.socket.IsWritable() || s.socket.IsClosed() }

// Send writes data as one chunk. An empty chunk ends the response.
func (s socketSink) Send(data []byte) error {
	if s.socket.IsClosed() {
		return net.ErrClosed
	}
	_, _ = fmt.Fprintf(s.socket, "%x\r\n%s\r\n", len(data), data)
	return s.socket.Flush()
}

func (s socketSink) Close() {
	if s.IsWritable() {
		_ = s.Send(nil) // best effort: the peer may be gone
	}
	s.socket.Abort()
}
