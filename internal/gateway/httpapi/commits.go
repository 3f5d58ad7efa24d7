package httpapi

import (
	"context"
	"encoding/binary"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/gateway/files"
)

const commitLengthSize = 4

const commitPattern = "POST " + namespacePath + "/commits"

func init() { registerEndpoint(newCommitEndpoint(fileEndpoints.createCommit)) }

func newCommitEndpoint(handle func(fileEndpoints, context.Context, *call) error) endpoint {
	return endpoint{pattern: commitPattern, handle: bindHandler(handle), isDetached: true, isCommit: true, writesBlocks: true}
}

func (h fileEndpoints) createCommit(ctx context.Context, call *call) error {
	encoded, frames, err := call.readCommitBody()
	if err != nil {
		return err
	}
	return call.writeResult(h.runCommit(ctx, call, encoded, frames))
}

// runCommit takes the JSON and the block frames of a commit.
func (h fileEndpoints) runCommit(ctx context.Context, call *call, encoded, frames []byte) (result api.CommitResult, err error) {
	var request api.CommitRequest
	if err := decodeJSON(encoded, &request); err != nil {
		return result, err
	}
	if err := call.requireHistory(request.HistoryID); err != nil {
		return result, err
	}
	attached, err := files.ParseBlockFrames(frames)
	if err != nil {
		return result, err
	}
	return h.files.Commit(ctx, call.newFileRequest(), request, attached)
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
