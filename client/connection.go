package client

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/netio"
)

const (
	tlsRecordSize       = 16 << 10
	progressChunkSize   = 256 << 10
	maxInterimResponses = 16
)

var (
	writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tlsRecordSize) }}
	readerPool = sync.Pool{New: func() any { return bufio.NewReader(nil) }}
)

// connection is an HTTP/1.1 connection that runs on its caller's goroutine. An
// idle one holds no goroutine or buffer; journal/sdk-transport.md compares it with http.Transport.
type connection struct {
	gateway *gateway
	socket  *netio.Conn
	stream  net.Conn // socket itself, or TLS above it.
	reader  *bufio.Reader
	wasUsed bool
	// watch is set while the connection carries a watch stream.
	watch    *watch
	progress activityClock
}

// close aborts any read or write. It is safe for concurrent use.
func (c *connection) close() { c.socket.Close() }

// Read records progress.
func (c *connection) Read(buffer []byte) (count int, err error) {
	if c.watch != nil {
		count, err = c.watch.readConnection(c, buffer)
	} else {
		count, err = c.stream.Read(buffer)
	}
	if count > 0 {
		c.gateway.received.elapsed.Store(c.progress.record())
	}
	return count, err
}

func (c *connection) readWithin(buffer []byte, timeout time.Duration) (int, error) {
	if err := c.socket.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return 0, err
	}
	return c.stream.Read(buffer)
}

// roundTrip sends call and reads the header of the response.
func (c *connection) roundTrip(call *request) (*http.Response, error) {
	writeError := c.writeRequest(call)
	// A gateway may refuse a request and close the connection before it has read the body.
	c.reader = readerPool.Get().(*bufio.Reader)
	c.reader.Reset(c)
	response, err := c.readFinalResponse()
	if err != nil {
		return nil, cmp.Or(writeError, fmt.Errorf("read response: %w", err))
	}
	response.Close = response.Close || writeError != nil
	return response, nil
}

// readFinalResponse skips the interim (1xx) responses that a proxy may send; see RFC 9110, section 15.2.
func (c *connection) readFinalResponse() (*http.Response, error) {
	for range maxInterimResponses + 1 {
		if response, err := http.ReadResponse(c.reader, nil); err != nil || response.StatusCode >= http.StatusOK {
			return response, err
		}
	}
	return nil, fmt.Errorf("received more than %d interim responses", maxInterimResponses)
}

func (c *connection) writeRequest(call *request) error {
	contentLength := call.getBodySize()
	if contentLength > netio.SmallRecordSize {
		c.socket.Cork()
	}
	writer := writerPool.Get().(*bufio.Writer)
	writer.Reset(netio.LimitRecordSize(c.stream, int64(contentLength)))
	defer writerPool.Put(writer)
	// writer keeps its first error, which Flush returns.
	_, _ = writer.Write(c.gateway.appendRequestHeader(writer.AvailableBuffer(), call, contentLength))
	for _, part := range call.body {
		for chunk := range slices.Chunk(part, progressChunkSize) {
			_, _ = writer.Write(chunk)
			c.progress.record()
		}
	}
	return cmp.Or(writer.Flush(), c.socket.Uncork())
}

// finishResponse reports whether the connection can carry another request, and otherwise closes it.
func (c *connection) finishResponse(response *http.Response, stopCancellation func() bool) bool {
	_, err := io.CopyN(io.Discard, response.Body, maxDrainBytes)
	if !stopCancellation() || !errors.Is(err, io.EOF) || response.Close || c.reader.Buffered() > 0 {
		c.close()
		return false
	}
	readerPool.Put(c.reader)
	c.reader = nil
	return true
}
