package client

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/flow"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	maxOverloadDoublings  = 3
	initialRetryDelay     = 20 * time.Millisecond
	maxRetryDelay         = 500 * time.Millisecond
	maxImmediateFailovers = 2
	// A call tries another gateway once it has been refused with status 429 this many times.
	overloadFailoverCount = 3
)

// ErrOutcomeUnknown accompanies a refusal for access or space that follows an attempt without a definite answer. No server records
// such a refusal, so that attempt may have been applied, or may be applied within seconds.
var ErrOutcomeUnknown = errors.New("an earlier attempt of this request may still take effect")

var errUnresponsive = errors.New("gateway is unresponsive")

// request describes an HTTP request that can be sent any number of times.
type request struct {
	method string
	path   string // Not escaped.
	query  url.Values
	// body is sent as the concatenation of its elements.
	body        [][]byte
	contentType string
	// accept is the media type of a successful response, or several with commas between them. It is empty for JSON.
	accept string
	// idempotencyKey is generated for any method other than GET, if it is empty.
	idempotencyKey string
	// grantToken replaces the device's token. Such a request is not scheduled, because the device that waits for it was.
	grantToken string
	// linkKey is sent as api.HeaderLinkKey.
	linkKey string
	// verifiesHashes sends api.HeaderVerifiesHashes.
	verifiesHashes bool
	// readsMetadata sends api.HeaderReadableVersion.
	readsMetadata bool
	// isLongRunning disables progressTimeout, for operations such as a GC cycle.
	isLongRunning bool
	// waitsForJob makes the time for which an attempt waits not count toward the retry timeout.
	waitsForJob bool
	// responseSize is set where the response may be large.
	responseSize int64
	// verificationTime extends the timeouts of a retry. The first attempt keeps its own, to leave a failed gateway soon.
	verificationTime time.Duration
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
	return callCheckedJSON(ctx, c, call, input, func(Output) error { return nil })
}

// callCheckedJSON is callJSON that retries a response for which checkOutput fails.
func callCheckedJSON[Output any](ctx context.Context, c *Client, call request, input any, checkOutput func(Output) error) (output Output, err error) {
	if err := call.setJSONBody(input); err != nil {
		return output, err
	}
	err = c.send(ctx, call, func(response *http.Response) error {
		decoded, err := decodeJSON[Output](response)
		if err != nil {
			return err
		}
		if err := checkOutput(decoded); err != nil {
			return newForeignResponseError(response, "%v", err)
		}
		output = decoded
		return nil
	})
	return output, err
}

// checkCount returns an error unless a result has expectedCount elements, whose plural is name.
func checkCount(name string, count, expectedCount int) error {
	if count != expectedCount {
		return fmt.Errorf("has %d %s, expected %d", count, name, expectedCount)
	}
	return nil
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
	certificateErrors := map[string]error{}
	for index, overloadCount, channelFailureCount := 0, 0, 0; ; index++ {
		current := &attempt{client: c, call: &call, index: index, avoidsChannel: channelFailureCount >= maxChannelFailures}
		queueTime := time.Now()
		err := c.scheduleAttempt(ctx, &call, func(scheduled *flow.Request) error {
			current.scheduled = scheduled
			return current.run(ctx, readResponse)
		})
		if permanent, ok := errors.AsType[permanentError](err); ok {
			return permanent.error
		}
		if err == nil || ctx.Err() != nil || !c.shouldRetry(err, certificateErrors) {
			if call.method != http.MethodGet && (isOutcomeUnknown || current.sendCount.Load() > 1) && dependsOnAccessOrSpace(api.GetCode(err)) {
				return fmt.Errorf("%w; %w", err, ErrOutcomeUnknown)
			}
			return err
		}
		if current.hasLostChannel {
			channelFailureCount++
		}
		if current.gateway != nil && current.gateway.isAtFault(err, index) {
			c.avoidGatewayForNamespace(current.gateway, err, call.getScope())
		}
		if api.GetCode(err) == api.CodeOverloaded {
			current.retryAfter <<= min(overloadCount, maxOverloadDoublings)
			// A deferral means that the cluster is overloaded. Any other refusal may be for a limit of this gateway.
			if overloadCount++; overloadCount >= overloadFailoverCount && current.gateway != nil && current.deferringChannel == nil && len(*c.baseURLs.Load()) > 1 {
				c.avoidGateway(current.gateway, err)
			}
		} else if index < maxImmediateFailovers {
			current.retryAfter = 0
		}
		isOutcomeUnknown = isOutcomeUnknown || current.sendCount.Load() > 1 || current.sendCount.Load() == 1 && api.GetCode(err) != api.CodeOverloaded
		if isOutcomeUnknown && api.GetCode(err) == api.CodeOverloaded {
			// A final 429 would tell the caller that nothing changed.
			err = api.NewProblem(api.CodeUnavailable, "an earlier attempt may have been applied, and its retry was refused: %v", err)
		}
		hasWaitedForJob := call.waitsForJob && current.sendCount.Load() > 0 && api.GetCode(err) != api.CodeUnavailable
		if index == 0 || hasWaitedForJob && time.Since(queueTime) >= c.retryTimeout {
			deadline = time.Now().Add(c.retryTimeout)
		} else if hasWaitedForJob || call.isBulk() && api.GetCode(err) == "" && current.sendCount.Load() > 0 && !errors.Is(err, errUnresponsive) {
			deadline = deadline.Add(time.Since(queueTime)) // The attempt was moving bytes, or waiting for others that were, or for its job.
		}
		if !current.waitForRetry(ctx, deadline.Add(call.getRetryExtension(err))) {
			for _, certificateError := range certificateErrors {
				if !isUntrusted(err) {
					err = fmt.Errorf("%w; %w", err, certificateError)
				}
			}
			if ctx.Err() != nil {
				return fmt.Errorf("%w; last error: %w", ctx.Err(), err)
			}
			return err
		}
	}
}

// dependsOnAccessOrSpace reports whether another attempt of a request that was refused with code can be accepted.
func dependsOnAccessOrSpace(code api.Code) bool {
	return code == api.CodeUnauthenticated || code == api.CodeForbidden || code == api.CodeNamespaceNotFound || code.IsOutOfSpace()
}

// waitForRetry reports whether the next attempt may start, which must be before deadline and the end of ctx.
func (a *attempt) waitForRetry(ctx context.Context, deadline time.Time) bool {
	if a.deferringChannel != nil {
		return time.Now().Before(deadline) && a.deferringChannel.waitForGrant(ctx, deadline)
	}
	delay := computeRetryDelay(a.index, a.retryAfter)
	return time.Until(deadline) >= delay && wait.Sleep(ctx, delay) == nil
}

// attempt is one try of a request at one gateway.
type attempt struct {
	client *Client
	call   *request
	index  int
	// avoidsChannel makes the attempt use HTTP. hasLostChannel is set if its channel ended without a response.
	avoidsChannel, hasLostChannel bool
	// gateway is nil if no channel could be opened.
	gateway    *gateway
	retryAfter time.Duration // From a refusal.
	// deferringChannel is set if the retry needs a grant on that channel.
	deferringChannel *channel
	// sendCount exceeds 1 if a reused connection gave no response. The gateway may have applied that request.
	sendCount atomic.Int32
	// scheduled is nil unless the attempt is a block transfer that has waited for the link.
	scheduled *flow.Request
}

// run uses the channel if the request fits it, and the gateway has one for this device.
func (a *attempt) run(ctx context.Context, readResponse func(*http.Response) error) error {
	handleResponse := func(response *http.Response) error {
		if response.StatusCode < http.StatusMultipleChoices {
			return readResponse(response)
		}
		a.retryAfter = parseRetryAfter(response.Header.Get("Retry-After"))
		return readProblem(response)
	}
	if head, cost := a.call.encodeHead(); head != nil && !a.avoidsChannel {
		target, active, err := a.client.connect(ctx, true)
		if active != nil {
			if a.gateway, err = target, errDeferred; a.index > 0 || !active.isDeferring(a.call.getScope()) {
				a.sendCount.Store(1)
				err = active.roundTrip(ctx, a.call, head, cost, handleResponse)
			}
			if errors.Is(err, errDeferred) {
				a.deferringChannel = active
			}
			a.hasLostChannel = err != nil && api.GetCode(err) == ""
			return target.wrapError(err)
		}
		if err != nil && api.GetCode(err) != api.CodeUnauthenticated { // The endpoint may be public.
			return err
		}
	}
	a.gateway = a.client.gateway.Load()
	return a.gateway.wrapError(a.runOverHTTP(ctx, handleResponse))
}

func parseRetryAfter(text string) time.Duration {
	seconds, _ := strconv.Atoi(text)
	return time.Duration(seconds) * time.Second
}

// shouldRetry tolerates untrusted certificates until every gateway has shown one, so that a wrong CA fails without a delay.
// certificateErrors holds, by URL, the gateways whose last failure was such a certificate.
func (c *Client) shouldRetry(err error, certificateErrors map[string]error) bool {
	failure, hasGateway := errors.AsType[gatewayError](err)
	if !isUntrusted(err) {
		delete(certificateErrors, failure.baseURL)
		return isRetryable(err)
	}
	certificateErrors[failure.baseURL] = err
	return hasGateway && slices.ContainsFunc(*c.baseURLs.Load(), func(baseURL *url.URL) bool { return certificateErrors[baseURL.String()] == nil })
}

func isRetryable(err error) bool {
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return problem.Status == http.StatusTooManyRequests && problem.Code != api.CodeTooManyAttempts ||
			problem.Status >= http.StatusInternalServerError && !problem.Code.IsOutOfSpace() && problem.Code != api.CodeBlockLost
	}
	return !isUntrusted(err) && !errors.Is(err, ErrProxySettings)
}

func isUntrusted(err error) bool {
	_, isVerificationError := errors.AsType[*tls.CertificateVerificationError](err)
	return isVerificationError
}

// computeRetryDelay returns an exponential backoff with jitter, of at least retryAfter.
func computeRetryDelay(attemptIndex int, retryAfter time.Duration) time.Duration {
	return retryAfter + rand.N(max(retryAfter/2, retry.Backoff{Initial: initialRetryDelay, Max: maxRetryDelay}.GetDelay(attemptIndex)))
}
