package httpapi

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/gateway/files"
)

const commitLengthSize = 4

func init() {
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/commits", handle: bindHandler(fileEndpoints.createCommit)})
}

func (h fileEndpoints) createCommit(ctx context.Context, call *call) error {
	encoded, frames, err := call.readCommitBody()
	if err != nil {
		return err
	}
	request, err := decodeCommitRequest(encoded)
	if err != nil {
		return err
	}
	if err := call.requireHistory(request.HistoryID); err != nil {
		return err
	}
	attached, err := files.ParseBlockFrames(frames)
	if err != nil {
		return err
	}
	return call.writeResult(h.files.Commit(ctx, call.newFileRequest(), request, attached))
}

// decodeCommitRequest infers keep_logs only if encoded lacks it.
func decodeCommitRequest(encoded []byte) (api.CommitRequest, error) {
	var decoded struct {
		api.CommitRequest
		StatedKeepLogs *bool `json:"keep_logs"`
	}
	err := decodeJSON(encoded, &decoded)
	if decoded.StatedKeepLogs != nil {
		decoded.KeepLogs = *decoded.StatedKeepLogs
	} else {
		decoded.KeepLogs = isVersion1SyncCommit(&decoded.CommitRequest)
	}
	return decoded.CommitRequest, err
}

// isVersion1SyncCommit recognizes an upload by the sync client of release 0.1.0, which cannot send keep_logs.
// That client uploads the logs too, and cannot resolve a conflict with one.
func isVersion1SyncCommit(request *api.CommitRequest) bool {
	return request.HistoryID != "" && slices.ContainsFunc(request.Operations, func(operation api.Operation) bool {
		isCreation := operation.ParentID != 0 && operation.BaseRevision == 0
		return operation.Op == api.OpPut && (operation.FileID != 0 || isCreation) && !operation.ModifiedTime.IsZero()
	})
}

// readCommitBody returns the JSON and the block frames of a commit.
func (c *call) readCommitBody() (encoded, frames []byte, err error) {
	hasFrames, err := matchContentType(c.request.Header, api.MediaTypeCommit)
	if err != nil {
		return nil, nil, err
	}
	if !hasFrames {
		encoded, err = c.readBody(api.MaxJSONBytes)
		return encoded, nil, err
	}
	body, err := c.readBody(commitLengthSize + api.MaxJSONBytes + maxFramesBytes)
	if err != nil {
		return nil, nil, err
	}
	return splitCommitBody(body)
}

func splitCommitBody(body []byte) (encoded, frames []byte, err error) {
	if len(body) < commitLengthSize {
		return nil, nil, api.NewProblem(api.CodeInvalidRequest, "commit body has %d bytes, expected a %d-byte length and JSON", len(body), commitLengthSize)
	}
	length, body := int64(binary.BigEndian.Uint32(body)), body[commitLengthSize:]
	if length > api.MaxJSONBytes {
		return nil, nil, api.NewProblem(api.CodeTooLarge, "commit JSON has %d bytes, the limit is %d", length, api.MaxJSONBytes)
	}
	if length > int64(len(body)) {
		return nil, nil, api.NewProblem(api.CodeInvalidRequest, "commit JSON ends after %d of %d bytes", len(body), length)
	}
	return body[:length], body[length:], nil
}
