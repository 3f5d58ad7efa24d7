package httpapi

import (
	"cmp"
	"context"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/gateway/files"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// No response of this file depends on the names or blocks that the namespace has, or contains a file ID or a seq.

func init() {
	const prefix = " /v1/shared/{token}"
	registerLinkUpload(endpoint{pattern: "GET" + prefix + "/upload"}, linkEndpoints.describeUploadLink)
	registerLinkUpload(endpoint{pattern: "POST" + prefix + "/upload"}, linkEndpoints.checkLinkUpload)
	registerLinkUpload(endpoint{pattern: "POST" + prefix + "/blocks", writesBlocks: true}, linkEndpoints.uploadLinkBlocks)
	registerLinkUpload(endpoint{pattern: "POST" + prefix + "/pages"}, linkEndpoints.stageLinkPage)
	registerLinkUpload(endpoint{pattern: "POST" + prefix + "/commits"}, linkEndpoints.commitLinkFile)
	registerLinkUpload(endpoint{pattern: "PUT" + prefix + "/files/{path...}", parameters: []string{"sender", "file_set"}, writesBlocks: true}, linkEndpoints.putLinkFile)
}

func registerLinkUpload(route endpoint, upload func(linkEndpoints, context.Context, *call) error) {
	route.access = accessUploadLink
	route.handle = func(h *Handler, ctx context.Context, call *call) error {
		link, _, err := h.authorizeShareLink(ctx, call)
		if err == nil {
			call.uploadLink, call.accessCheckTime = link, time.Now()
			call.scope.IdempotencyKey = call.getIdempotencyKey()
			call.scope.UploadLink = &shard.UploadLink{Id: link.Id, DirectoryId: link.FileId, LimitBytes: link.UploadLimitBytes, CreatorRoleVersion: link.CreatorRoleVersion}
			setBodyDeadline(call.writer, call.request, time.Time{})
			err = upload(linkEndpoints{h}, ctx, call)
		}
		return maskUploadError(err)
	}
	registerEndpoint(route)
}

// maskUploadError replaces the problems whose details describe the namespace.
func maskUploadError(err error) error {
	switch code := api.GetCode(err); code {
	case api.CodeNotFound, api.CodeNamespaceNotFound, api.CodePurged, api.CodeForbidden, api.CodeConflict, api.CodeLocked, api.CodeInvalidState:
		return accounts.ErrInvalidShareLink
	case api.CodeStorageFull, api.CodeQuotaExceeded:
		return api.NewProblem(code, "the recipient has no storage space for the file")
	}
	return err
}

// recheckUploadLink fails once the link of an upload in progress is revoked or has expired, or links are disabled. The shard checks the creator's role.
func (c *call) recheckUploadLink(ctx context.Context) error {
	if c.uploadLink == nil {
		return nil // The first check follows admission.
	}
	if MaxLinkLifetime.Get(c.handler.runtime.Settings) == 0 {
		return accounts.ErrInvalidShareLink
	}
	_, err := c.handler.findUnlockedLink(ctx, c)
	return err
}

// newLinkOperation validates name, sender and fileSet, and attributes the commit of call to its link.
func (c *call) newLinkOperation(name, sender, fileSet string) (api.Operation, error) {
	c.scope.Device = api.LinkOrigin{LinkID: c.uploadLink.Id, FileSet: fileSet, Label: c.uploadLink.Label, Sender: sender}.FormatDevice()
	return api.Operation{Op: api.OpPut, ParentID: api.FileID(c.uploadLink.FileId), Path: name},
		cmp.Or(api.ValidateUploadName(name), api.ValidateLinkText("sender", sender), api.ValidateFileSetID(fileSet))
}

func (h linkEndpoints) describeUploadLink(ctx context.Context, call *call) error {
	link := convertShareLink(call.uploadLink)
	_, err := h.shards.StatFile(ctx, call.scope, shard.Selector{FileID: link.FileID})
	return call.writeResult(api.UploadLinkInfo{
		ID: link.ID, Label: link.Label, ExpiresAt: link.ExpiresAt, LimitBytes: link.UploadLimitBytes, BlockSize: settings.GetChunking(h.runtime.Settings).BlockSize,
	}, err)
}

func (h linkEndpoints) checkLinkUpload(ctx context.Context, call *call) error {
	var check api.LinkUploadCheck
	if err := call.readJSON(&check); err != nil {
		return err
	}
	if _, err := call.newLinkOperation(check.Name, check.Sender, check.FileSet); err != nil {
		return err
	}
	if err := h.checkLinkFileSize(ctx, call, check.Size); err != nil {
		return err
	}
	return call.writeNoContent()
}

func (h linkEndpoints) checkLinkFileSize(ctx context.Context, call *call, size int64) error {
	if size < 0 {
		return api.NewProblem(api.CodeInvalidRequest, "the size of the file is missing or negative; a PUT needs a Content-Length header")
	}
	if limit := api.MaxLinkUploadBytes(settings.GetChunking(h.runtime.Settings).BlockSize); size > limit {
		return api.NewProblem(api.CodeTooLarge, "the file has %d bytes, the limit is %d", size, limit)
	}
	return h.shards.CheckLinkUpload(ctx, call.scope, size)
}

func (h linkEndpoints) uploadLinkBlocks(ctx context.Context, call *call) error {
	blocks, err := call.readBlockFrames()
	if err != nil {
		return err
	}
	tokens, err := h.files.UploadLinkBlocks(ctx, call.newFileRequest(), blocks)
	return call.writeResult(api.UploadResult{Tokens: tokens}, err)
}

func (h linkEndpoints) stageLinkPage(ctx context.Context, call *call) error {
	var request api.StagePageRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	page, err := h.files.StageLinkPage(ctx, call.newFileRequest(), request.Blocks)
	return call.writeResult(api.LinkPage{Page: page}, err)
}

func (h linkEndpoints) commitLinkFile(ctx context.Context, call *call) error {
	var request api.LinkCommitRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	operation, err := call.newLinkOperation(request.Name, request.Sender, request.FileSet)
	if err != nil {
		return err
	}
	return call.writeLinkResult(h.files.CommitLinkFile(ctx, call.newFileRequest(), operation, request.Blocks, request.Pages))
}

func (h linkEndpoints) putLinkFile(ctx context.Context, call *call) error {
	operation, err := call.newLinkOperation(call.request.PathValue("path"), call.query.Get("sender"), call.query.Get("file_set"))
	if err != nil {
		return err
	}
	if call.request.Header.Get("Content-Range") != "" || !call.request.ProtoAtLeast(1, 1) && call.request.Header.Get("Content-Length") == "" {
		return api.NewProblem(api.CodeInvalidRequest, "a PUT sends the whole file, with a Content-Length header and without Content-Range")
	}
	// The retry of an applied request may no longer fit the limit.
	_, err = h.shards.PreviewCommit(ctx, call.scope, shard.Commit{IdempotencyKey: call.scope.IdempotencyKey, Operations: []api.Operation{operation}})
	if api.GetCode(err) != api.CodeIdempotencyKeyReused {
		if err := h.checkLinkFileSize(ctx, call, call.request.ContentLength); err != nil {
			return err
		}
	}
	_, err = h.files.PutFile(ctx, call.newFileRequest(), operation, files.Body{Reader: call, Length: call.request.ContentLength})
	return call.writeLinkResult(err)
}

// writeLinkResult answers the commit of a file. The shard's refusal of a path that is too long would name the directory.
func (c *call) writeLinkResult(err error) error {
	if api.GetCode(err) == api.CodeInvalidPath {
		return api.NewProblem(api.CodeInvalidPath, "the name is too long for the link's directory")
	}
	if err != nil {
		return err
	}
	return c.writeNoContent()
}
