package client

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/coder/websocket"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

// fallbackDelay is how long an upgrade on an established connection may be unanswered before an HTTP request races it.
const fallbackDelay = 2 * time.Second

func newIdentityRequest() *request { return &request{method: http.MethodGet, path: "/v1/me"} }

// run sets a.channel, or leaves it nil if the channel delivers nothing while the gateway answers a request over HTTP.
func (a *upgradeAttempt) run(ctx context.Context) error {
	client, baseURL := a.gateway.client, a.gateway.baseURL
	conn, err := client.login.Load().transport.NewClientConn(ctx, baseURL.Scheme, getHostPort(baseURL))
	if err != nil {
		return client.forwardProxy.convertError(baseURL, err)
	}
	raceContext, endRace := context.WithCancel(ctx)
	defer endRace()
	probeResult := make(chan error, 1)
	probeTimer := time.AfterFunc(fallbackDelay+wakeupsPerUpgrade*schedulingLag.getLag(), func() {
		err := a.requestOverHTTP(raceContext)
		if probeResult <- err; err == nil && !a.hasResponded.Load() {
			endRace()
		}
	})
	err = a.upgrade(raceContext, conn)
	hasProbeStarted := !probeTimer.Stop()
	switch {
	case err == nil:
		return nil
	case api.GetCode(err) != "" && !isRetryable(err) && api.GetCode(err) != api.CodeUnauthenticated:
		return nil // The gateway has received the request without its upgrade.
	case !isDeliveryFailure(err):
		return err
	case hasProbeStarted:
		if <-probeResult == nil {
			return nil
		}
	case a.requestOverHTTP(ctx) == nil:
		return nil
	}
	return err
}

func (a *upgradeAttempt) requestOverHTTP(ctx context.Context) error {
	return a.gateway.requestAnswer(ctx, newIdentityRequest())
}

// requestAnswer returns nil if the gateway gives a definite answer to call over HTTP, even a refusal.
func (g *gateway) requestAnswer(ctx context.Context, call *request) error {
	probe := exchange{attempt: &attempt{client: g.client, gateway: g, call: call}}
	return probe.roundTrip(ctx, func(response *http.Response) error {
		if response.StatusCode >= http.StatusInternalServerError {
			return readProblem(response)
		}
		return nil
	})
}

// upgrade retries a refusal on conn for as long as switchLimiter forbids another connection.
func (a *upgradeAttempt) upgrade(ctx context.Context, conn *http.ClientConn) error {
	client := a.gateway.client
	output := &batchWriter{socket: a.target.socket.Load()}
	for {
		isRefused, err := a.requestUpgrade(ctx, conn, output)
		if err == nil {
			return a.proveChannel(ctx)
		}
		if !isRefused || !isRetryable(err) || isDeliveryFailure(err) && a.requestOverHTTP(ctx) == nil || client.switchLimiter.Allow() {
			_ = output.Close() // The attempt has its result.
			return err
		}
		a.hasResponded.Store(true)
		_ = wait.Sleep(ctx, computeRetryDelay(0, outageRetryDelay)) // The next request reports the end of ctx.
	}
}

// requestUpgrade sets a.channel unless it fails. isRefused reports that conn carried a complete response with another status than 101.
func (a *upgradeAttempt) requestUpgrade(ctx context.Context, conn *http.ClientConn, output *batchWriter) (isRefused bool, err error) {
	client := a.gateway.client
	current := exchange{attempt: &attempt{client: client, gateway: a.gateway, call: &request{}}, requestID: cryptorand.Text()}
	upgraded, response, err := websocket.Dial(ctx, a.gateway.baseURL.String()+devicewire.Path, &websocket.DialOptions{ //nolint:bodyclose // The library closes it.
		HTTPClient:   &http.Client{Transport: upgradeTransport{conn, output}, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
		HTTPHeader:   http.Header{"Authorization": {client.login.Load().authorization}, api.HeaderRequestID: {current.requestID}, devicewire.HeaderSilentGateways: {"1"}},
		Subprotocols: []string{devicewire.Protocol},
	})
	if response == nil {
		return false, err
	}
	a.gateway.recordResponse(response)
	if response.StatusCode != http.StatusSwitchingProtocols {
		return true, cmp.Or(current.checkOrigin(ctx, response), readProblem(response))
	}
	if err != nil {
		return false, err
	}
	// A proxy that terminates the WebSocket may omit the subprotocol and still pass the frames.
	a.needsProof = a.needsProof || upgraded.Subprotocol() != devicewire.Protocol
	a.siteURLs = strings.Fields(response.Header.Get(devicewire.HeaderSiteGateways))
	a.channel = startChannel(a.gateway, upgraded, output, response.Header.Get(devicewire.HeaderYield) != "")
	return false, nil
}

// proveChannel discards a.channel if it needs a proof and carries no answer to a request.
func (a *upgradeAttempt) proveChannel(ctx context.Context) error {
	if !a.needsProof {
		return nil
	}
	call := newIdentityRequest()
	head, cost := call.encodeHead()
	err := a.channel.roundTrip(ctx, call, head, cost, func(*http.Response) error { return nil })
	if err == nil || errors.Is(err, errDeferred) {
		return nil
	}
	a.channel.close(err)
	a.channel = nil
	return err
}

// upgradeTransport puts output beneath the WebSocket.
type upgradeTransport struct {
	conn   *http.ClientConn
	output *batchWriter
}

func (t upgradeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.conn.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if stream, isUpgraded := response.Body.(io.ReadWriteCloser); isUpgraded {
		t.output.ReadWriteCloser, response.Body = stream, t.output
	}
	return response, nil
}
