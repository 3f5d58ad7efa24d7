package httpapi

import (
	"cmp"
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/gateway/files"
)

func init() {
	registerEndpoint(endpoint{pattern: "GET " + namespacePath + "/range", parameters: []string{"file_id", "revision", "content_id", "start", "end"}, handle: bindHandler(fileEndpoints.readRange)})
}

// readRange checks the content ID because file IDs and revisions repeat after a change of the history ID.
func (h fileEndpoints) readRange(ctx context.Context, call *call) error {
	parsed, err := parseReadCall(call)
	start, startErr := call.getUintParameter("start")
	end, endErr := call.getUintParameter("end")
	if err = cmp.Or(err, startErr, endErr); err != nil {
		return err
	}
	file, content, err := h.shards.OpenFile(ctx, call.scope, parsed.selector)
	if err != nil {
		return err
	}
	if contentID := call.query.Get("content_id"); file.Kind != api.KindFile || file.ContentID.String() != contentID {
		return api.NewProblem(api.CodeNotFound, "%q at revision %d is not a file with content_id %q", file.Path, file.Revision, contentID)
	}
	if start >= end || end > uint64(file.Size) {
		return api.NewProblem(api.CodeInvalidRequest, "start is %d and end is %d, expected start < end <= %d", start, end, file.Size)
	}
	response := fileResponse{call: call, etag: formatETag(file.Revision), fileSize: file.Size, selected: byteRange{int64(start), int64(end)}}
	if ctx, err = call.classifyMemberDownload(ctx, int64(end-start)); err != nil {
		return err
	}
	checkAccess := func(ctx context.Context) error { return h.checkContentAccess(ctx, call, parsed.selector) }
	return call.streamBlocks(ctx, checkAccess, response.writeBlock, func(sink files.Sink) error {
		return h.files.SendRange(ctx, call.newFileRequest(), content, response.selected.start, response.selected.end, sink)
	})
}
