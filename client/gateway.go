package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/netio"
)

const (
	maxIdleConnections = 32
	maxIdleTime        = 2 * time.Minute
	// A slow gateway must not receive a TLS handshake for every request that waits.
	maxConcurrentDials = 2
	// A short request in flight usually releases its connection sooner than a handshake would end.
	dialDelay = 25 * time.Millisecond
	// Nearly every watching device sometimes has two requests, so a latency spike must not make them all dial.
	secondRequestDialDelay = 250 * time.Millisecond
	// After a 429, further connections would only lengthen the gateway's queues.
	overloadDialDelay = 10 * time.Second
)

// gateway is the state of the gateway in use. A failover replaces it.
type gateway struct {
	client          *Client
	index           int
	baseURL         *url.URL
	tlsConfig       *tls.Config // Nil for plain HTTP.
	idle            chan *connection
	dialSlots       chan struct{}
	watchConnection atomic.Pointer[connection] // Idle, and reserved for the next watch.

	requestCount atomic.Int32 // In flight, including watches.
	received     activityClock
	overloaded   activityClock // The last 429.
	probes       singleflight.Group
	// While a watch uses the gateway its timeouts replace probes, and set isSilent.
	watchCount atomic.Int32
	isRetired  atomic.Bool
	isSilent   atomic.Bool
	// hasConnected is set by the first established TCP connection.
	hasConnected atomic.Bool

	// hasServed is set by a successful response other than to a probe.
	hasServed              atomic.Bool
	failedPredecessorCount int
	holdUntil              time.Time
}

func (c *Client) newGateway(index int) *gateway {
	target := &gateway{
		client: c, index: index, baseURL: c.baseURLs[index],
		idle: make(chan *connection, maxIdleConnections), dialSlots: make(chan struct{}, maxConcurrentDials),
	}
	if target.baseURL.Scheme == "https" {
		target.tlsConfig = cmp.Or(c.tlsConfig, &tls.Config{}).Clone()
		target.tlsConfig.ServerName = cmp.Or(target.tlsConfig.ServerName, target.baseURL.Hostname())
		target.tlsConfig.NextProtos = []string{"http/1.1"}
		target.tlsConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
		target.tlsConfig.DynamicRecordSizingDisabled = true
	}
	return target
}

// acquireConnection returns an idle connection. Without one it waits up to delay for a release, and then dials.
func (g *gateway) acquireConnection(ctx context.Context, delay time.Duration) (acquired *connection, isReused bool, err error) {
	for {
		select {
		case acquired = <-g.idle:
		default:
			if acquired, err = g.waitForConnection(ctx, delay); err != nil {
				return nil, false, err
			}
		}
		if acquired == nil {
			acquired, err = g.dial(ctx, g.tlsConfig)
			<-g.dialSlots
			return acquired, false, err
		}
		if acquired.progress.getIdleTime() < maxIdleTime {
			return acquired, true, nil
		}
		acquired.close()
	}
}

// waitForConnection returns a released connection, or nil after it has taken a dial slot.
func (g *gateway) waitForConnection(ctx context.Context, delay time.Duration) (*connection, error) {
	var dialSlots chan struct{}
	for expiry := time.After(delay); ; {
		select {
		case released := <-g.idle:
			return released, nil
		case <-expiry:
			dialSlots = g.dialSlots
		case dialSlots <- struct{}{}:
			return nil, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// reserveWatchConnection keeps retried requests from taking the connection of a watch's probe.
func (g *gateway) reserveWatchConnection() {
	select {
	case probed := <-g.idle:
		g.watchConnection.Store(probed)
	default:
	}
}

// acquireWatchConnection returns a connection without waiting behind other requests, here or at the gateway.
func (g *gateway) acquireWatchConnection(ctx context.Context) (acquired *connection, isReused bool, err error) {
	if reserved := g.watchConnection.Swap(nil); reserved != nil {
		return reserved, true, nil
	}
	// Once the gateway serves requests, taking their connection would add a handshake to the next save.
	if !g.hasServed.Load() {
		select {
		case acquired = <-g.idle:
			return acquired, true, nil
		default:
		}
	}
	config := g.tlsConfig.Clone()
	if config != nil {
		config.NextProtos = []string{"http/1.1", api.ProtocolHintWatch}
	}
	acquired, err = g.dial(ctx, config)
	return acquired, false, err
}

// getDialDelay returns how long a new request waits for the connection of another.
func (g *gateway) getDialDelay() time.Duration {
	switch {
	case g.requestCount.Load()-g.watchCount.Load() <= 1:
		return 0
	case g.overloaded.elapsed.Load() != 0 && g.overloaded.getIdleTime() < overloadDialDelay:
		return overloadDialDelay - g.overloaded.getIdleTime()
	case g.requestCount.Load()-g.watchCount.Load() == 2 && g.watchCount.Load() > 0:
		return secondRequestDialDelay
	default:
		return dialDelay
	}
}

func (g *gateway) dial(ctx context.Context, config *tls.Config) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	conn, err := g.client.dialContext(ctx, "tcp", net.JoinHostPort(g.baseURL.Hostname(), cmp.Or(g.baseURL.Port(), g.baseURL.Scheme)))
	if err != nil {
		return nil, err
	}
	g.hasConnected.Store(true)
	socket := netio.NewConn(conn)
	dialed := &connection{gateway: g, socket: socket, stream: socket}
	if config != nil {
		stream := tls.Client(socket, config)
		if err := stream.HandshakeContext(ctx); err != nil {
			dialed.close()
			return nil, err
		}
		dialed.stream = stream
	}
	return dialed, nil
}

func (g *gateway) addIdleConnection(released *connection) {
	select {
	case g.idle <- released:
	default:
		released.close()
	}
	if g.isRetired.Load() {
		g.closeIdleConnections()
	}
}

// retire closes each connection as soon as it is idle.
func (g *gateway) retire() {
	g.isRetired.Store(true)
	g.closeIdleConnections()
}

func (g *gateway) closeIdleConnections() {
	if reserved := g.watchConnection.Swap(nil); reserved != nil {
		reserved.close()
	}
	for {
		select {
		case unused := <-g.idle:
			unused.close()
		default:
			return
		}
	}
}

// appendRequestHeader appends the request line and header fields of call, whose values must be validated.
func (g *gateway) appendRequestHeader(buffer []byte, call *request, contentLength int) []byte {
	target := url.URL{Path: g.baseURL.Path + call.path, RawQuery: call.query.Encode()}
	buffer = appendStrings(buffer, call.method, " ", target.RequestURI(), " HTTP/1.1\r\n")
	for _, field := range [...][2]string{
		{"Host", g.baseURL.Host}, {"Authorization", g.client.authorization}, {"Content-Length", strconv.Itoa(contentLength)},
		{"Content-Type", call.contentType}, {"Accept", call.accept}, {api.HeaderIdempotencyKey, call.idempotencyKey},
	} {
		if field[1] != "" {
			buffer = appendStrings(buffer, field[0], ": ", field[1], "\r\n")
		}
	}
	return append(buffer, "\r\n"...)
}

func appendStrings(buffer []byte, texts ...string) []byte {
	for _, text := range texts {
		buffer = append(buffer, text...)
	}
	return buffer
}
