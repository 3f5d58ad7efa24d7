package client

import (
	"context"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tessera-drive/tessera/api"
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
	// After a 429 or a queued handshake, further connections would only lengthen the gateway's queues.
	overloadDialDelay = 10 * time.Second
)

// gateway is the state of the gateway in use. A failover replaces it.
type gateway struct {
	client    *Client
	index     int
	baseURL   *url.URL
	idle      chan *connection
	dialSlots chan struct{}

	requestCount atomic.Int32 // In flight, excluding watches.
	received     activityClock
	overloaded   activityClock // The last 429 or queued handshake.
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
	return &gateway{
		client: c, index: index, baseURL: c.baseURLs[index],
		idle: make(chan *connection, maxIdleConnections), dialSlots: make(chan struct{}, maxConcurrentDials),
	}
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
			acquired, err = g.dial(ctx, requestProtocols)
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

// acquireWatchConnection returns a connection without waiting behind other requests, here or at the gateway.
func (g *gateway) acquireWatchConnection(ctx context.Context) (acquired *connection, isReused bool, err error) {
	// Once the gateway serves requests, taking their connection would add a handshake to the next save.
	if !g.hasServed.Load() {
		select {
		case acquired = <-g.idle:
			return acquired, true, nil
		default:
		}
	}
	acquired, err = g.dial(ctx, watchProtocols)
	return acquired, false, err
}

// getDialDelay returns how long a new request waits for the connection of another.
func (g *gateway) getDialDelay() time.Duration {
	switch {
	case g.requestCount.Load() <= 1:
		return 0
	case g.overloaded.elapsed.Load() != 0 && g.overloaded.getIdleTime() < overloadDialDelay:
		return overloadDialDelay - g.overloaded.getIdleTime()
	case g.requestCount.Load() == 2 && g.watchCount.Load() > 0:
		return secondRequestDialDelay
	default:
		return dialDelay
	}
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
