package objectstore

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// maxDocumentBytes is well above a page of 1,000 keys.
const maxDocumentBytes = 16 << 20

// idleTimeout ends a connection that transfers nothing. The library bounds only the wait for a response's headers. Tests lower it.
var idleTimeout = time.Minute

// progressConn extends the deadline of reads and writes with each of them.
type progressConn struct {
	net.Conn
	timeout time.Duration
}

func (c progressConn) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // Read reports a closed connection.
	return c.Conn.Read(buffer)
}

func (c progressConn) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // Write reports a closed connection.
	return c.Conn.Write(data)
}

// serviceTransport turns a response that no S3 service would send into a failed request, which is retried. The library
// takes any 200 for a success, any 404 for an absent object, and any XML for a listing, although a proxy may have sent them.
type serviceTransport struct{ inner *http.Transport }

func newServiceTransport(inner *http.Transport) serviceTransport {
	dial, timeout := inner.DialContext, idleTimeout
	inner.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return progressConn{conn, timeout}, nil
	}
	return serviceTransport{inner}
}

func (t serviceTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body != nil && request.Body != http.NoBody {
		body := &releasableBody{ReadCloser: request.Body}
		defer body.release()
		request = request.WithContext(request.Context())
		request.Body = body
	}
	response, err := t.inner.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := checkResponse(request, response); err != nil {
		_ = response.Body.Close() // It was only read.
		return nil, fmt.Errorf("the response with status %d is not the S3 service's: %w", response.StatusCode, err)
	}
	return response, nil
}

// releasableBody ends the reads of http.Transport, which can outlast RoundTrip, before the library rewinds the body for a retry.
type releasableBody struct {
	io.ReadCloser
	mutex      sync.Mutex
	isReleased bool
}

func (b *releasableBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isReleased {
		return 0, io.EOF // The transport fails the request if bytes are missing.
	}
	return b.ReadCloser.Read(buffer)
}

func (b *releasableBody) release() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isReleased = true
}

func checkResponse(request *http.Request, response *http.Response) error {
	var firstOffset, lastOffset int64
	_, rangeError := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &firstOffset, &lastOffset)
	switch query := request.URL.Query(); {
	case response.StatusCode >= http.StatusBadRequest:
		return checkDocument(response, "Error")
	case response.StatusCode != http.StatusOK:
	case query.Has("list-type"):
		return checkDocument(response, "ListBucketResult")
	case request.Method == http.MethodPut && !query.Has("retention") && (response.Header.Get("ETag") == "" || response.ContentLength > 0):
		return fmt.Errorf("it has the ETag %q and %d bytes, expected an ETag and no body", response.Header.Get("ETag"), response.ContentLength)
	case rangeError == nil && (firstOffset != 0 || response.ContentLength != lastOffset+1):
		return fmt.Errorf("it has %d bytes, expected the range %d to %d", response.ContentLength, firstOffset, lastOffset)
	}
	return nil
}

// checkDocument reads the whole body, so that a request whose body breaks off is retried too.
func checkDocument(response *http.Response, expectedRoot string) error {
	body, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentBytes))
	_ = response.Body.Close() // It was only read.
	if response.Body = io.NopCloser(bytes.NewReader(body)); err != nil {
		return err
	}
	var root struct{ XMLName xml.Name }
	if xml.Unmarshal(body, &root) != nil || root.XMLName.Local != expectedRoot {
		return fmt.Errorf("its body starts with %.40q, expected the XML element %s", body, expectedRoot)
	}
	return nil
}
