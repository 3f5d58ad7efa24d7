package httpstream

import "net/http"

// corkThreshold is the body size from which net/http needs more than one write.
const corkThreshold = 3 << 10

// Cork gathers the TLS records of an HTTP/1.1 response into large socket writes.
// Without it, each 16 KiB record costs a system call.
type Cork struct {
	writer     http.ResponseWriter
	connection *connection // nil for HTTP/2
	bodySize   int
}

// NewCork returns an inactive Cork for the response to request.
func NewCork(writer http.ResponseWriter, request *http.Request) Cork {
	return Cork{writer: writer, connection: findHTTP1Connection(request)}
}

// Expect precedes a write of size bytes. Writes are held back from when the body reaches corkThreshold.
func (c *Cork) Expect(size int) {
	wasActive := c.isActive()
	if c.bodySize = min(c.bodySize+size, corkThreshold); c.isActive() && !wasActive {
		c.connection.Cork()
	}
}

// Release sends what was held back. Call it before the handler returns.
func (c *Cork) Release() {
	if c.isActive() {
		_ = http.NewResponseController(c.writer).Flush() // net/http remembers the error
		if c.connection.Uncork() != nil {
			_ = c.connection.Close()
		}
	}
}

func (c *Cork) isActive() bool { return c.connection != nil && c.bodySize == corkThreshold }
