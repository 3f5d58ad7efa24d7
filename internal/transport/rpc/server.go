package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/transport/eventloop"
)

const acceptRetryDelay = 100 * time.Millisecond

// ServerOptions configures a Server.
type ServerOptions struct {
	// ClusterID must equal the client's.
	ClusterID string
	// TLS is nil for plaintext.
	TLS *tls.Config
	// Authorize, if set, returns an error unless the holder of a verified certificate may call method.
	Authorize func(peer *x509.Certificate, method Method) error
	// Logger receives refused connections. It may be nil.
	Logger *slog.Logger
}

// Server dispatches requests to handlers. Handlers may be registered while it
// serves; until then their methods answer Unavailable.
type Server struct {
	options ServerOptions
	routes  sync.Map // Method to *route.
	loop    atomic.Pointer[eventloop.Loop]
	// refusalLog limits the log, because every refused peer reconnects several times per second.
	refusalLog rate.Sometimes
}

// route has exactly one of its fields set.
type route struct {
	handleInline func(*Request)
	handleCall   func(call *serverCall, body []byte) (Marshaler, error)
}

// NewServer returns a server without handlers.
func NewServer(options ServerOptions) *Server {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	return &Server{options: options, refusalLog: rate.Sometimes{First: 10, Interval: time.Second}}
}

// SetEventLoop makes loop serve the connections that are accepted from now on.
func (s *Server) SetEventLoop(loop *eventloop.Loop) { s.loop.Store(loop) }

// Serve accepts connections until ctx ends or listener is closed. It closes
// listener and every connection, and waits for running handlers.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	var connections sync.WaitGroup
	defer connections.Wait()
	defer listener.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			s.options.Logger.Warn("accepting a connection failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		connections.Go(func() { s.serveConnection(ctx, conn) })
	}
}

func (s *Server) register(method Method, handlers route) { s.routes.Store(method, &handlers) }

// Handle registers a handler that runs on the connection's reader, in the order
// of arrival. It must not block; it may reply later from any goroutine.
func (s *Server) Handle(method Method, handler func(*Request)) {
	s.register(method, route{handleInline: handler})
}

// HandleUnary registers a handler that runs on its own goroutine. ctx ends when the client cancels or leaves.
func HandleUnary[Input any, InputPointer Pointer[Input], Output Marshaler](server *Server, method Method,
	handler func(ctx context.Context, request InputPointer) (Output, error)) {
	server.register(method, route{handleCall: func(call *serverCall, body []byte) (Marshaler, error) {
		request, err := decodeRequest[Input, InputPointer](body)
		if err != nil {
			return nil, err
		}
		return handler(call.ctx, request)
	}})
}

// connectionKey is the context key of a handler's *serverConnection.
type connectionKey struct{}

// GetPeerCertificate returns the verified certificate of the caller of a handler, or nil on a plaintext connection.
func GetPeerCertificate(ctx context.Context) *x509.Certificate {
	if connection, isHandler := ctx.Value(connectionKey{}).(*serverConnection); isHandler {
		return connection.peerCertificate
	}
	return nil
}

func decodeRequest[Input any, InputPointer Pointer[Input]](body []byte) (InputPointer, error) {
	request := InputPointer(new(Input))
	if err := request.UnmarshalVTUnsafe(body); err != nil {
		return nil, Errorf(InvalidArgument, "decode %T: %v", request, err)
	}
	return request, nil
}

// Request is a message received by a handler registered with Server.Handle.
type Request struct {
	// Body belongs to the handler until Release.
	Body []byte

	connection *serverConnection
	callID     uint64
	// borrowerCount is the number of send queues that refer to Body. It is -1 once they and the handler have released it.
	borrowerCount atomic.Int32
}

// Reply ends the call with err, or with response if err is nil. It never
// blocks, and does nothing for a one-way message. response may be nil.
func (r *Request) Reply(response Marshaler, err error) { r.connection.reply(r.callID, response, err) }

// Release recycles Body, which nothing may reference afterwards. Calling it is optional.
func (r *Request) Release() {
	if r.borrowerCount.Add(-1) == -1 {
		bufferpool.Put(r.Body)
		r.Body = nil
	}
}

// DeferConnection lets the later requests on this connection wait for the window of the server's event
// loop. Only the handler may call it, before it returns.
func (r *Request) DeferConnection() { r.connection.isDeferrable = true }

// PeerAddress returns the advertised address of the sender.
func (r *Request) PeerAddress() string { return r.connection.peerAddress }
