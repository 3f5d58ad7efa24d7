package client

import (
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tessera-drive/tessera/api"
)

// gateway is the state of the gateway in use. A failover replaces it.
type gateway struct {
	client  *Client
	index   int
	baseURL *url.URL
	pool    connectionPool

	received activityClock
	probes   singleflight.Group
	// While a watch uses the gateway its timeouts replace probes, and set isSilent.
	watchCount atomic.Int32
	isSilent   atomic.Bool
	// hasConnected is set by the first established TCP connection.
	hasConnected atomic.Bool

	// hasServed is set by a successful response other than to a probe.
	hasServed              atomic.Bool
	failedPredecessorCount int
	holdUntil              time.Time
}

func (c *Client) newGateway(index int) *gateway {
	target := &gateway{client: c, index: index, baseURL: c.baseURLs[index]}
	target.pool.dial = target.dial
	return target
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
