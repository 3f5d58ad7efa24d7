package gateway

import (
	"context"
	"net/http"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/settings"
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
	if err == nil {
		err = c.requireHistory(c.request.Header.Get(api.HeaderHistoryID))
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
	originalID, err := call.getUintParameter("conflict_of")
	if err != nil {
		return err
	}
	operation.ConflictOf = api.FileID(originalID)
	result, err := g.commitBody(ctx, call, operation)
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

// commitBody previews a long upload, which may be refused or may be a retry, before it writes blocks.
func (g *Gateway) commitBody(ctx context.Context, call *call, operation api.Operation) (api.CommitResult, error) {
	if length := call.request.ContentLength; length >= 0 && length <= uploadBatchBytes {
		return g.uploadFile(ctx, call, operation)
	}
	commit := shard.Commit{IdempotencyKey: call.getIdempotencyKey(), Operations: []api.Operation{operation}}
	_, err := g.shards.PreviewCommit(ctx, call.scope, commit)
	switch code := api.GetCode(err); {
	case code == api.CodeIdempotencyKeyReused: // The preview has no content, so this may be the same request.
		return g.replayPut(ctx, call, commit)
	case err == nil:
	case commit.IdempotencyKey == "" || code == "" || code == api.CodeForbidden || code == api.CodeNamespaceNotFound:
		return api.CommitResult{}, err
	}
	// With a key, any other refusal must come from the commit, which records it.
	return g.uploadFile(ctx, call, operation)
}

// replayPut hashes the body without storing it, and returns what the shard has recorded under the key.
func (g *Gateway) replayPut(ctx context.Context, call *call, commit shard.Commit) (api.CommitResult, error) {
	operation := &commit.Operations[0]
	var page block.List
	for data, err := range settings.GetChunking(g.runtime.Settings).Split(call, call.request.ContentLength) {
		if err != nil {
			return api.CommitResult{}, err
		}
		if len(page) == block.PageLength {
			operation.Pages, page = append(operation.Pages, page.PageHash()), page[:0]
		}
		if page = append(page, block.New(data).Ref); len(operation.Pages) == api.MaxPagesPerFile {
			break // Longer than any recorded file.
		}
	}
	if len(operation.Pages) > 0 {
		operation.Pages, page = append(operation.Pages, page.PageHash()), nil
	}
	for _, ref := range page {
		operation.Blocks = append(operation.Blocks, api.BlockClaim{Ref: ref})
	}
	commit.Pins.IsIncomplete = true
	return g.shards.Commit(ctx, call.scope, commit)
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
