package httpapi

import (
	"net/http"
	"time"
)

const (
	// smallBodyTimeout bounds the whole body of a request, unless it is from a device and a watchdog monitors it.
	smallBodyTimeout = 10 * time.Second
	// maxSmallBodyBytes bounds the body of an anonymous request, and of an endpoint that takes none.
	maxSmallBodyBytes = 16 << 10
)

// limitBodyTime applies smallBodyTimeout to every request that has a body. That includes
// refused requests, whose bodies net/http reads before it sends the response.
func limitBodyTime(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		setBodyDeadline(writer, request, time.Now().Add(smallBodyTimeout))
		next.ServeHTTP(writer, request)
	}
}

// setBodyDeadline removes the deadline if it is zero.
func setBodyDeadline(writer http.ResponseWriter, request *http.Request, deadline time.Time) {
	if request.ContentLength != 0 {
		_ = http.NewResponseController(writer).SetReadDeadline(deadline) // It fails only on a closed connection.
	}
}

// prepareBody precedes admission. It reads an anonymous body, which could otherwise hold a slot that sign-ins need.
func (c *call) prepareBody(route *endpoint) (err error) {
	switch {
	case c.request.ContentLength == 0:
	case !route.acceptsBody():
		err = c.refuseBodyFields()
	case route.access == accessUploadLink: // The deadline stays until the link is authorized.
	case route.access == accessPublic:
		_, err = c.readBody(maxSmallBodyBytes)
	case !route.isLongRunning:
		setBodyDeadline(c.writer, c.request, time.Time{})
	}
	return err
}
