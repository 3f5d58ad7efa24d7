package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/tessera-drive/tessera/internal/gateway/admission"
	"github.com/tessera-drive/tessera/internal/gateway/channel"
)

const (
	// smallBodyTimeout bounds the whole body of a request, unless it is from a device and a watchdog monitors it.
	smallBodyTimeout = 10 * time.Second
	// maxSmallBodyBytes bounds the body of an anonymous request, and of an endpoint that takes none.
	maxSmallBodyBytes = 16 << 10
	// shareLinkUser stands for the visitors of all share links. No user has a slash in its name.
	shareLinkUser = "/shared"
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
	case route.access == accessPublic:
		_, err = c.readBody(maxSmallBodyBytes)
	case !route.isLongRunning:
		setBodyDeadline(c.writer, c.request, time.Time{})
	}
	return err
}

// runAdmitted calls run once the gate admits the request. The visitors of all share links, who
// can hold downloads open, count as one user, and each link as one namespace.
func (h *Handler) runAdmitted(ctx context.Context, call *call, run func() error) error {
	tenant := h.members.selectTenant(call)
	if stream, isOnChannel := call.writer.(*channel.Stream); isOnChannel && stream.ShouldYield() {
		return admission.ErrOverloaded
	}
	// Only a long listing has a page token. Its pages wait outside the gate, which saves need.
	if call.query.Has("page_token") {
		release, err := h.listings.Acquire(ctx, tenant.Namespace)
		if err != nil {
			return err
		}
		defer release()
	}
	slot, err := h.gate.Acquire(ctx, tenant)
	if err != nil {
		return err
	}
	defer slot.Release()
	err = run()
	h.members.recordOutcome(call, err)
	return err
}
