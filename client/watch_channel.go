package client

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

// channelWatch is the period in which a Watcher uses one channel. Each namespace has its own stream.
type channelWatch struct {
	*Watcher
	channel *channel
	// isConfirmed has a key for each subscription that has had a stream and is not removed.
	isConfirmed      map[*subscription]bool
	unconfirmedCount int
	// isReported is set while the handler's last connection change is nil.
	isReported bool
	// isInterrupted is the value of channel.isInterrupted that the handler has seen.
	isInterrupted bool
	// retryGroups holds the failed subscriptions by the text of their problem.
	retryGroups map[string]*retryGroup
	// due holds the subscriptions for which openStreams opens a stream.
	due []*subscription
}

// run returns nil when ctx ends or the client has left the channel.
func (w *channelWatch) run(ctx context.Context) error {
	w.isConfirmed, w.retryGroups = map[*subscription]bool{}, map[string]*retryGroup{}
	defer func() {
		for current := range w.isConfirmed {
			w.closeStream(current)
			current.retries = nil
		}
	}()
	for changed := w.takeAll(); ctx.Err() == nil; changed = w.takeChanged(changed) {
		for _, current := range changed {
			if err := w.updateSubscription(current); err != nil || ctx.Err() != nil {
				return err
			}
		}
		if err := w.openStreams(); err != nil {
			return err
		}
		if w.channel.isRetired.Load() {
			return nil
		}
		w.reportInterruption()
		w.reportIfComplete()
		<-w.signal
	}
	return nil
}

func (w *channelWatch) reportInterruption() {
	wasInterrupted := w.isInterrupted
	if w.isInterrupted = w.channel.isInterrupted.Load(); w.isInterrupted && !wasInterrupted {
		w.isReported = false
		w.reportConnection(w.channel.gateway.wrapError(errSilentChannel))
	}
}

func (w *channelWatch) reportIfComplete() {
	if w.unconfirmedCount == 0 && !w.isReported && !w.isInterrupted {
		w.isReported = true
		w.reportConnection(nil)
	}
}

func (w *channelWatch) setConfirmed(current *subscription, isConfirmed bool) {
	if wasConfirmed, isKnown := w.isConfirmed[current]; isKnown && !wasConfirmed {
		w.unconfirmedCount--
	}
	if w.isConfirmed[current] = isConfirmed; !isConfirmed {
		w.unconfirmedCount++
	}
}

func (w *channelWatch) closeStream(current *subscription) {
	if current.stream != nil {
		w.channel.cancelStream(current.stream)
	}
	current.stream, current.remainder = nil, nil
	w.setConfirmed(current, false)
}

func (w *channelWatch) updateSubscription(current *subscription) error {
	switch {
	case current.isRemoved.Load():
		w.closeStream(current)
		w.setConfirmed(current, true)
		delete(w.isConfirmed, current)
		w.leaveRetryGroup(current)
	case current.stream != nil:
		return w.readStream(current)
	case current.isRetryDue():
		w.setConfirmed(current, false)
		w.due = append(w.due, current)
	}
	return nil
}

// openStreams sends the requests in one message, which the gateway authorizes and answers as one.
func (w *channelWatch) openStreams() error {
	if len(w.due) == 0 {
		return nil
	}
	due, watcher := w.due, w.Watcher
	streams := make([]*channelStream, 0, len(due))
	w.due = nil
	defer func() { w.channel.openStream(streams...) }()
	for _, current := range due {
		call := newWatchRequest(current)
		if w.handler.WillDownload && w.handler.OnAnnouncement != nil {
			call.accept = devicewire.AcceptAnnouncements
		} else if w.handler.WillDownload {
			call.accept = devicewire.AcceptPush
		}
		if head, cost := call.encodeHead(); head != nil {
			current.stream = &channelStream{message: devicewire.Message{Head: head}, cost: cost, isWatch: true, onUpdate: func() { watcher.enqueue(current) }}
			streams = append(streams, current.stream)
		} else if err := w.handleRefusal(current, api.NewProblem(api.CodeInvalidRequest, "history ID of the cursor has %d bytes", len(current.cursor.HistoryID))); err != nil {
			return err
		}
	}
	return nil
}

func (w *channelWatch) readStream(current *subscription) error {
	head, data, endError := w.channel.takeUpdate(current.stream)
	defer bufferpool.Put(data)
	if head.Status == http.StatusOK {
		if !w.isConfirmed[current] {
			current.adoptHistoryID(head.HistoryID)
			w.setConfirmed(current, true)
			w.leaveRetryGroup(current)
			w.reportIfComplete()
		}
		if w.handler.OnAnnouncement != nil {
			for _, announcement := range w.channel.takeAnnouncements(current.stream) {
				w.handler.OnAnnouncement(current.cursor.Namespace, announcement)
			}
		}
		var err error
		current.remainder, err = w.deliverData(current.remainder, data, func(namespace api.NamespaceID) *api.Cursor {
			if namespace != current.cursor.Namespace {
				return nil
			}
			return &current.cursor
		})
		if err != nil {
			return err
		}
	} else if errors.Is(endError, io.EOF) {
		endError = readProblem(newResponse(head, data, io.EOF)) //nolint:bodyclose // The body is in memory.
	}
	if api.GetCode(endError) == "" {
		return endError
	}
	return w.handleProblem(current, head, endError)
}

// handleProblem retries one subscription, or gives it up.
func (w *channelWatch) handleProblem(current *subscription, head devicewire.ResponseHead, problem error) error {
	w.closeStream(current)
	// Only the refusal of a request is final. The end of a stream may rest on one gateway's cache.
	if head.Status != http.StatusOK && !isRetryable(problem) {
		return w.handleRefusal(current, problem)
	}
	if isRetryable(problem) && api.GetCode(problem) != api.CodeOverloaded {
		w.client.avoidGatewayForNamespace(w.channel.gateway, problem, current.cursor.Namespace.String())
	}
	if isRetryable(problem) {
		w.isReported = false
		w.reportConnection(problem)
	}
	w.scheduleRetry(current, problem, parseRetryAfter(head.RetryAfter))
	return nil
}
