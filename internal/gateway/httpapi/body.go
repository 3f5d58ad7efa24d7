package httpapi

import (
	"errors"
	"io"
	"os"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/gateway/files"
)

const unknownLengthBuffer = 16 << 10

// Read reads the request body. Its only errors are io.EOF and *api.Problem.
func (c *call) Read(buffer []byte) (int, error) {
	if c.bodyError != nil {
		return 0, c.bodyError // net/http would follow a truncation error with io.EOF.
	}
	c.hasReadBody = true
	count, err := c.request.Body.Read(buffer)
	c.watchdog.RecordProgress()
	switch {
	case err == nil || errors.Is(err, io.EOF):
		accessError := c.reauthorizeCredential()
		if accessError == nil {
			return count, err
		}
		count, c.bodyError = 0, convertError(c.ctx, accessError)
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
	if c.completeBody != nil {
		return c.completeBody, nil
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
				c.completeBody = c.body[:length]
				return c.completeBody, nil
			} else if err != nil && !errors.Is(err, io.EOF) {
				return nil, err
			}
		}
	}
	return nil, api.NewProblem(api.CodeTooLarge, "request body exceeds the limit of %d bytes", limit)
}

func (c *call) growBody(size int64) error {
	if size > files.UnreservedBytes {
		if err := c.handler.files.ReserveBuffer(c.ctx, c.identity.User, size-c.reservedBytes); err != nil {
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
		c.handler.buffers.Release(c.identity.User, c.reservedBytes)
	}
}
