package httpapi

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
	"github.com/tessera-drive/tessera/internal/gateway/channel"
)

const (
	// A request on a channel that has waited for maxChannelWait has missed the SLO. It is deferred, and waits on its device.
	maxChannelWait = 250 * time.Millisecond
	// An HTTP request waits with its body unread, and then gets status 429. That must precede progressTimeout.
	maxHTTPWait = 25 * time.Second
	// maxInteractiveOperationBytes is the size of a commit of about 30 files.
	maxInteractiveOperationBytes = 4 << 10
)

// runAdmitted runs the handler once the request has credit for its resources.
func (h *Handler) runAdmitted(ctx context.Context, route *endpoint, call *call) (err error) {
	call.admission = h.describeRequest(route, call)
	if call.admission.IsCommit {
		call.watchdog.monitorShard(call.admission.Shard)
		call.admission.IsCommit = !isLongUpload(call.request)
	}
	var granted admission.Credit
	if stream, isOnChannel := call.writer.(*channel.Stream); isOnChannel {
		var isGranted bool
		call.admission.IsReturning = stream.IsReturning()
		if granted, isGranted = stream.TakeGrant(); !isGranted && stream.ShouldYield() {
			return admission.ErrOverloaded
		}
		call.admission.MaxWait = maxChannelWait
	}
	defer func() { call.slot.Release() }()
	if ctx, err = call.acquireSlot(ctx, granted); err != nil {
		return err
	}
	// The wait can exceed the bound for a revocation.
	if err := call.reauthorizeCredential(); err != nil {
		return err
	}
	err = h.runHandler(ctx, route, call)
	h.members.recordOutcome(call, err)
	return err
}

// acquireSlot returns a context with the class of the request.
func (c *call) acquireSlot(ctx context.Context, granted admission.Credit) (_ context.Context, err error) {
	c.slot, err = c.handler.admission.Acquire(ctx, c.admission, granted)
	c.watchdog.RecordProgress()
	return workclass.NewContext(ctx, c.admission.Class), err
}

// classifyDownload admits the request again if a response of byteCount bytes belongs to a lower class.
func (c *call) classifyDownload(ctx context.Context, byteCount int64) (context.Context, error) {
	class := workclass.ClassifySize(byteCount)
	if class <= c.admission.Class {
		return ctx, nil
	}
	c.slot.Release()
	c.admission.Class, c.admission.Tenant = class, c.handler.members.selectTenant(c)
	return c.acquireSlot(ctx, admission.Credit{})
}

// admitAsMember follows the access check of a download. It admits a bulk download again if that has not yet counted toward
// its namespace's share, because it may last for hours, and the members together could otherwise take every request slot.
func (c *call) admitAsMember(ctx context.Context) error {
	if c.admission.Class == workclass.Interactive || c.hasResponded {
		return nil
	}
	c.handler.members.recordOutcome(c, nil)
	tenant := c.handler.members.selectTenant(c)
	if tenant == c.admission.Tenant {
		return nil
	}
	c.slot.Release()
	c.admission.Tenant = tenant
	_, err := c.acquireSlot(ctx, admission.Credit{})
	return err
}

// classifyMemberDownload is classifyDownload after the access check, so that the request also waits within its namespace's share.
func (c *call) classifyMemberDownload(ctx context.Context, byteCount int64) (context.Context, error) {
	c.handler.members.recordOutcome(c, nil)
	return c.classifyDownload(ctx, byteCount)
}

func (h *Handler) describeRequest(route *endpoint, call *call) admission.Request {
	request := admission.Request{Tenant: h.members.selectTenant(call), Class: classifyRequest(route, call), WritesBlocks: route.writesBlocks && !call.hasNoBlocks, MaxWait: maxHTTPWait}
	if namespace, err := api.ParseNamespaceID(call.namespace); route.isCommit && err == nil {
		request.IsCommit, request.Namespace, request.Shard = true, namespace, h.shards.GetShard(namespace)
		request.HasManyOperations = call.getOperationBytes(route) > maxInteractiveOperationBytes
	}
	return request
}

// getOperationBytes returns the size of the operations of a commit, or 0 if that is unknown before its body is read.
func (c *call) getOperationBytes(route *endpoint) int64 {
	if route.pattern == commitPattern && strings.HasPrefix(c.request.Header.Get("Content-Type"), "application/json") {
		return c.request.ContentLength
	}
	return int64(c.operationBytes)
}

// isLongUpload reports whether request may transfer a file for hours before its one commit. It takes
// no credit of its namespace and shard, because it would keep that from the requests that use them.
func isLongUpload(request *http.Request) bool {
	return request.Method == http.MethodPut && (request.ContentLength < 0 || request.ContentLength > workclass.MaxInteractiveBytes)
}

// classifyRequest uses only the head of the request. Only a long listing has a page token.
func classifyRequest(route *endpoint, call *call) workclass.Class {
	_, isOnChannel := call.writer.(*channel.Stream)
	if call.query.Has("page_token") || !isOnChannel && call.request.ContentLength > workclass.MaxInteractiveBytes {
		return max(route.class, workclass.Bulk)
	}
	return route.class
}
