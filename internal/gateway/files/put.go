package files

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// Body is the content of a file that the gateway splits into blocks.
type Body struct {
	io.Reader
	// Length is -1 if it is unknown.
	Length int64
}

// PutFile commits body as the content of operation. If it is a database, it conflicts with the logs of the earlier version.
func (s *Service) PutFile(ctx context.Context, request Request, operation api.Operation, body Body) (api.FileResult, error) {
	result, err := s.commitBody(ctx, request, operation, body)
	if api.GetCode(err) == api.CodeMissingBlocks {
		err = api.NewProblem(api.CodeUnavailable, "blocks of the upload were lost before its commit, to failed storage nodes or to garbage collection; retry it")
	}
	if err != nil {
		return api.FileResult{}, err
	}
	return result.Files[0], nil
}

// commitBody previews a long upload, which may be refused or may be a retry, before it writes blocks.
func (s *Service) commitBody(ctx context.Context, request Request, operation api.Operation, body Body) (api.CommitResult, error) {
	chunking := settings.GetChunking(s.runtime.Settings)
	request.Scope.Chunking = chunking
	if body.Length >= 0 && body.Length <= min(uploadBatchBytes, int64(chunking.BlockSize/2)*block.PageLength) {
		return s.commitSmallBody(ctx, request, operation, body, chunking)
	}
	commit := request.newCommit(operation)
	_, err := s.shards.PreviewCommit(ctx, request.Scope, commit)
	chunking = getRecordedChunking(err, chunking)
	bufferSize := getUploadBufferSize(chunking)
	if err := s.ReserveBuffer(ctx, request.User, bufferSize); err != nil {
		return api.CommitResult{}, err
	}
	defer s.buffers.Release(request.User, bufferSize)
	switch code := api.GetCode(err); {
	case code == api.CodeIdempotencyKeyReused: // The preview has no content, so this may be the same request.
		return s.replayPut(ctx, request, commit, body, chunking)
	case err == nil:
	case commit.IdempotencyKey == "" || code == "" || code == api.CodeForbidden || code == api.CodeNamespaceNotFound:
		return api.CommitResult{}, err
	}
	// With a key, any other refusal must come from the commit, which records it.
	result, err := s.uploadFile(ctx, request, operation, body, chunking)
	if getRecordedChunking(err, chunking) != chunking {
		err = api.NewProblem(api.CodeUnavailable, "another attempt with this idempotency key was applied during the upload; retry it")
	}
	return result, err
}

// getRecordedChunking returns the rule of the earlier request if err reports a reused idempotency key, and otherwise current.
func getRecordedChunking(err error, current block.Chunking) block.Chunking {
	if reused, isReused := errors.AsType[*shard.KeyReusedError](err); isReused {
		return reused.RecordedChunking
	}
	return current
}

// replayPut hashes the body without storing it, and returns what the shard has recorded under the key.
func (s *Service) replayPut(ctx context.Context, request Request, commit shard.Commit, body Body, chunking block.Chunking) (api.CommitResult, error) {
	operation := &commit.Operations[0]
	var page block.List
	for data, err := range chunking.Split(body, body.Length) {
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
	if request.Scope.UploadLink != nil {
		// The shard refuses a link's command that has an unproven block. IsIncomplete prevents a new commit.
		commit.Pins.IsProven = func(block.Ref) bool { return true }
	}
	return s.shards.Commit(ctx, request.Scope, commit)
}

// commitSmallBody commits a body of at most one batch and one page.
func (s *Service) commitSmallBody(ctx context.Context, request Request, operation api.Operation, body Body, chunking block.Chunking) (api.CommitResult, error) {
	if body.Length > UnreservedBytes {
		if err := s.ReserveBuffer(ctx, request.User, body.Length); err != nil {
			return api.CommitResult{}, err
		}
		defer s.buffers.Release(request.User, body.Length)
	}
	data := bufferpool.Get(int(body.Length))
	defer bufferpool.Put(data)
	if _, err := io.ReadFull(body, data); err != nil {
		return api.CommitResult{}, err
	}
	parts, err := chunking.CutBytes(data)
	if err != nil {
		return api.CommitResult{}, err
	}
	replay := request.newCommit(operation)
	attached, refs := hashBlocks(parts)
	for _, ref := range refs {
		operation.Blocks = append(operation.Blocks, api.BlockClaim{Ref: ref})
	}
	result, err := s.Commit(ctx, request, api.CommitRequest{Operations: []api.Operation{operation}}, attached)
	if recorded := getRecordedChunking(err, chunking); recorded != chunking {
		return s.replayPut(ctx, request, replay, Body{Reader: bytes.NewReader(data), Length: body.Length}, recorded)
	}
	return result, err
}
