package httpstream

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// directHeaderNames are the headers of a direct request, in the SDK's spelling.
var directHeaderNames = [...]string{"Host", "Content-Length", "Authorization", "Content-Type", "Idempotency-Key", "Accept", "User-Agent"}

// hasDirectRequestLine reports whether data starts with the request line of a commit or a block fetch.
func hasDirectRequestLine(data []byte) bool {
	const namespaceIDLength = 16
	remainder, hasPrefix := bytes.CutPrefix(data, []byte("POST /v1/namespaces/"))
	if !hasPrefix || len(remainder) < namespaceIDLength || len(bytes.TrimLeft(remainder[:namespaceIDLength], "0123456789abcdef")) > 0 {
		return false
	}
	remainder = remainder[namespaceIDLength:]
	return bytes.HasPrefix(remainder, []byte("/commits HTTP/1.1\r\n")) || bytes.HasPrefix(remainder, []byte("/blocks/fetch HTTP/1.1\r\n"))
}

// directRequest is a request that bypasses the connection loop of net/http. It
// holds everything that the http.Request points to in one allocation.
type directRequest struct {
	http.Request
	url          url.URL
	headerValues [len(directHeaderNames)]string
	// buffered and then unread are what remains of the body.
	buffered []byte
	unread   io.LimitedReader
}

// parseDirectRequest recognizes the one form in which the SDK sends its two most
// frequent requests. data must hold the whole header and nothing beyond the body,
// whose remainder comes from source. For any other input, valid or not, the result
// is nil and net/http decides.
func parseDirectRequest(data []byte, source io.Reader) *directRequest {
	head, buffered, isComplete := bytes.Cut(data, []byte("\r\n\r\n"))
	if !isComplete || !hasDirectRequestLine(data) {
		return nil
	}
	requestLine, fields, _ := strings.Cut(string(head), "\r\n")
	request := &directRequest{buffered: buffered}
	request.Header = make(http.Header, len(directHeaderNames))
	for field := range strings.SplitSeq(fields, "\r\n") {
		name, value, _ := strings.Cut(field, ": ")
		index := slices.Index(directHeaderNames[:], name)
		if index < 0 || request.headerValues[index] != "" || !isPlainHeaderValue(value) {
			return nil
		}
		if request.headerValues[index] = value; name != "Host" {
			request.Header[name] = request.headerValues[index : index+1 : index+1]
		}
	}
	length, err := strconv.ParseUint(request.headerValues[1], 10, 31)
	if request.Host = request.headerValues[0]; err != nil || request.Host == "" || len(buffered) > int(length) {
		return nil
	}
	request.url.Path = requestLine[len("POST ") : len(requestLine)-len(" HTTP/1.1")]
	request.Method, request.URL, request.RequestURI = http.MethodPost, &request.url, request.url.Path
	request.Proto, request.ProtoMajor, request.ProtoMinor = "HTTP/1.1", 1, 1
	request.ContentLength, request.Body = int64(length), directBody{request}
	request.unread = io.LimitedReader{R: source, N: int64(length) - int64(len(buffered))}
	return request
}

// isPlainHeaderValue reports whether value is printable ASCII without surrounding spaces.
func isPlainHeaderValue(value string) bool {
	for index := range len(value) {
		if value[index] < ' ' || value[index] > '~' {
			return false
		}
	}
	return value != "" && value[0] != ' ' && value[len(value)-1] != ' '
}

type directBody struct{ request *directRequest }

func (b directBody) Read(buffer []byte) (int, error) {
	if count := copy(buffer, b.request.buffered); count > 0 {
		b.request.buffered = b.request.buffered[count:]
		return count, nil
	}
	count, err := b.request.unread.Read(buffer)
	if errors.Is(err, io.EOF) && b.request.unread.N > 0 {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

func (directBody) Close() error { return nil }
