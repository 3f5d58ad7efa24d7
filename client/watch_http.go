package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
)

const (
	// A watch stream over HTTP has a heartbeat at least every second.
	streamSilenceTimeout = 1500 * time.Millisecond
	// A stream that still delivers after minStreamDuration is not buffered or cut by a proxy.
	minStreamDuration = streamSilenceTimeout
	// failingChannelDelay is how long a watch avoids a channel on which it has failed maxChannelFailures times.
	failingChannelDelay = 15 * time.Second
	streamBufferSize    = 16 << 10
)

var (
	errSilentStream = fmt.Errorf("%w: watch stream received no heartbeat", errUnresponsive)
	errWatchRestart = errors.New("the watch restarts with other namespaces or another transport")
)

// watchOverHTTP follows all namespaces without a channel: in one stream, or by polling if that delivers nothing. It returns nil
// when they change, or when a better way is worth trying. hasFailingChannel is set if the client's channel does not carry the watch.
func (w *Watcher) watchOverHTTP(ctx context.Context, target *gateway, failureCount int, hasFailingChannel bool) (err error) {
	subscriptions := w.takeAll()
	if len(subscriptions) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var observer sync.WaitGroup
	defer observer.Wait()
	defer cancel(nil)
	observer.Go(func() {
		w.waitForChange(ctx, hasFailingChannel)
		cancel(errWatchRestart)
	})
	needsPolling := !w.pushRetry.isDue()
	if !needsPolling {
		startTime := time.Now()
		var lastArrivalTime time.Time
		err = w.streamEntries(ctx, target, failureCount, slices.Clone(subscriptions), &lastArrivalTime)
		if isStreaming := lastArrivalTime.Sub(startTime) >= minStreamDuration; isStreaming {
			w.pushRetry.reset()
		} else {
			needsPolling = isDeliveryFailure(err) && ctx.Err() == nil
		}
	}
	if needsPolling {
		err = w.pollJournals(ctx, subscriptions, failureCount)
	}
	if _, isPermanent := errors.AsType[permanentError](err); !isPermanent && errors.Is(err, errWatchRestart) {
		return nil
	}
	return err
}

// waitForChange returns when ctx ends, the subscriptions change, or the client has a channel worth trying.
func (w *Watcher) waitForChange(ctx context.Context, hasFailingChannel bool) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for startTime := time.Now(); !w.hasChanges() && ctx.Err() == nil; {
		select {
		case <-w.signal:
		case <-ctx.Done():
		case <-ticker.C:
			if w.client.gateway.Load().getChannel() == nil {
				w.client.retryChannelIfDue()
			} else if !hasFailingChannel || time.Since(startTime) >= failingChannelDelay {
				return
			}
		}
	}
}

// streamEntries follows subscriptions in one stream, and sets lastArrivalTime whenever it delivers bytes.
func (w *Watcher) streamEntries(ctx context.Context, target *gateway, failureCount int, subscriptions []*subscription, lastArrivalTime *time.Time) error {
	var isOmitted map[api.NamespaceID]bool
	if len(subscriptions) > 1 && (failureCount > 1 || w.mayLackQuorum) {
		subscriptions, isOmitted = w.omitUnavailable(ctx, subscriptions)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var observer sync.WaitGroup
	defer observer.Wait()
	defer cancel(nil)
	if len(isOmitted) > 0 {
		w.reportConnection(api.NewProblem(api.CodeUnavailable, "the shards of %d watched namespaces have no quorum", len(isOmitted)))
		observer.Go(func() {
			w.waitForRecovery(ctx, isOmitted)
			cancel(errWatchRestart)
		})
	}
	timeout := streamSilenceTimeout << min(failureCount/2, 2) // Longer timeouts adapt to a slow link.
	err := w.requestStream(ctx, target, timeout, subscriptions, func(response *http.Response, timer *time.Timer) error {
		if len(isOmitted) == 0 {
			w.reportConnection(nil)
		}
		return w.readHTTPStream(response, timer, timeout, subscriptions, lastArrivalTime)
	})
	w.mayLackQuorum = len(isOmitted) > 0 || api.GetCode(err) == api.CodeUnavailable
	_, isPermanent := errors.AsType[permanentError](err)
	if !isPermanent && api.GetCode(err) != "" && !isRetryable(err) {
		err = w.findRefusedCursors(ctx, target, timeout, subscriptions, err)
	}
	return err
}

// requestStream calls readStream with a timer that aborts the request.
func (w *Watcher) requestStream(ctx context.Context, target *gateway, timeout time.Duration, subscriptions []*subscription, readStream func(*http.Response, *time.Timer) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(errSilentStream) })
	defer timer.Stop()
	var streamError error
	current := exchange{attempt: &attempt{client: w.client, gateway: target, call: newWatchRequest(subscriptions...)}}
	err := current.roundTrip(ctx, func(response *http.Response) error {
		if response.StatusCode != http.StatusOK {
			return readProblem(response)
		}
		streamError = readStream(response, timer)
		if _, isPermanent := errors.AsType[permanentError](streamError); !isPermanent {
			streamError = cmp.Or(context.Cause(ctx), streamError)
		}
		cancel(nil)
		return nil
	})
	return cmp.Or(streamError, err)
}

func (w *Watcher) readHTTPStream(response *http.Response, timer *time.Timer, timeout time.Duration, subscriptions []*subscription, lastArrivalTime *time.Time) error {
	cursors := make(map[api.NamespaceID]*api.Cursor, len(subscriptions))
	for _, current := range subscriptions {
		current.adoptHistoryID(response.Header.Get(api.HeaderHistoryID))
		cursors[current.cursor.Namespace] = &current.cursor
	}
	var remainder []byte
	for buffer := make([]byte, streamBufferSize); ; {
		timer.Reset(timeout)
		count, readError := response.Body.Read(buffer)
		if timer.Stop(); count > 0 {
			*lastArrivalTime = time.Now()
		}
		for _, current := range subscriptions {
			if current.isRemoved.Load() {
				return errWatchRestart
			}
		}
		var err error
		remainder, err = w.deliverData(remainder, buffer[:count], func(namespace api.NamespaceID) *api.Cursor { return cursors[namespace] })
		if err = cmp.Or(err, readError); err != nil {
			return err
		}
	}
}

// findRefusedCursors halves subscriptions until it knows which of them have caused refusal.
func (w *Watcher) findRefusedCursors(ctx context.Context, target *gateway, timeout time.Duration, subscriptions []*subscription, refusal error) error {
	if len(subscriptions) == 1 || w.handler.OnRefusal == nil || api.GetCode(refusal) == api.CodeUnauthenticated {
		return w.handleRefusal(subscriptions[0], refusal)
	}
	hasRefusedHalf := false
	for _, half := range [...][]*subscription{subscriptions[:len(subscriptions)/2], subscriptions[len(subscriptions)/2:]} {
		err := w.requestStream(ctx, target, timeout, half, func(*http.Response, *time.Timer) error { return nil })
		if api.GetCode(err) != "" && !isRetryable(err) {
			hasRefusedHalf, err = true, w.findRefusedCursors(ctx, target, timeout, half, err)
		}
		if err != nil {
			return err
		}
	}
	if !hasRefusedHalf {
		return permanentError{refusal}
	}
	return nil
}
