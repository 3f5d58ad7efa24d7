package client

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"net/http"
	"unicode/utf8"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// Commit is one atomic change of a namespace.
type Commit struct {
	Operations []api.Operation
	// Blocks travel in the same request, for operations that reference them.
	Blocks []block.Block
	// HistoryID is the history to which the base revisions belong. It may be empty.
	HistoryID string
	// IdempotencyKey is generated if it is empty.
	IdempotencyKey string
	// KeepLogs states that the caller maintains the logs of databases; see api.CommitRequest.
	KeepLogs bool
}

// Commit returns once commit is durable or has been refused.
func (c *Client) Commit(ctx context.Context, namespace api.NamespaceID, commit Commit) (api.CommitResult, error) {
	for index := range commit.Operations {
		// JSON encoding would silently replace invalid bytes.
		operation := &commit.Operations[index]
		for _, path := range [...]string{operation.Path, operation.Destination, operation.Source, operation.Target} {
			if !utf8.ValidString(path) {
				return api.CommitResult{}, api.NewProblem(api.CodeInvalidPath, "path %q is not valid UTF-8", path)
			}
		}
	}
	encoded, err := json.Marshal(api.CommitRequest{Operations: commit.Operations, HistoryID: commit.HistoryID, KeepLogs: commit.KeepLogs})
	if err != nil {
		return api.CommitResult{}, err
	}
	call := newNamespaceRequest(http.MethodPost, namespace, "/commits", nil)
	call.contentType, call.idempotencyKey = api.MediaTypeCommit, commit.IdempotencyKey
	for index := range commit.Operations {
		call.addVerificationTime(commit.Operations[index].Blocks, len(commit.Operations[index].Pages))
	}
	call.body = appendBlockFrames([][]byte{binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded}, commit.Blocks)
	return callCheckedJSON(ctx, c, call, nil, func(result api.CommitResult) error {
		return checkCount("results of operations", len(result.Files), len(commit.Operations))
	})
}

// Apply commits operations that need no new blocks, such as moves and deletes.
func (c *Client) Apply(ctx context.Context, namespace api.NamespaceID, operations ...api.Operation) (api.CommitResult, error) {
	return c.Commit(ctx, namespace, Commit{Operations: operations})
}
