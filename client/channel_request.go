package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

// encodeHead returns the head and the cost of the request on a channel. head is nil if the request must
// use HTTP: block transfers that need scheduling would delay saves, and long operations need no quorum to start.
func (r *request) encodeHead() (head []byte, cost int) {
	fields := devicewire.RequestHead{
		BodySize: r.getBodySize(), Method: r.method, Path: r.path, Query: r.query.Encode(),
		ContentType: r.contentType, Accept: r.accept, IdempotencyKey: r.idempotencyKey,
	}
	if r.isLongRunning || strings.HasPrefix(r.path, sharedPath) || r.isBulkUpload() || fields.BodySize > devicewire.MaxBodySize || r.responseSize > SingleRequestSize || strings.Contains(r.path, "\x00") {
		return nil, 0
	}
	if head = fields.AppendTo(make([]byte, 0, 128)); len(head) > devicewire.MaxPayloadSize {
		return nil, 0
	}
	return head, fields.GetCost()
}

// roundTrip calls handleResponse once the response has ended.
func (c *channel) roundTrip(ctx context.Context, call *request, head []byte, cost int, handleResponse func(*http.Response) error) error {
	ended := make(chan struct{})
	stream := &channelStream{message: devicewire.Message{Head: head, Parts: slices.Clone(call.body)}, cost: cost, scope: call.getScope(), onUpdate: func() { close(ended) }}
	c.openStream(stream)
	select {
	case <-ended:
	case <-ctx.Done():
		c.cancelStream(stream)
		return context.Cause(ctx)
	}
	defer bufferpool.Put(stream.unread)
	if stream.head.Status == 0 || stream.head.Status >= http.StatusMultipleChoices && !errors.Is(stream.err, io.EOF) {
		return stream.err
	}
	return handleResponse(newResponse(stream.head, stream.unread, stream.err))
}

// newResponse returns a response whose body ends with endError. An aborted download still yields its complete blocks.
func newResponse(head devicewire.ResponseHead, body []byte, endError error) *http.Response {
	reader := &responseBody{endError: endError}
	reader.source.Reset(body)
	response := &http.Response{StatusCode: head.Status, Body: reader, ContentLength: -1}
	if errors.Is(endError, io.EOF) {
		response.ContentLength = int64(len(body))
	}
	if head.RetryAfter != "" {
		response.Header = http.Header{"Retry-After": {head.RetryAfter}}
	}
	return response
}

type responseBody struct {
	source   bytes.Reader
	endError error
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	if b.source.Len() == 0 {
		return 0, b.endError
	}
	return b.source.Read(buffer)
}

func (*responseBody) Close() error { return nil }
