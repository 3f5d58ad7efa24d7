package httpapi

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/gateway/channel"
)

// channelCommitEndpoint is the commits endpoint for a body that is complete and has api.MediaTypeCommit.
var channelCommitEndpoint = newCommitEndpoint(fileEndpoints.createChannelCommit)

// channelCommits implements channel.CommitHandler.
type channelCommits struct {
	handler *Handler
	// credential has what the authorization of a commit reads. It is the same for every commit of the channel, and immutable.
	credential *http.Request
}

func (h *Handler) newChannelCommits(authorization []string) channel.CommitHandler {
	return channelCommits{h, &http.Request{
		Method: http.MethodPost, Pattern: commitPattern, URL: &url.URL{Path: namespacePath}, Header: http.Header{"Authorization": authorization},
	}}
}

func (c channelCommits) ServeCommit(ctx context.Context, stream *channel.Stream, commit channel.Commit) {
	encoded, frames, _ := splitCommitBody(stream.GetBody()) // The handler reports the error, after the authorization.
	c.handler.serveCall(ctx, &channelCommitEndpoint, &call{
		writer: stream, request: c.credential, disconnected: ctx.Done(),
		namespace: commit.Namespace, idempotencyKey: commit.IdempotencyKey, hasNoBlocks: len(frames) == 0, operationBytes: len(encoded),
	})
}

func (h fileEndpoints) createChannelCommit(ctx context.Context, call *call) error {
	stream := call.writer.(*channel.Stream)
	encoded, frames, err := splitCommitBody(stream.GetBody())
	if err != nil {
		return err
	}
	result, err := h.runCommit(ctx, call, encoded, frames)
	if err != nil {
		return err
	}
	if encoded, err = json.Marshal(&result); err != nil {
		return api.NewProblem(api.CodeInternal, "encode the response: %v", err)
	}
	stream.RespondJSON(encoded)
	return nil
}
