package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/gateway/httpapi"
)

const (
	// maxHeaderBytes holds a request line with api.MaxCursorsPerWatch cursors.
	maxHeaderBytes = 128 << 10
	// http2ReceiveWindow lets a browser upload 100 MB/s at a round trip of 40 ms.
	http2ReceiveWindow = 4<<20 - 1
)

var errShuttingDown = api.NewProblem(api.CodeUnavailable, "this gateway is shutting down; reconnect to another gateway")

// serveDevices runs the HTTP server until ctx ends and requests have drained. It accepts
// connections while waitForBackends runs, which fails only when its context ends. Otherwise
// the devices of a restarted cluster would overflow the listen backlog; see journal/scaling.md.
func (g *Gateway) serveDevices(ctx context.Context, waitForBackends func(context.Context) error) error {
	started := make(chan struct{})
	server := &http.Server{
		Handler:        g.handler.NewServerHandler(started),
		MaxHeaderBytes: maxHeaderBytes,
		HTTP2:          &http.HTTP2Config{MaxReceiveBufferPerConnection: http2ReceiveWindow, MaxReceiveBufferPerStream: http2ReceiveWindow},
		// net/http reports each failed handshake here. serveEndpoint logs panics.
		ErrorLog: slog.NewLogLogger(g.runtime.Logger.Handler(), slog.LevelDebug),
	}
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

// reportReadiness reports ready until ctx ends, except while an operator drains the node or it is cut off.
func (g *Gateway) reportReadiness(ctx context.Context) {
	defer g.runtime.SetReady(false)
	defer g.withdrawFromPeers()
	getSiteGateways := cacheByMap(g.control, func(current *clustermap.Map) *string { return new(joinSiteGatewayURLs(current, g.runtime.Site)) })
	for ctx.Err() == nil {
		g.channels.SiteGateways.Store(getSiteGateways())
		clusterMap := g.control.Map()
		self, isRegistered := clusterMap.Nodes[g.runtime.NodeID]
		g.runtime.SetReady(g.updateChannels(!isRegistered || self.IsDraining))
		waitContext, cancel := context.WithTimeout(ctx, httpapi.WatchdogInterval)
		_, _ = g.control.WaitForChange(waitContext, clusterMap.Version) // The only error is the timeout.
		cancel()
	}
}

func (g *Gateway) drainConnections(server *http.Server) {
	drainContext, cancel := context.WithTimeout(context.Background(), g.channels.EstimateShedTime()+httpapi.DrainTimeout)
	defer cancel()
	var requests sync.WaitGroup
	defer requests.Wait()
	requests.Go(func() {
		if err := server.Shutdown(drainContext); err != nil {
			g.runtime.Logger.Warn("closing connections with unfinished requests", "timeout", httpapi.DrainTimeout)
			_ = server.Close() // The only error is that of the closed listener.
		}
		g.handler.DrainRequests(drainContext)
	})
	if g.reach.hasRunningPeer() {
		g.channels.ShedAll(drainContext)
	}
	g.hub.Reset(errShuttingDown)
	g.channels.Drain(drainContext)
	g.hub.Drain(drainContext, errShuttingDown)
}
