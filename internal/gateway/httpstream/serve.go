package httpstream

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/gateway/fanout"
)

const (
	// writeTimeout disconnects a reader that accepts no data for this time.
	writeTimeout = 2 * time.Minute
	// progressChunkSize is the unit in which a write to a handler's response counts as progress.
	progressChunkSize = 16 << 10
)

// Stream is the part of fanout.Stream that a sink drives.
type Stream interface {
	Start(fanout.Sink)
	Wake()
	Close(reason *api.Problem)
}

type connectionKey struct{}

// attachConnection is the http.Server.ConnContext that lets handlers find their socket.
func attachConnection(ctx context.Context, served net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, unwrapConnection(served))
}

// findHTTP1Connection returns the connection of an HTTP/1.1 request that a Listener accepted, or nil.
func findHTTP1Connection(request *http.Request) *connection {
	if request.ProtoMajor != 1 || request.ProtoMinor != 1 {
		return nil
	}
	accepted, _ := request.Context().Value(connectionKey{}).(*connection)
	return accepted
}

// IsClosedByPeer reports whether the client of request has closed its connection, even if earlier bytes are still unread.
// It is false for a request on a channel.
func IsClosedByPeer(request *http.Request) bool {
	accepted, _ := request.Context().Value(connectionKey{}).(*connection)
	return accepted != nil && accepted.IsClosedByPeer()
}

// Serve answers request with status 200 and the headers set on writer, and starts
// stream as the body. It returns at once if it hijacked the connection, and
// otherwise when the stream ends.
func Serve(writer http.ResponseWriter, request *http.Request, stream Stream) {
	if CanHijack(request) {
		header := writer.Header()
		if socket, err := Hijack(writer, request, stream.Wake); err == nil {
			startSocketSink(socket, header, stream)
			return
		}
	}
	runHandlerSink(request.Context(), writer, stream)
}
