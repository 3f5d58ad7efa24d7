package httpstream

import (
	"bufio"
	"cmp"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/netio"
)

const directResponseBufferSize = 64<<10 + 1<<10

var (
	directResponsePool = sync.Pool{New: func() any { return &directResponse{header: make(http.Header)} }}
	outputPool         = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, directResponseBufferSize) }}
)

// directResponse is the http.ResponseWriter of a directRequest.
type directResponse struct {
	connection *http1Connection
	header     http.Header
	output     *bufio.Writer // nil until the header is written
	// remainingBytes is what Content-Length still promises, or negative if the connection cannot be reused.
	remainingBytes int64

	date       []byte // formatted once per second
	dateSecond int64
}

// serveDirect runs handler and reports whether the connection can carry another request.
func serveDirect(handler http.Handler, connection *http1Connection, request *directRequest) (isReusable bool) {
	// A handler aborts a response with a panic, as under net/http. It logs any other panic itself.
	defer func() { _ = recover() }()
	response := directResponsePool.Get().(*directResponse)
	response.connection = connection
	handler.ServeHTTP(response, &request.Request)
	if response.output == nil {
		response.header.Set("Content-Length", "0")
		response.WriteHeader(http.StatusOK)
	}
	isReusable = response.output.Flush() == nil && response.remainingBytes == 0 && request.unread.N == 0
	outputPool.Put(response.output)
	response.output = nil
	clear(response.header)
	directResponsePool.Put(response)
	return isReusable
}

func (r *directResponse) Header() http.Header { return r.header }

func (r *directResponse) WriteHeader(status int) {
	if r.output != nil {
		return
	}
	r.output = outputPool.Get().(*bufio.Writer)
	var err error
	if r.remainingBytes, err = strconv.ParseInt(r.header.Get("Content-Length"), 10, 64); err != nil || r.header["Connection"] != nil {
		r.remainingBytes = -1
		r.header.Set("Connection", "close")
	}
	r.output.Reset(corkingWriter{r.connection.accepted, netio.LimitRecordSize(r.connection, r.remainingBytes)})
	if now := time.Now(); now.Unix() != r.dateSecond {
		r.date, r.dateSecond = now.UTC().AppendFormat(r.date[:0], http.TimeFormat), now.Unix()
	}
	head := strconv.AppendInt(append(r.output.AvailableBuffer(), "HTTP/1.1 "...), int64(status), 10)
	head = append(append(head, ' '), http.StatusText(status)...)
	head = append(append(head, "\r\nDate: "...), r.date...)
	for name, values := range r.header {
		for _, value := range values {
			if isPlainHeaderValue(value) {
				head = append(append(append(append(head, "\r\n"...), name...), ": "...), value...)
			}
		}
	}
	_, _ = r.output.Write(append(head, "\r\n\r\n"...)) // Flush reports the error.
}

func (r *directResponse) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	r.remainingBytes -= int64(len(data))
	return r.output.Write(data)
}

// SetReadDeadline serves http.ResponseController.
func (r *directResponse) SetReadDeadline(deadline time.Time) error {
	return r.connection.Conn.SetReadDeadline(deadline)
}

// SetWriteDeadline serves http.ResponseController.
func (r *directResponse) SetWriteDeadline(deadline time.Time) error {
	return r.connection.SetWriteDeadline(deadline)
}

// corkingWriter sends the TLS records of one write in one system call.
type corkingWriter struct {
	socket *connection
	stream io.Writer
}

func (w corkingWriter) Write(data []byte) (int, error) {
	if len(data) <= netio.SmallRecordSize {
		return w.stream.Write(data)
	}
	w.socket.Cork()
	count, err := w.stream.Write(data)
	return count, cmp.Or(err, w.socket.Uncork())
}
