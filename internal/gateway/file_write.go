package gateway

import (
	"context"
	"net/http"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/shard"
)

func init() {
	registerEndpoint(endpoint{pattern: "PUT " + namespacePath + "/files/{path...}", handle: (*Gateway).putFile})
	registerEndpoint(endpoint{pattern: "DELETE " + namespacePath + "/files/{path...}", handle: (*Gateway).deleteFile})
}

// parseFileOperation returns the operation that a PUT or DELETE of a file stands for.
func (c *call) parseFileOperation(op api.Op) (operation api.Operation, err error) {
	operation.Op = op
	if operation.Path, err = c.getFilePath(); err == nil {
		operation.BaseRevision, err = parseBaseRevision(c.request)
	}
	return operation, err
}

func (g *Gateway) putFile(ctx context.Context, call *call) error {
	operation, err := call.parseFileOperation(api.OpPut)
	if err != nil {
		return err
	}
	if call.request.Header.Get("Content-Range") != "" {
		return api.NewProblem(api.CodeInvalidRequest, "the request has a Content-Range header, but PUT replaces the whole file")
	}
	if length := call.request.ContentLength; length < 0 || length > uploadBatchBytes {
		if err := g.checkPutEarly(ctx, call, operation); err != nil {
			return err
		}
	}
	result, err := g.uploadFile(ctx, call, operation)
	if api.GetCode(err) == api.CodeMissingBlocks {
		return api.NewProblem(api.CodeUnavailable, "the upload outlasted gc.grace_period and lost blocks to garbage collection; retry it")
	}
	if err != nil {
		return err
	}
	call.writer.Header()["ETag"] = []string{formatETag(result.Files[0].Revision)}
	if operation.BaseRevision == 0 {
		return call.writeJSON(http.StatusCreated, result.Files[0])
	}
	return call.writeJSON(http.StatusOK, result.Files[0])
}

// checkPutEarly refuses a long upload that cannot be committed, before it starts.
func (g *Gateway) checkPutEarly(ctx context.Context, call *call, operation api.Operation) error {
	if call.getIdempotencyKey() != "" {
		// A conflict may be with this request's own earlier attempt, which only the content can show.
		return g.requireEditor(ctx, call.scope)
	}
	_, err := g.shards.PreviewCommit(ctx, call.scope, shard.Commit{Operations: []api.Operation{operation}})
	return err
}

func (g *Gateway) deleteFile(ctx context.Context, call *call) error {
	operation, err := call.parseFileOperation(api.OpDelete)
	if err != nil {
		return err
	}
	save, err := g.newSave(call, []api.Operation{operation}, nil)
	if err != nil {
		return err
	}
	result, err := save.run(ctx)
	if err != nil {
		return err
	}
	return call.writeJSON(http.StatusOK, result.Files[0])
}
