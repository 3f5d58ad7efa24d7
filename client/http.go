package client

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/netio"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

// An HTTP request has no fixed timeout, because a slow link or a large commit is not a failure. It is
// abandoned when it is silent and its gateway misses the heartbeats of the channel, or fails a probe.
const (
	watchdogDelay    = 400 * time.Millisecond
	watchdogInterval = 100 * time.Millisecond
	silenceTimeout   = time.Second
	// These timeouts double with each attempt, which adapts them to slow links.
	initialProbeTimeout = 700 * time.Millisecond
	// An upload that fills a proxy's uplink delays the handshake of its own probe.
	uploadProbeTimeout = 3 * time.Second
	// Behind a reverse proxy, other requests say nothing about the gateway that has this one.
	initialProxiedTimeout, initialProxiedBulkTimeout = 1500 * time.Millisecond, 4 * time.Second
	maxTimeoutDoublings                              = 5
	// progressTimeout abandons a connection that is stuck although its gateway answers others.
	progressTimeout = time.Minute
	maxDrainBytes   = 4 << 10
)

// exchange is one HTTP request and its response.
type exchange struct {
	*attempt
	// requestID is set by newRequest.
	requestID string
	socket    atomic.Pointer[netio.Conn]
	progress  activityClock
	// hasResponse is set once a gateway's response has begun.
	hasResponse atomic.Bool
	// reportsArrivals is set for a download over a link that package flow paces.
	reportsArrivals atomic.Bool

	// bodyMutex guards hasEnded. The transport may read the body after RoundTrip has returned, when the caller reuses it.
	bodyMutex sync.Mutex
	hasEnded  bool
}

// runOverHTTP sends the request under the watchdog that detects an unresponsive gateway.
func (a *attempt) runOverHTTP(ctx context.Context, handleResponse func(*http.Response) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	current := &exchange{attempt: a}
	current.progress.record()
	defer time.AfterFunc(watchdogDelay, func() { current.runWatchdog(ctx, cancel) }).Stop()
	return current.roundTrip(ctx, handleResponse)
}

// roundTrip passes the response to handleResponse only if a gateway sent it for this request.
func (e *exchange) roundTrip(ctx context.Context, handleResponse func(*http.Response) error) error {
	return e.transmit(ctx, func(response *http.Response) error {
		e.retryAfter = parseRetryAfter(response.Header.Get("Retry-After"))
		if err := e.checkOrigin(ctx, response); err != nil {
			return err
		}
		e.hasResponse.Store(true)
		return handleResponse(response)
	})
}

// transmit passes the response to handleResponse, whoever sent it.
func (e *exchange) transmit(ctx context.Context, handleResponse func(*http.Response) error) error {
	defer e.releaseBody()
	response, err := e.client.login.Load().transport.RoundTrip(e.newRequest(ctx))
	if err == nil {
		defer response.Body.Close()
		e.recordDownloadDelay()
		e.recordProgress()
		defer e.socket.Load().ObserveReads(e.recordProgress)()
		e.gateway.recordResponse(response)
		response.Body = progressReader{response.Body, e}
		if err = handleResponse(response); err == nil || api.GetCode(err) != "" {
			_, _ = io.CopyN(io.Discard, response.Body, maxDrainBytes) // It makes the connection reusable.
			return err
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return e.client.forwardProxy.convertError(e.gateway.baseURL, err)
}

// recordResponse learns of an office cache, and detects a reverse proxy by the Server field, which a gateway never sends.
func (g *gateway) recordResponse(response *http.Response) {
	if cacheURL := response.Header.Get(api.HeaderCacheURL); cacheURL != "" {
		g.client.recordCacheURL(cacheURL)
	}
	if response.Header.Get("Server") != "" {
		g.isProxied.Store(true)
	}
}

func (e *exchange) newRequest(ctx context.Context) *http.Request {
	target := *e.gateway.baseURL
	target.Path, target.RawPath, target.RawQuery = target.Path+e.call.path, "", e.call.query.Encode()
	request := &http.Request{Method: e.call.method, URL: &target, Header: http.Header{}, ContentLength: int64(e.call.getBodySize())}
	e.requestID = cryptorand.Text()
	for _, field := range [...][2]string{
		{api.HeaderRequestID, e.requestID}, {"Cache-Control", "no-cache, no-store, no-transform"},
		{"Authorization", e.client.getAuthorization(e.call)}, {"Content-Type", e.call.contentType},
		{"Accept", e.call.accept}, {api.HeaderIdempotencyKey, e.call.idempotencyKey}, {api.HeaderLinkKey, e.call.linkKey},
	} {
		if field[1] != "" {
			request.Header.Set(field[0], field[1])
		}
	}
	if e.call.readsMetadata {
		request.Header.Set(api.HeaderReadableVersion, strconv.Itoa(api.LatestClusterVersion))
	}
	if e.call.verifiesHashes {
		request.Header.Set(api.HeaderVerifiesHashes, "true")
	}
	if request.ContentLength > 0 {
		request.GetBody = func() (io.ReadCloser, error) { return &requestBody{e, slices.Clone(e.call.body)}, nil }
		request.Body, _ = request.GetBody()
	}
	ctx = context.WithValue(ctx, dialTargetKey{}, &dialTarget{baseURL: e.gateway.baseURL})
	return request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		e.recordConnection(info)
		e.measureLink(ctx)
	}}))
}

func (e *exchange) recordConnection(info httptrace.GotConnInfo) {
	conn := info.Conn
	for secured, isTLS := conn.(*tls.Conn); isTLS; secured, isTLS = conn.(*tls.Conn) {
		conn = secured.NetConn()
	}
	e.socket.Store(conn.(*netio.Conn))
	e.sendCount.Add(1)
	e.progress.record()
}

func (e *exchange) recordProgress() {
	e.progress.record()
	e.gateway.progress.record()
}

func (e *exchange) releaseBody() {
	e.bodyMutex.Lock()
	defer e.bodyMutex.Unlock()
	e.hasEnded = true
}

type requestBody struct {
	exchange *exchange
	parts    net.Buffers
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	b.exchange.scheduled.Yield()
	b.exchange.bodyMutex.Lock()
	defer b.exchange.bodyMutex.Unlock()
	if b.exchange.hasEnded {
		return 0, net.ErrClosed
	}
	b.exchange.progress.record()
	return b.parts.Read(buffer)
}

func (*requestBody) Close() error { return nil }

type progressReader struct {
	io.ReadCloser
	exchange *exchange
}

func (r progressReader) Read(buffer []byte) (int, error) {
	if r.exchange.call.responseSize > 0 {
		r.exchange.scheduled.Yield()
	}
	count, err := r.ReadCloser.Read(buffer)
	if count > 0 {
		if r.exchange.recordProgress(); r.exchange.reportsArrivals.Load() {
			r.exchange.scheduled.RecordArrival(int64(count))
		}
	}
	return count, err
}

// runWatchdog cancels the exchange if its gateway or connection stops responding.
func (e *exchange) runWatchdog(ctx context.Context, cancel context.CancelCauseFunc) {
	doublingCount := min(e.index, maxTimeoutDoublings)
	probeTimeout, proxiedTimeout := initialProbeTimeout<<doublingCount, initialProxiedTimeout<<doublingCount
	if e.call.isBulk() {
		proxiedTimeout = initialProxiedBulkTimeout << doublingCount
	}
	if e.call.isBulkUpload() {
		probeTimeout = max(probeTimeout, uploadProbeTimeout)
	}
	bufferAllowance := e.newBufferAllowance()
	var acknowledgedBytes uint64
	// An upload receives nothing, and on a saturated link it also delays heartbeats and probes.
	isMoving := func() bool {
		if socket := e.socket.Load(); socket != nil && e.call.isBulk() {
			if byteCount := socket.CountAcknowledgedBytes(); byteCount != acknowledgedBytes {
				acknowledgedBytes = byteCount
				e.recordProgress()
			}
		}
		return e.progress.getIdleTime() < silenceTimeout
	}
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, watchdogInterval) {
		timeout := progressTimeout
		if e.gateway.isProxied.Load() {
			timeout = min(timeout, proxiedTimeout)
		}
		if e.index > 0 {
			timeout += e.call.verificationTime
		}
		switch {
		case isMoving():
		case !e.call.isLongRunning && e.progress.getIdleTime() > timeout && bufferAllowance.isExceeded(ctx, timeout):
			e.recordDownloadDelay()
			cancel(fmt.Errorf("%w: no data transferred for %s", errUnresponsive, timeout))
		case e.gateway.isProxied.Load() || e.gateway.progress.getIdleTime() < silenceTimeout:
		case e.gateway.isSilent.Load():
			cancel(errSilentChannel)
		case !e.gateway.isWatched() && !e.gateway.probe(probeTimeout) && !isMoving():
			cancel(fmt.Errorf("%w: no response to a probe within %s", errUnresponsive, probeTimeout))
		}
	}
}

// probe reports whether the gateway sends anything within timeout.
func (g *gateway) probe(timeout time.Duration) bool {
	// Any response counts, so the result of the request is irrelevant.
	_, _, _ = g.probes.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		probe := exchange{attempt: &attempt{client: g.client, gateway: g, call: newIdentityRequest()}}
		return nil, probe.transmit(ctx, func(*http.Response) error { return nil })
	})
	return g.progress.getIdleTime() < silenceTimeout
}
