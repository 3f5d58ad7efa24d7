package httpapi

import (
	"cmp"
	"context"
	"net/http"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/gateway/files"
)

func init() {
	registerEndpoint(endpoint{pattern: "PUT " + namespacePath + "/files/{path...}", parameters: []string{"conflict_of", "parent_id", "file_id"}, handle: bindHandler(fileEndpoints.putFile), isDetached: true, isCommit: true, writesBlocks: true})
	registerEndpoint(endpoint{pattern: "DELETE " + namespacePath + "/files/{path...}", handle: bindHandler(fileEndpoints.deleteFile), isDetached: true, isCommit: true})
}

// parseFileOperation returns the operation that a PUT or DELETE of a file stands for.
func (c *call) parseFileOperation(op api.Op) (request files.Request, operation api.Operation, err error) {
	operation.Op = op
	if operation.Path, err = c.getFilePath(); err != nil {
		return request, operation, err
	}
	bases, err := parseBaseRevisions(c.request)
	if err != nil {
		return request, operation, err
	}
	err = c.requireHistory(c.request.Header.Get(api.HeaderHistoryID))
	request = c.newFileRequest()
	operation.BaseRevision, request.OtherBaseRevisions = bases[0], bases[1:]
	return request, operation, err
}

func (c *call) checkBodyIsWholeFile() error {
	if c.request.Header.Get("Content-Range") != "" {
		return api.NewProblem(api.CodeInvalidRequest, "the request has a Content-Range header, but PUT replaces the whole file")
	}
	// net/http gives such a request an empty body, whatever the client sends.
	if !c.request.ProtoAtLeast(1, 1) && c.request.Header.Get("Content-Length") == "" {
		return api.NewProblem(api.CodeInvalidRequest, "the %s request has no Content-Length header, so the end of its body is unknown", c.request.Proto)
	}
	return nil
}

func (h fileEndpoints) putFile(ctx context.Context, call *call) error {
	request, operation, err := call.parseFileOperation(api.OpPut)
	if err != nil {
		return err
	}
	if err := call.checkBodyIsWholeFile(); err != nil {
		return err
	}
	originalID, originalError := call.getUintParameter("conflict_of")
	parentID, parentError := call.getUintParameter("parent_id")
	fileID, fileError := call.getUintParameter("file_id")
	if err := cmp.Or(originalError, parentError, fileError); err != nil {
		return err
	}
	operation.ConflictOf, operation.ParentID, operation.FileID = api.FileID(originalID), api.FileID(parentID), api.FileID(fileID)
	result, err := h.files.PutFile(ctx, request, operation, files.Body{Reader: call, Length: call.request.ContentLength})
	if err != nil {
		return err
	}
	call.writer.Header()["ETag"] = []string{formatETag(result.Revision)}
	if operation.BaseRevision == 0 {
		return call.writeJSON(http.StatusCreated, result)
	}
	return call.writeJSON(http.StatusOK, result)
}

func (h fileEndpoints) deleteFile(ctx context.Context, call *call) error {
	request, operation, err := call.parseFileOperation(api.OpDelete)
	if err != nil {
		return err
	}
	result, err := h.files.Commit(ctx, request, api.CommitRequest{Operations: []api.Operation{operation}}, nil)
	if err != nil {
		return err
	}
	return call.writeJSON(http.StatusOK, result.Files[0])
}
