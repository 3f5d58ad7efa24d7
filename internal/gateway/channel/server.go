// Package channel serves the device channel, one WebSocket for all of a device's small requests
// and subscriptions; see package devicewire.
//
// A commit goes to a CommitHandler, and any other request to the same handler as one over HTTP.
// An idle channel holds one goroutine,
// which reads. Whoever has something to send writes it, without blocking.
package channel

import (
	"bufio"
	"context"
	"maps"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
	"github.com/tessera-drive/tessera/internal/gateway/fanout"
	"github.com/tessera-drive/tessera/internal/gateway/httpstream"
	"github.com/tessera-drive/tessera/internal/gateway/offices"
	"github.com/tessera-drive/tessera/internal/transport/latency"
)

const (
	heartbeatTick = 50 * time.Millisecond
	// idleTimeout closes a channel that has no stream, or whose request body has stalled.
	idleTimeout    = 2 * time.Minute
	maxIdleWorkers = 256
	// The library's read buffer holds only frame headers and small messages; longer reads bypass it.
	// It writes only control frames, each of which must reach the socket in one piece, between two messages.
	readBufferSize, writeBufferSize = 512, 128
)

var errUpgradeRequired = api.NewProblem(api.CodeInvalidRequest,
	"%s requires a bearer token and a WebSocket upgrade of HTTP/1.1 with the subprotocol %s", devicewire.Path, devicewire.Protocol)

// Config connects a Server to the admission control of its gateway. The functions must not block.
type Config struct {
	// Buffers bounds the large request bodies.
	Buffers *admission.Budget
	// Admission has the credit for deferred requests.
	Admission *admission.Controller
	// NewCommitHandler takes the Authorization field of a channel. If it is nil, commits are served like other requests.
	NewCommitHandler func(authorization []string) CommitHandler
	// ServeWatches may block. If it is nil, each watch request is served separately.
	ServeWatches func(ctx context.Context, batch *WatchBatch)
	// IsInStorm reports that many devices are still connecting.
	IsInStorm func() bool
}

// Server holds the channels of one gateway.
type Server struct {
	// LossVersion reaches each device with its next frame.
	LossVersion atomic.Uint64
	// IsOutageShared does too. It tells the device that another gateway would fail in the same way.
	IsOutageShared atomic.Bool
	// SilentGateways does too. It is the payload of devicewire.KindSilentGateways, or nil.
	SilentGateways atomic.Pointer[string]
	// SiteGateways is the value of devicewire.HeaderSiteGateways, or nil.
	SiteGateways atomic.Pointer[string]
	// GoAwayCount counts the requests to devices to move to another gateway.
	GoAwayCount atomic.Int64
	// DeferralCount counts the calls of Stream.Defer.
	DeferralCount atomic.Int64

	handler   http.Handler
	config    Config
	startTime time.Time
	groups    []*heartbeatGroup
	// requests hands a request to an idle worker, whose stack has already grown.
	requests chan *Stream
	stopped  chan struct{}
	watches  watchQueue

	pushSlots *semaphore.Weighted
	stalls    stallDetector
	// evacuation is set while StartEvacuation runs.
	evacuation       atomic.Pointer[devicewire.GoAway]
	diversionURLs    atomic.Pointer[[]string]
	diversionLimiter *rate.Limiter

	acceptedCount, heartbeatCount, pushedBlockCount, idleWorkerCount atomic.Int64
}

// heartbeatGroup is the set of channels whose heartbeats one goroutine sends.
type heartbeatGroup struct {
	mutex       sync.Mutex
	connections map[*connection]struct{}
}

// NewServer returns a server that passes requests to handler.
func NewServer(handler http.Handler, config Config) *Server {
	server := &Server{
		handler: handler, config: config, startTime: time.Now(), requests: make(chan *Stream), stopped: make(chan struct{}),
		pushSlots: semaphore.NewWeighted(maxConcurrentPushes), diversionLimiter: rate.NewLimiter(drainRate, drainRate/10),
	}
	server.SetDiversion(nil)
	server.watches.freeSlotCount = fanout.GetMaxOpeningSubscriptions()
	for range max(1, runtime.GOMAXPROCS(0)/4) {
		server.groups = append(server.groups, &heartbeatGroup{connections: map[*connection]struct{}{}})
	}
	return server
}

func (s *Server) readClock() time.Duration { return time.Since(s.startTime) }

// Run sends heartbeats until ctx ends, and then closes every channel.
func (s *Server) Run(ctx context.Context) error {
	var groups sync.WaitGroup
	for _, group := range s.groups {
		groups.Go(func() {
			var due []*connection
			for wait.Sleep(ctx, heartbeatTick) == nil {
				now := s.readClock()
				if group == s.groups[0] {
					s.stalls.recordTick(now, latency.ReadCPUTime())
				}
				due = group.appendDueConnections(due[:0], now)
				for _, member := range due {
					member.sendHeartbeat()
				}
				clear(due)
			}
		})
	}
	groups.Wait()
	for _, member := range s.listConnections() {
		member.socket.Abort()
	}
	close(s.stopped)
	return nil
}

func (g *heartbeatGroup) appendDueConnections(due []*connection, now time.Duration) []*connection {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for member := range g.connections {
		if time.Duration(member.dueTime.Load()) <= now+heartbeatTick {
			due = append(due, member)
		}
	}
	return due
}

// GetStallDelay returns the length of the stalls of a process that keeps being stopped, or 0.
// It includes a stall that has just ended, because the next one may begin before the caller runs again.
func (s *Server) GetStallDelay() time.Duration {
	s.stalls.recordTick(s.readClock(), latency.ReadCPUTime())
	return s.stalls.getDelay()
}

// CountPushedBlocks returns the number of blocks so far that were sent after their entries.
func (s *Server) CountPushedBlocks() int64 { return s.pushedBlockCount.Load() }

// CountConnections returns the number of open channels.
func (s *Server) CountConnections() (count int64) {
	for _, group := range s.groups {
		group.mutex.Lock()
		count += int64(len(group.connections))
		group.mutex.Unlock()
	}
	return count
}

// CountHeartbeats returns the number of writes so far that carried only a heartbeat.
func (s *Server) CountHeartbeats() int64 { return s.heartbeatCount.Load() }

func (s *Server) listConnections() (connections []*connection) {
	for _, group := range s.groups {
		group.mutex.Lock()
		connections = slices.AppendSeq(connections, maps.Keys(group.connections))
		group.mutex.Unlock()
	}
	return connections
}

// Drain closes each channel once it has no request in progress. It returns when none is left or ctx ends.
func (s *Server) Drain(ctx context.Context) {
	for s.CountConnections() > 0 && ctx.Err() == nil {
		for _, member := range s.listConnections() {
			member.closeIfIdle()
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// Accept upgrades an authenticated request of user, and returns while the channel runs. After an error the caller responds.
func (s *Server) Accept(writer http.ResponseWriter, request *http.Request, user string) error {
	if !httpstream.CanHijack(request) || !strings.EqualFold(request.Header.Get("Upgrade"), "websocket") || request.Header.Get("Authorization") == "" ||
		!slices.Contains(strings.Split(strings.ReplaceAll(request.Header.Get("Sec-WebSocket-Protocol"), " ", ""), ","), devicewire.Protocol) {
		return errUpgradeRequired
	}
	accepted := &connection{
		server: s, openTime: s.readClock(), user: user, authorization: []string{request.Header.Get("Authorization")}, host: request.Host, remoteAddress: offices.GetDeviceAddress(request),
		group: s.groups[s.acceptedCount.Add(1)%int64(len(s.groups))], credit: devicewire.InitialCredit, streams: map[uint32]*Stream{},
		acceptsSilentGateways: request.Header.Get(devicewire.HeaderSilentGateways) != "",
	}
	if accepted.isYielding() {
		writer.Header().Set(devicewire.HeaderYield, "1")
	}
	if siteURLs := s.SiteGateways.Load(); siteURLs != nil && *siteURLs != "" {
		writer.Header().Set(devicewire.HeaderSiteGateways, *siteURLs)
	}
	conn, err := websocket.Accept(hijacker{writer, request, accepted}, request, &websocket.AcceptOptions{Subprotocols: []string{devicewire.Protocol}})
	if err != nil {
		return nil //nolint:nilerr // The library has sent the refusal.
	}
	accepted.conn = conn
	accepted.ctx, accepted.cancel = context.WithCancel(context.Background())
	accepted.retries.request.Tenant = admission.Tenant{User: user, Namespace: user}
	accepted.shedTime.Store(int64(accepted.openTime))
	accepted.dueTime.Store(int64(s.readClock() + idleTimeout))
	accepted.group.mutex.Lock()
	accepted.group.connections[accepted] = struct{}{}
	accepted.group.mutex.Unlock()
	go accepted.readFrames() // A new goroutine lets net/http free its buffers and its grown stack.
	return nil
}

// hijacker gives the WebSocket library a non-blocking socket and small buffers.
type hijacker struct {
	http.ResponseWriter
	request    *http.Request
	connection *connection
}

func (h hijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	socket, err := httpstream.Hijack(h.ResponseWriter, h.request, h.connection.resumeWriting)
	if err != nil {
		return nil, nil, err
	}
	socket.LimitUnsentBytes(devicewire.BatchSize)
	h.connection.socket = socket
	return socket, bufio.NewReadWriter(bufio.NewReaderSize(socket, readBufferSize), bufio.NewWriterSize(socket, writeBufferSize)), nil
}

func (s *Server) startRequest(stream *Stream) {
	select {
	case s.requests <- stream:
	default:
		go s.runWorker(stream)
	}
}

func (s *Server) runWorker(stream *Stream) {
	for stream != nil {
		stream.serveRequest()
		if stream = nil; s.idleWorkerCount.Add(1) <= maxIdleWorkers {
			select {
			case stream = <-s.requests:
			case <-s.stopped:
			}
		}
		s.idleWorkerCount.Add(-1)
	}
}
