package client

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/tessera-drive/tessera/api"
)

const (
	initialRetryDelay = 20 * time.Millisecond
	maxRetryDelay     = 500 * time.Millisecond
	maxDrainBytes     = 4 << 10
)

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
	var deadline time.Time
	for index := 0; ; index++ {
		target := c.getPreferredGateway()
		retryAfter, err := c.runAttempt(ctx, &attempt{gateway: target, index: index}, &call, readResponse)
		if permanent, ok := errors.AsType[permanentError](err); ok {
			return permanent.error
		}
		if err == nil || ctx.Err() != nil || !isRetryable(err) {
			return err
		}
		if api.GetCode(err) != api.CodeOverloaded {
			c.avoidGateway(target)
			if index < len(c.gateways)-1 {
				retryAfter = 0
			}
		}
		if index == 0 {
			deadline = time.Now().Add(c.retryTimeout)
		}
		delay := computeRetryDelay(index, retryAfter)
		if time.Until(deadline) < delay {
			return err
		}
		if sleep(ctx, delay); ctx.Err() != nil {
			return fmt.Errorf("%w; last error: %w", ctx.Err(), err)
		}
	}
}

// runAttempt sends call once. It also returns the Retry-After of a refusal.
func (c *Client) runAttempt(ctx context.Context, current *attempt, call *request, readResponse func(*http.Response) error) (time.Duration, error) {
	current.ctx, current.cancel = context.WithCancelCause(ctx)
	defer current.cancel(nil)
	current.progress.record()
	defer time.AfterFunc(watchdogInterval, func() { c.monitorAttempt(current, call.isLongRunning) }).Stop()

	httpRequest := c.newHTTPRequest(current.ctx, current.gateway, call)
	setRequestBody(httpRequest, call.body, &current.progress)
	response, err := c.transport.RoundTrip(httpRequest)
	if err != nil {
		return 0, fmt.Errorf("gateway %s: %w", current.gateway.baseURL, err)
	}
	defer closeBody(response.Body)
	current.gateway.received.record()
	if response.StatusCode >= http.StatusMultipleChoices {
		return readProblem(response)
	}
	response.Body = &trackedBody{ReadCloser: response.Body, progress: &current.progress, received: &current.gateway.received}
	return 0, readResponse(response)
}

func (c *Client) newHTTPRequest(ctx context.Context, target *gateway, call *request) *http.Request {
	requestURL := *target.baseURL
	requestURL.Path += call.path
	requestURL.RawQuery = call.query.Encode()
	header := http.Header{"Authorization": c.authorization, "User-Agent": nil}
	for _, field := range [...][2]string{
		{"Content-Type", call.contentType}, {"Accept", call.accept}, {api.HeaderIdempotencyKey, call.idempotencyKey},
	} {
		if field[1] != "" {
			header[field[0]] = []string{field[1]}
		}
	}
	return (&http.Request{Method: call.method, URL: &requestURL, Header: header}).WithContext(ctx)
}

func setRequestBody(httpRequest *http.Request, parts [][]byte, progress *activityClock) {
	for _, part := range parts {
		httpRequest.ContentLength += int64(len(part))
	}
	switch {
	case httpRequest.ContentLength == 0:
	case httpRequest.ContentLength <= transportBufferSize:
		// net/http sends the header and body in one write only for reader types that it recognizes.
		httpRequest.Body = io.NopCloser(bytes.NewReader(bytes.Join(parts, nil)))
	default:
		httpRequest.Body = &trackedBody{ReadCloser: io.NopCloser(new(net.Buffers(slices.Clone(parts)))), progress: progress}
	}
}

// closeBody reads a short remainder first, so that the connection can be reused.
func closeBody(body io.ReadCloser) {
	_, _ = io.CopyN(io.Discard, body, maxDrainBytes)
	body.Close()
}

// readProblem returns the Retry-After and the *api.Problem of an error response.
func readProblem(response *http.Response) (time.Duration, error) {
	problem := new(api.Problem)
	if json.NewDecoder(response.Body).Decode(problem) != nil || problem.Code == "" {
		problem = api.NewProblem(api.CodeInternal, "response has status %s and no problem document", response.Status)
	}
	problem.Status = response.StatusCode
	seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
	return time.Duration(seconds) * time.Second, problem
}

func isRetryable(err error) bool {
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return problem.Status == http.StatusTooManyRequests ||
			problem.Status >= http.StatusInternalServerError && problem.Code != api.CodeStorageFull
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return !isUntrusted
}

// computeRetryDelay returns an exponential backoff with jitter, of at least retryAfter.
func computeRetryDelay(attemptIndex int, retryAfter time.Duration) time.Duration {
	return retryAfter + rand.N(max(retryAfter/2, min(initialRetryDelay<<min(attemptIndex, 16), maxRetryDelay)))
}
