package gateway

import (
	"cmp"
	"context"
	"strconv"

	"github.com/tessera-drive/tessera/api"
)

func init() {
	registerEndpoint(endpoint{pattern: "GET " + namespacePath + "/locks", handle: (*Gateway).listLocks})
	registerEndpoint(endpoint{pattern: "PUT " + namespacePath + "/locks/{path...}", handle: (*Gateway).acquireLock})
	registerEndpoint(endpoint{pattern: "DELETE " + namespacePath + "/locks/{path...}", handle: (*Gateway).releaseLock})
}

func (g *Gateway) listLocks(ctx context.Context, call *call) error {
	locks, err := g.shards.ListLocks(ctx, call.scope)
	return call.writeResult(api.LockList{Locks: locks}, err)
}

func (g *Gateway) acquireLock(ctx context.Context, call *call) error {
	path, err := call.getFilePath()
	if err != nil {
		return err
	}
	return call.writeResult(g.shards.AcquireLock(ctx, call.scope, path))
}

func (g *Gateway) releaseLock(ctx context.Context, call *call) error {
	path, pathError := call.getFilePath()
	query, queryError := call.getQuery()
	if err := cmp.Or(pathError, queryError); err != nil {
		return err
	}
	isForced, err := strconv.ParseBool(cmp.Or(query.Get("force"), strconv.FormatBool(query.Has("force"))))
	if err != nil {
		return api.NewProblem(api.CodeInvalidRequest, "parameter force is %q, expected true or false", query.Get("force"))
	}
	released, err := g.shards.ReleaseLock(ctx, call.scope, path, isForced)
	if err != nil {
		return err
	}
	if released != nil && released.User != call.identity.User {
		g.flushAuditOutbox(ctx, call)
	}
	return call.writeNoContent()
}
