package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
)

const (
	drainTimeout = 3 * time.Second
	// startWaitTimeout is below the second of silence after which the SDK sends probes.
	startWaitTimeout = 800 * time.Millisecond
	// maxHeaderBytes holds a request line with api.MaxCursorsPerWatch cursors.
	maxHeaderBytes = 128 << 10
	// http2ReceiveWindow lets a browser upload 100 MB/s at a round trip of 40 ms.
	http2ReceiveWindow = 4<<20 - 1
)

var (
	errStarting     = api.NewProblem(api.CodeUnavailable, "this gateway is starting, and waits for a metadata quorum and a partition table")
	errShuttingDown = api.NewProblem(api.CodeUnavailable, "this gateway is shutting down; reconnect to another gateway")
)

// serveDevices runs the HTTP server until ctx ends and requests have drained. It accepts
// connections while waitForBackends runs, which fails only when its context ends. Otherwise
// the devices of a restarted cluster would overflow the listen backlog; see journal/scaling.md.
func (g *Gateway) serveDevices(ctx context.Context, waitForBackends func(context.Context) error) error {
	started := make(chan struct{})
	server := &http.Server{
		Handler:        delayUntilStarted(started, g),
		MaxHeaderBytes: maxHeaderBytes,
		HTTP2:          &http.HTTP2Config{MaxReceiveBufferPerConnection: http2ReceiveWindow, MaxReceiveBufferPerStream: http2ReceiveWindow},
		// net/http reports each failed handshake here. serveEndpoint logs panics.
		ErrorLog: slog.NewLogLogger(g.runtime.Logger.Handler(), slog.LevelDebug),
	}
	g.listener.BeforeRequestHandshake = g.yieldToDelivery
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return g.listener.RunServer(server) })
	if waitForBackends(ctx) == nil {
		close(started)
		g.runtime.Logger.Info("serving devices", "url", g.runtime.URL)
		g.reportReadiness(ctx)
	}
	g.drainConnections(server)
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("accept devices at %s: %w", g.runtime.URL, err)
	}
	return nil
}

// delayUntilStarted returns a handler that calls next once started is closed, or answers 503 after startWaitTimeout.
func delayUntilStarted(started <-chan struct{}, next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-started: // Avoids the timer.
		default:
			select {
			case <-started:
			case <-time.After(startWaitTimeout):
				writeProblem(writer, errStarting)
				return
			}
		}
		next.ServeHTTP(writer, request)
	}
}

// reportReadiness reports ready until ctx ends, except while an operator drains the node.
func (g *Gateway) reportReadiness(ctx context.Context) {
	defer g.runtime.SetReady(false)
	var err error
	for clusterMap := g.control.Map(); err == nil; clusterMap, err = g.control.WaitForChange(ctx, clusterMap.Version) {
		self, isRegistered := clusterMap.Nodes[g.runtime.NodeID]
		g.runtime.SetReady(isRegistered && !self.IsDraining)
	}
}

func (g *Gateway) drainConnections(server *http.Server) {
	drainContext, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	server.RegisterOnShutdown(func() { g.hub.Reset(errShuttingDown) })
	if err := server.Shutdown(drainContext); err != nil {
		g.runtime.Logger.Warn("closing connections with unfinished requests", "timeout", drainTimeout)
		_ = server.Close() // The only error is that of the closed listener.
	}
	g.listener.Drain(drainContext)
	g.hub.Drain(drainContext, errShuttingDown)
}
