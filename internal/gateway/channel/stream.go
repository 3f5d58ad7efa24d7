package channel

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

// responseBufferSize is the most that a response holds before its handler waits for the socket.
const responseBufferSize = 32 << 10

var (
	errBuffersFull = api.NewProblem(api.CodeOverloaded, "too many bytes of requests are in transfer (gateway.buffer_size); retry later")
	errAborted     = api.NewProblem(api.CodeUnavailable, "the response was aborted")
)

// Stream is one request on a channel, and the http.ResponseWriter of its handler.
type Stream struct {
	connection *connection
	head       devicewire.RequestHead
	ctx        context.Context // ends when the stream is aborted; nil in a WatchBatch
	cancel     context.CancelFunc

	// Owned by the handler once the body is complete.
	body                    []byte // pooled
	isReserved, isRefused   bool
	holdsWatchSlot          bool
	header                  http.Header
	status                  int
	hasSentHead, hasSentEnd bool
	output                  []byte // pooled

	// Guarded by connection.mutex.
	missingByteCount int
	holdsCredit      bool
	message          devicewire.Message
	parts            [1][]byte // backs message.Parts
	subscription     *subscription
}

type requestBody struct{ bytes.Reader }

func (*requestBody) Close() error { return nil }

// GetBody returns the whole request body, which is valid until the handler returns.
func (s *Stream) GetBody() []byte { return s.body }

func (s *Stream) newRequest() *http.Request {
	head, body := &s.head, new(requestBody)
	body.Reset(s.body)
	header := http.Header{"Authorization": s.connection.authorization}
	values := []string{head.ContentType, head.Accept, head.IdempotencyKey}
	for index, name := range [...]string{"Content-Type", "Accept", api.HeaderIdempotencyKey} {
		if values[index] != "" {
			header[name] = values[index : index+1 : index+1]
		}
	}
	request := http.Request{
		Method: head.Method, URL: &url.URL{Path: head.Path, RawQuery: head.Query}, Proto: "HTTP/2.0", ProtoMajor: 2, Header: header,
		Body: body, ContentLength: int64(head.BodySize), Host: s.connection.host, RemoteAddr: s.connection.remoteAddress,
	}
	return request.WithContext(s.ctx)
}

func (s *Stream) serveRequest() {
	defer s.finishRequest()
	// A handler aborts a response with a panic, as under net/http. It logs any other panic itself.
	defer func() { _ = recover() }()
	if s.holdsWatchSlot && s.ctx.Err() != nil { // The device has left while the request was queued.
		return
	}
	if s.isRefused {
		s.Header().Set("Retry-After", "1")
		s.WriteHeader(errBuffersFull.Status)
		_, _ = s.Write(encodeProblem(errBuffersFull)) // It is buffered.
	} else if commit, isCommit := s.parseCommit(); isCommit {
		s.connection.getCommitHandler().ServeCommit(s.ctx, s, commit)
	} else {
		s.connection.server.handler.ServeHTTP(s, s.newRequest())
	}
	if s.subscription == nil && !s.hasSentEnd {
		_ = s.sendOutput(true, s.removeLocked) // A device that is gone needs no response.
	}
}

// finishRequest releases what the request holds, and resets a response that is incomplete.
func (s *Stream) finishRequest() {
	s.releaseWatchSlot()
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.subscription == nil {
		s.resetLocked(errAborted)
	}
	s.releaseRequestLocked()
	c.flushLocked()
}

func (s *Stream) releaseRequestLocked() {
	if s.isReserved {
		s.connection.server.config.Buffers.Release(s.connection.user, int64(s.head.BodySize))
	}
	s.releaseCreditLocked()
	s.cancel()
	bufferpool.Put(s.body)
	bufferpool.Put(s.output)
	s.body, s.output, s.header, s.head = nil, nil, nil, devicewire.RequestHead{}
}

func (s *Stream) releaseCreditLocked() {
	if s.holdsCredit {
		s.holdsCredit = false
		s.connection.requestCount--
		s.connection.releasedCredit += s.head.GetCost()
	}
}

func (s *Stream) isOpenLocked() bool { return s.connection.streams[s.message.StreamID] == s }

// removeLocked ends the stream for the device. A handler that still runs keeps the credit.
func (s *Stream) removeLocked() {
	s.connection.queue.Remove(&s.message)
	delete(s.connection.streams, s.message.StreamID)
}

// resetLocked ends the stream with reason, unless it has ended.
func (s *Stream) resetLocked(reason *api.Problem) {
	if queue := &s.connection.queue; s.isOpenLocked() {
		s.removeLocked()
		queue.Control = devicewire.AppendFrame(queue.Control, devicewire.KindReset, s.message.StreamID, encodeProblem(reason))
	}
}

// abortLocked ends a stream that the device has reset, or whose channel has closed.
func (s *Stream) abortLocked() {
	s.removeLocked()
	s.cancel()
	if s.missingByteCount > 0 {
		s.connection.receivingCount--
		s.releaseRequestLocked()
	} else if s.subscription != nil {
		s.subscription.abort()
	}
}

// encodeProblem returns a document that fits a frame.
func encodeProblem(problem *api.Problem) []byte {
	encoded, _ := json.Marshal(api.NewProblem(problem.Code, "%.1000s", problem.Detail)) // A Problem always encodes.
	return encoded
}

// Header implements http.ResponseWriter.
func (s *Stream) Header() http.Header {
	if s.header == nil {
		s.header = make(http.Header)
	}
	return s.header
}

// WriteHeader implements http.ResponseWriter.
func (s *Stream) WriteHeader(status int) { s.status = cmp.Or(s.status, status) }

// Write implements http.ResponseWriter.
func (s *Stream) Write(data []byte) (int, error) {
	s.WriteHeader(http.StatusOK)
	if s.output == nil {
		s.output = bufferpool.Get(responseBufferSize)[:0]
	}
	for remainder := data; len(remainder) > 0; {
		if len(s.output) == responseBufferSize {
			if err := s.FlushError(); err != nil {
				return 0, err
			}
		}
		count := min(len(remainder), responseBufferSize-len(s.output))
		s.output, remainder = append(s.output, remainder[:count]...), remainder[count:]
	}
	return len(data), nil
}

// FlushError serves http.ResponseController.
func (s *Stream) FlushError() error { return s.sendOutput(false, nil) }

// SetReadDeadline serves http.ResponseController. A read of the body never blocks.
func (s *Stream) SetReadDeadline(time.Time) error { return nil }

// SetWriteDeadline serves http.ResponseController. It resets the stream at deadline, which cannot be extended.
func (s *Stream) SetWriteDeadline(deadline time.Time) error {
	time.AfterFunc(time.Until(deadline), func() {
		s.connection.mutex.Lock()
		defer s.connection.mutex.Unlock()
		s.resetLocked(errAborted)
		s.cancel()
		s.connection.flushLocked()
	})
	return nil
}

// sendOutput returns once the buffered output is sent; see sendMessage.
func (s *Stream) sendOutput(isFinal bool, onLastFrame func()) error {
	var head []byte
	if !s.hasSentHead {
		s.hasSentHead = true
		head = (&devicewire.ResponseHead{
			Status: cmp.Or(s.status, http.StatusOK), ContentType: s.header.Get("Content-Type"),
			RetryAfter: s.header.Get("Retry-After"), HistoryID: s.header.Get(api.HeaderHistoryID),
		}).AppendTo(make([]byte, 0, 64))
	}
	data := s.output
	s.output = s.output[:0]
	return s.sendMessage(head, data, isFinal, onLastFrame)
}

// sendMessage returns once head and data are sent. If onLastFrame is set, it is called
// under the mutex, and the credit of the request returns in the same write.
func (s *Stream) sendMessage(head, data []byte, isFinal bool, onLastFrame func()) error {
	s.releaseWatchSlot() // A device that does not read must not hold it.
	c := s.connection
	c.mutex.Lock()
	if !s.isOpenLocked() {
		c.mutex.Unlock()
		return context.Canceled
	}
	var sent chan struct{}
	s.parts[0] = data
	s.message.Head, s.message.Parts, s.message.IsFinal = head, s.parts[:], isFinal
	s.message.OnSent = func() {
		if onLastFrame != nil {
			onLastFrame()
			s.releaseCreditLocked()
		}
		if sent != nil {
			close(sent)
		}
	}
	c.queue.Push(&s.message)
	if c.flushLocked(); !s.message.IsQueued() {
		c.mutex.Unlock()
		return nil
	}
	sent = make(chan struct{})
	c.mutex.Unlock()
	select {
	case <-sent:
		return nil
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}
