package client

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/wait"
)

const (
	maxOverloadDoublings  = 3
	initialRetryDelay     = 20 * time.Millisecond
	maxRetryDelay         = 500 * time.Millisecond
	maxImmediateFailovers = 2
	bulkRequestSize       = 1 << 20
	maxDrainBytes         = 4 << 10
)

var errUnresponsive = errors.New("gateway is unresponsive")

// request describes an HTTP request that can be sent any number of times.
type request struct {
	method string
	path   string // Not escaped.
	query  url.Values
	// body is sent as the concatenation of its elements.
	body        [][]byte
	contentType string
	accept      string
	// idempotencyKey is generated for any method other than GET, if it is empty.
	idempotencyKey string
	// isLongRunning disables progressTimeout, for operations such as a GC cycle.
	isLongRunning bool
	// responseSize is set where the response may be large.
	responseSize int64
}

func (r *request) getBodySize() (size int) {
	for _, part := range r.body {
		size += len(part)
	}
	return size
}

// setJSONBody encodes input as the body, unless input is nil.
func (r *request) setJSONBody(input any) error {
	if input == nil {
		return nil
	}
	encoded, err := json.Marshal(input)
	r.body, r.contentType = [][]byte{encoded}, api.MediaTypeJSON
	return err
}

// permanentError marks an error of a response handler that must not be retried.
type permanentError struct{ error }

// NewIdempotencyKey returns a random key. Persist it before a commit to make the commit safe to repeat after a crash.
func NewIdempotencyKey() string { return cryptorand.Text() }

// callJSON sends input as JSON and decodes the response into a new Output. input may be nil.
func callJSON[Output any](ctx context.Context, c *Client, call request, input any) (Output, error) {
	var output Output
	if err := call.setJSONBody(input); err != nil {
		return output, err
	}
	err := c.send(ctx, call, func(response *http.Response) error {
		encoded, err := io.ReadAll(response.Body)
		if err != nil || len(encoded) == 0 && response.ContentLength == 0 {
			return err
		}
		return json.Unmarshal(encoded, &output)
	})
	return output, err
}

// send retries call until readResponse accepts a successful response. An error
// of readResponse is retried too, unless it is a permanentError.
func (c *Client) send(ctx context.Context, call request, readResponse func(*http.Response) error) error {
	if call.idempotencyKey == "" && call.method != http.MethodGet {
		call.idempotencyKey = NewIdempotencyKey()
	}
	if strings.ContainsFunc(call.idempotencyKey, unicode.IsControl) {
		return api.NewProblem(api.CodeInvalidRequest, "idempotency key %q contains a control character", call.idempotencyKey)
	}
	var deadline time.Time
	isOutcomeUnknown := false
	for index, overloadCount := 0, 0; ; index++ {
		current := &attempt{gateway: c.gateway.Load(), call: &call}
		err := current.runMonitored(ctx, index, readResponse)
		if permanent, ok := errors.AsType[permanentError](err); ok {
			return permanent.error
		}
		if err == nil {
			current.gateway.hasServed.Store(true)
		}
		if err == nil || ctx.Err() != nil || !isRetryable(err) && !c.skipUntrustedGateway(current.gateway, err) {
			return err
		}
		if current.gateway.isAtFault(err, index) {
			c.avoidGateway(current.gateway, err)
		}
		if api.GetCode(err) == api.CodeOverloaded {
			current.gateway.pool.recordOverload()
			current.retryAfter <<= min(overloadCount, maxOverloadDoublings)
			overloadCount++
		} else if index < maxImmediateFailovers {
			current.retryAfter = 0
		}
		isOutcomeUnknown = isOutcomeUnknown || current.wasResent || api.GetCode(err) != api.CodeOverloaded
		if isOutcomeUnknown && api.GetCode(err) == api.CodeOverloaded {
			// A final 429 would tell the caller that nothing changed.
			err = api.NewProblem(api.CodeUnavailable, "an earlier attempt may have been applied, and its retry was refused: %v", err)
		}
		if index == 0 {
			deadline = time.Now().Add(c.retryTimeout)
		}
		delay := computeRetryDelay(index, current.retryAfter)
		if time.Until(deadline) < delay {
			return err
		}
		if wait.Sleep(ctx, delay) != nil {
			return fmt.Errorf("%w; last error: %w", ctx.Err(), err)
		}
	}
}

// attempt is one try of a request at one gateway.
type attempt struct {
	gateway    *gateway
	call       *request
	connection atomic.Pointer[connection]
	retryAfter time.Duration // From a refusal.
	// isWatch leaves the connection of a successful response to the caller.
	isWatch bool
	// beforeHandshake is the dialOptions.beforeHandshake of a watch.
	beforeHandshake func()
	// wasResent is set if a reused connection gave no response. The gateway may have applied that request.
	wasResent bool
}

// runMonitored is run under the watchdog that detects an unresponsive gateway.
func (a *attempt) runMonitored(ctx context.Context, attemptIndex int, readResponse func(*http.Response) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	probeTimeout := initialProbeTimeout << min(attemptIndex, maxTimeoutDoublings)
	defer time.AfterFunc(watchdogDelay, func() { a.runWatchdog(ctx, cancel, probeTimeout) }).Stop()
	return a.run(ctx, readResponse)
}

// acquireConnection returns a connection for which the caller must call connectionPool.release.
func (a *attempt) acquireConnection(ctx context.Context) (*connection, error) {
	if a.isWatch {
		// Once the gateway serves requests, taking their connection would add a handshake to the next save.
		return a.gateway.pool.acquireForWatch(ctx, !a.gateway.hasServed.Load(), a.beforeHandshake)
	}
	isBulk := int64(a.call.getBodySize())+a.call.responseSize >= bulkRequestSize
	return a.gateway.pool.acquire(ctx, isBulk, a.gateway.watchCount.Load() > 0)
}

func (a *attempt) run(ctx context.Context, readResponse func(*http.Response) error) error {
	for ctx.Err() == nil {
		active, err := a.acquireConnection(ctx)
		isReused, hasResponse := false, false
		if err == nil {
			isReused, active.wasUsed = active.wasUsed || active.progress.getIdleTime() > dialDelay, true
			hasResponse, err = a.sendRequest(ctx, active, readResponse)
		}
		switch {
		case err == nil || api.GetCode(err) != "":
			return err
		case ctx.Err() != nil:
		case isReused && !hasResponse: // The gateway had closed the idle connection.
			a.wasResent = true
		default:
			return fmt.Errorf("gateway %s: %w", a.gateway.baseURL, err)
		}
	}
	return fmt.Errorf("gateway %s: %w", a.gateway.baseURL, context.Cause(ctx))
}

// sendRequest sends the request on active, which it then releases or closes.
func (a *attempt) sendRequest(ctx context.Context, active *connection, readResponse func(*http.Response) error) (hasResponse bool, err error) {
	var reusable *connection
	defer func() { a.gateway.pool.release(reusable) }()
	active.progress.record()
	a.connection.Store(active)
	stopCancellation := context.AfterFunc(ctx, active.close)
	response, err := active.roundTrip(a.call)
	if err == nil && response.StatusCode < http.StatusMultipleChoices {
		err = readResponse(response)
	}
	if err != nil {
		stopCancellation()
		active.close()
		return response != nil, err
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		err = a.readProblem(response)
	} else if a.isWatch {
		stopCancellation() // If it is too late, the first read fails.
		return true, nil
	}
	if active.finishResponse(response, stopCancellation) {
		reusable = active
	}
	return true, err
}

func (a *attempt) readProblem(response *http.Response) error {
	problem := new(api.Problem)
	if json.NewDecoder(response.Body).Decode(problem) != nil || problem.Code == "" {
		problem = api.NewProblem(api.CodeInternal, "response has status %s and no problem document", response.Status)
	}
	problem.Status = response.StatusCode
	seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
	a.retryAfter = time.Duration(seconds) * time.Second
	return problem
}

// isAtFault reports whether another gateway may do better. Heartbeats show that this one
// reaches a quorum, so its first refusal is retried without the cost of a new connection.
func (g *gateway) isAtFault(err error, attemptIndex int) bool {
	code := api.GetCode(err)
	return code == "" || code != api.CodeOverloaded && (attemptIndex > 0 || g.watchCount.Load() == 0)
}

func isRetryable(err error) bool {
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		// A proxy may send 408 on an idle connection, where the next request reads it.
		return problem.Status == http.StatusTooManyRequests || problem.Status == http.StatusRequestTimeout ||
			problem.Status >= http.StatusInternalServerError && problem.Code != api.CodeStorageFull
	}
	return !isUntrusted(err)
}

func isUntrusted(err error) bool {
	_, isVerificationError := errors.AsType[*tls.CertificateVerificationError](err)
	return isVerificationError
}

// computeRetryDelay returns an exponential backoff with jitter, of at least retryAfter.
func computeRetryDelay(attemptIndex int, retryAfter time.Duration) time.Duration {
	return retryAfter + rand.N(max(retryAfter/2, min(initialRetryDelay<<min(attemptIndex, 16), maxRetryDelay)))
}
