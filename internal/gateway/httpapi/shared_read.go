package httpapi

import (
	"cmp"
	"context"
	"crypto/hmac"
	"mime"
	"net/http"
	"path"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func init() {
	registerSharedRead("", linkEndpoints.readSharedListing, "path", "file_id", "page_token", "limit")
	registerSharedRead("/content", linkEndpoints.getSharedFile, "path", "file_id", "preview")
}

// sharedCall is an anonymous read through a share link. Its scope is that of the link's creator.
type sharedCall struct {
	*call
	link     api.ShareLink
	linkName string
	// file is the requested entry, which is the link's target or beneath it as of seq.
	file api.FileInfo
	seq  api.Seq
}

func registerSharedRead(suffix string, read func(linkEndpoints, context.Context, *sharedCall) error, parameters ...string) {
	registerEndpoint(endpoint{pattern: "GET /v1/shared/{token}" + suffix, parameters: parameters, access: accessPublic, handle: func(h *Handler, ctx context.Context, call *call) error {
		shared, err := h.resolveSharedCall(ctx, call)
		if err == nil {
			err = read(linkEndpoints{h}, ctx, shared)
		}
		// The details of these problems name paths above the shared entry.
		if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodeNamespaceNotFound || code == api.CodePurged {
			return accounts.ErrInvalidShareLink
		}
		return err
	}})
}

// authorizeShareLink sets call.scope if the link is valid, unlocked and of the endpoint's kind, and its creator could still create it.
func (h *Handler) authorizeShareLink(ctx context.Context, call *call) (link *accounts.ShareLink, namespace api.Namespace, err error) {
	if link, err = h.findUnlockedLink(ctx, call); err != nil {
		return nil, namespace, err
	}
	if isUploadLink := link.UploadLimitBytes != 0; isUploadLink != (call.access == accessUploadLink) {
		return nil, namespace, accounts.ErrInvalidShareLink
	}
	if call.scope.User == "" { // Later checks run concurrently with the download.
		call.scope = shard.Scope{Namespace: api.NamespaceID(link.Namespace), User: link.User}
	}
	namespace, versions, err := h.shards.GetRoleVersions(ctx, call.scope, link.User)
	if err == nil && h.explainLinkRefusal(link, namespace.Role, versions.GetWriteVersion()) != "" {
		err = accounts.ErrInvalidShareLink
	}
	return link, namespace, err
}

// checkFileIsShared fails unless the link of call is valid, and fileID is its target or currently beneath it.
func (h *Handler) checkFileIsShared(ctx context.Context, call *call, fileID api.FileID) error {
	link, namespace, err := h.authorizeShareLink(ctx, call)
	if err != nil {
		return err
	}
	target, err := h.shards.StatFile(ctx, call.scope, shard.Selector{FileID: api.FileID(link.FileId), Seq: namespace.Seq})
	if err != nil || target.FileID == fileID {
		return err
	}
	_, err = h.statDescendant(ctx, call, target, shard.Selector{FileID: fileID, Seq: namespace.Seq})
	return err
}

// statDescendant fails unless the selected entry is beneath target, which is as of the same seq.
func (h *Handler) statDescendant(ctx context.Context, call *call, target api.FileInfo, selector shard.Selector) (api.FileInfo, error) {
	file, err := h.shards.StatFile(ctx, call.scope, selector)
	if err == nil && target.FileID != api.RootID && !strings.HasPrefix(file.Path, target.Path+"/") {
		return api.FileInfo{}, accounts.ErrInvalidShareLink
	}
	return file, err
}

// resolveSharedCall reads at one seq, so that a concurrent move cannot put another entry at the link's path.
func (h *Handler) resolveSharedCall(ctx context.Context, call *call) (*sharedCall, error) {
	relativePath := call.query.Get("path")
	if err := api.ValidatePath(relativePath); relativePath != "" && err != nil {
		return nil, err
	}
	fileID, err := call.getUintParameter("file_id")
	if err != nil {
		return nil, err
	}
	link, namespace, err := h.authorizeShareLink(ctx, call)
	if err != nil {
		return nil, err
	}
	shared := &sharedCall{call: call, link: convertShareLink(link), seq: namespace.Seq}
	shared.file, err = h.shards.StatFile(ctx, call.scope, shard.Selector{FileID: shared.link.FileID, Seq: shared.seq})
	shared.linkName = path.Base(cmp.Or(shared.file.Path, namespace.Name))
	if target := shared.file; err == nil && relativePath != "" {
		shared.file, err = h.shards.StatFile(ctx, call.scope, shard.Selector{Path: path.Join(target.Path, relativePath), Seq: shared.seq})
		if api.GetCode(err) == api.CodeNotFound && fileID != 0 {
			shared.file, err = h.statDescendant(ctx, call, target, shard.Selector{FileID: api.FileID(fileID), Seq: shared.seq})
		}
		if err == nil {
			err = h.checkEntryIsListed(ctx, shared)
		}
	}
	return shared, err
}

func (h linkEndpoints) getSharedFile(ctx context.Context, call *sharedCall) error {
	name := convertSharedFile(call.file).Name
	if call.file.Kind != api.KindFile {
		return api.NewProblem(api.CodeInvalidRequest, "%q is a %s, expected a file", name, call.file.Kind)
	}
	call.writer.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name}))
	return h.serveFile(ctx, call.call, shard.Selector{FileID: call.file.FileID, Seq: call.seq}, call.file.FileID != call.link.FileID)
}

func (h linkEndpoints) readSharedListing(ctx context.Context, call *sharedCall) error {
	result := api.SharedListing{Name: call.linkName, Label: call.link.Label, ExpiresAt: call.link.ExpiresAt, File: convertSharedFile(call.file), Children: []api.SharedFile{}}
	if call.file.Kind != api.KindDirectory {
		return call.writeJSON(http.StatusOK, result)
	}
	limit, err := call.getLimit()
	if err != nil {
		return err
	}
	signedToken := call.query.Get("page_token")
	_, pageToken, _ := strings.Cut(signedToken, ".")
	if !hmac.Equal([]byte(signedToken), []byte(h.signPageToken(call, pageToken))) {
		return api.NewProblem(api.CodeInvalidRequest, "parameter page_token was not issued for this link and path")
	}
	// Each page describes the current state, so that an old token shows no entry that has left the link.
	pageToken = shard.ReplacePageTokenSeq(pageToken, call.seq)
	listing, err := h.shards.ListChildren(ctx, call.scope,
		shard.Selector{FileID: call.file.FileID, Seq: call.seq}, shard.Pagination{Token: pageToken, Limit: limit})
	if err == nil {
		page := sharedPage{call: call, shards: h.shards, isComplete: pageToken == "" && listing.NextPageToken == ""}
		result.Children, err = page.selectListedChildren(ctx, listing.Files)
	}
	result.NextPageToken = h.signPageToken(call, listing.NextPageToken)
	return call.writeResult(result, err)
}

// signPageToken prefixes a non-empty pageToken with a MAC. A page token selects a seq, and a link
// must not give access to the history.
func (h linkEndpoints) signPageToken(call *sharedCall, pageToken string) string {
	if pageToken == "" {
		return ""
	}
	return h.control.Map().Secret.SignSharedPage(call.link.ID, call.file.FileID, pageToken)
}

func convertSharedFile(file api.FileInfo) api.SharedFile {
	_, name := path.Split(file.Path)
	return api.SharedFile{FileID: file.FileID, Name: name, Kind: file.Kind, Size: file.Size, Time: file.Time}
}
