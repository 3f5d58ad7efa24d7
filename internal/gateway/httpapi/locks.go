package httpapi

import (
	"cmp"
	"context"
	"time"

	"github.com/tessera-drive/tessera/api"
)

func init() {
	registerEndpoint(endpoint{pattern: "GET " + namespacePath + "/locks", handle: bindHandler(fileEndpoints.listLocks), isAdministrable: true})
	registerEndpoint(endpoint{pattern: "PUT " + namespacePath + "/locks/{path...}", parameters: []string{"file_id"}, hasNoBody: true, handle: bindHandler(fileEndpoints.acquireLock)})
	registerEndpoint(endpoint{pattern: "DELETE " + namespacePath + "/locks/{path...}", parameters: []string{"force", "file_id", "holder", "time"}, handle: bindHandler(fileEndpoints.releaseLock), isAdministrable: true})
}

func (h fileEndpoints) listLocks(ctx context.Context, call *call) error {
	locks, err := h.shards.ListLocks(ctx, call.scope)
	return call.writeResult(api.LockList{Locks: locks}, err)
}

func (h fileEndpoints) acquireLock(ctx context.Context, call *call) error {
	path, pathError := call.getFilePath()
	expected, conditionError := call.getExpectedLock()
	if err := cmp.Or(pathError, conditionError); err != nil {
		return err
	}
	return call.writeResult(h.shards.AcquireExpectedLock(ctx, call.scope, path, expected.FileID))
}

// getExpectedLock returns the conditions of the request. An absent one is zero.
func (c *call) getExpectedLock() (expected api.Lock, err error) {
	if c.query.Has("time") {
		if expected.Time, err = time.Parse(time.RFC3339Nano, c.query.Get("time")); err != nil {
			return expected, api.NewProblem(api.CodeInvalidRequest, "parameter time is %q, expected the time of a listed lock", c.query.Get("time"))
		}
	}
	if expected.User = c.query.Get("holder"); c.query.Has("holder") {
		if err := api.ValidateName(expected.User); err != nil {
			return expected, api.NewProblem(api.CodeInvalidRequest, "parameter holder is %q, expected a user name", expected.User)
		}
	}
	fileID, err := c.getUintParameter("file_id")
	expected.FileID = api.FileID(fileID)
	return expected, err
}

func (h fileEndpoints) releaseLock(ctx context.Context, call *call) error {
	path, pathError := call.getFilePath()
	isForced, queryError := call.getBoolParameter("force")
	expected, conditionError := call.getExpectedLock()
	if err := cmp.Or(pathError, queryError, conditionError); err != nil {
		return err
	}
	released, err := h.shards.ReleaseExpectedLock(ctx, call.scope, path, isForced, expected)
	if err != nil {
		return err
	}
	if released != nil && released.User != call.identity.User {
		_ = h.flushAuditOutbox(ctx, call) // A failure concerns the revocation of another request.
	}
	return call.writeNoContent()
}
