package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"time"
	"unicode/utf8"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/bufferpool"
)

const (
	// Bodies up to unreservedBodyBytes are bounded by MaxRequests instead of
	// BufferSize, so that bulk transfers cannot delay small saves.
	unreservedBodyBytes = 256 << 10
	unknownLengthBuffer = 16 << 10
	bufferWaitTimeout   = 5 * time.Second
	maxDiscardBytes     = 64 << 20
)

// Read reads the request body. Its only errors are io.EOF and *api.Problem.
func (c *call) Read(buffer []byte) (int, error) {
	if c.bodyError != nil {
		return 0, c.bodyError // net/http would follow a truncation error with io.EOF.
	}
	c.hasReadBody = true
	count, err := c.request.Body.Read(buffer)
	c.watchdog.recordProgress()
	switch {
	case err == nil || errors.Is(err, io.EOF):
		accessError := c.reauthorizeCredential()
		if accessError == nil {
			return count, err
		}
		count, c.bodyError = 0, convertError(c.request.Context(), accessError)
	case errors.Is(err, os.ErrDeadlineExceeded):
		c.bodyError = errNoProgress
	default:
		c.bodyError = api.NewProblem(api.CodeInvalidRequest, "request body is truncated: %v", err)
	}
	return count, c.bodyError
}

// readBody returns the whole body, which is valid until the handler returns.
func (c *call) readBody(limit int64) ([]byte, error) {
	if length := c.request.ContentLength; length > limit {
		return nil, api.NewProblem(api.CodeTooLarge, "request body has %d bytes, the limit is %d", length, limit)
	}
	// The extra byte lets the read that reports io.EOF run without growing the buffer.
	size := c.request.ContentLength + 1
	if size == 0 {
		size = min(unknownLengthBuffer, limit+1)
	}
	for length := 0; int64(length) <= limit; size = min(2*size, limit+1) {
		if err := c.growBody(size); err != nil {
			return nil, err
		}
		for length < len(c.body) {
			count, err := c.Read(c.body[length:])
			if length += count; errors.Is(err, io.EOF) && int64(length) <= limit {
				return c.body[:length], nil
			} else if err != nil && !errors.Is(err, io.EOF) {
				return nil, err
			}
		}
	}
	return nil, api.NewProblem(api.CodeTooLarge, "request body exceeds the limit of %d bytes", limit)
}

func (c *call) growBody(size int64) error {
	if size > unreservedBodyBytes {
		if err := c.reserveBuffer(c.request.Context(), size-c.reservedBytes); err != nil {
			return err
		}
		c.reservedBytes = size
	}
	grown := bufferpool.Get(int(size))
	copy(grown, c.body)
	bufferpool.Put(c.body)
	c.body = grown
	return nil
}

func (c *call) releaseBody() {
	bufferpool.Put(c.body)
	if c.reservedBytes > 0 {
		c.releaseBuffer(c.reservedBytes)
	}
}

// reserveBuffer waits for size bytes of the gateway's BufferSize.
func (c *call) reserveBuffer(ctx context.Context, size int64) error {
	if !c.gateway.bufferLimiter.Acquire(ctx, c.identity.User, size, bufferWaitTimeout) {
		return errBuffersFull
	}
	return nil
}

func (c *call) releaseBuffer(size int64) {
	c.gateway.bufferLimiter.Release(c.identity.User, size)
}

func (c *call) readJSON(value any) error {
	body, err := c.readBody(api.MaxJSONBytes)
	if err != nil {
		return err
	}
	return decodeJSON(body, value)
}

// readStrictJSON is readJSON that refuses unknown fields. It is for requests in which a misspelled
// field would grant more access than intended, such as a link to the whole namespace.
func (c *call) readStrictJSON(value any) error {
	var encoded json.RawMessage
	if err := c.readJSON(&encoded); err != nil || len(encoded) == 0 {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	return convertJSONError(decoder.Decode(value))
}

func decodeJSON(encoded []byte, value any) error {
	// encoding/json would replace invalid bytes, and so change a name silently.
	if !utf8.Valid(encoded) {
		return api.NewProblem(api.CodeInvalidRequest, "request body is not valid UTF-8")
	}
	return convertJSONError(json.Unmarshal(encoded, value))
}

func convertJSONError(err error) error {
	if err != nil {
		return api.NewProblem(api.CodeInvalidRequest, "request body is not the expected JSON: %v", err)
	}
	return nil
}

// discardBody precedes a refusal. Many clients read the response only after they
// have sent the whole body, and would otherwise see a connection reset.
func (c *call) discardBody() {
	isAwaitingContinue := !c.hasReadBody && c.request.Header.Get("Expect") != ""
	if c.request.ProtoMajor == 1 && !isAwaitingContinue && c.request.ContentLength <= maxDiscardBytes {
		_, _ = io.CopyN(io.Discard, c, maxDiscardBytes) // On failure net/http closes the connection.
	}
}
