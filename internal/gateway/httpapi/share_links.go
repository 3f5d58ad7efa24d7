package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// MaxLinkLifetime limits new share links.
var MaxLinkLifetime = settings.Duration("sharing.max_link_lifetime", 90*24*time.Hour,
	"Longest lifetime of a new share link. 0 disables share links, existing ones included.")

func init() {
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/links", handle: bindHandler(linkEndpoints.createShareLink)})
	registerEndpoint(endpoint{pattern: "GET " + namespacePath + "/links", handle: bindHandler(linkEndpoints.listShareLinks)})
	registerEndpoint(endpoint{pattern: "DELETE " + namespacePath + "/links/{link}", handle: bindHandler(linkEndpoints.revokeShareLink), isDetached: true})
}

func (h linkEndpoints) createShareLink(ctx context.Context, call *call) error {
	var request api.CreateShareLinkRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	resolved := accounts.ShareLinkRequest{Namespace: call.scope.Namespace, Sent: request, RetrySecret: call.getRetrySecret()}
	if err := h.resolveLinkOptions(ctx, &resolved); err != nil {
		return err
	}
	resolved.Refusal = h.resolveLinkRequest(ctx, call, &resolved)
	if resolved.Refusal != nil && convertError(ctx, resolved.Refusal).Status >= http.StatusTooManyRequests {
		return resolved.Refusal
	}
	link, token, err := h.accounts.CreateShareLink(ctx, call.identity, resolved)
	if err != nil {
		return err
	}
	created := convertShareLink(link)
	created.Token = token
	return call.writeJSON(http.StatusCreated, created)
}

// resolveLinkOptions validates the label, the password and the upload limit of request.
func (h linkEndpoints) resolveLinkOptions(ctx context.Context, request *accounts.ShareLinkRequest) (err error) {
	sent := request.Sent
	if limit := sent.UploadLimitBytes; limit < 0 || limit > api.MaxUploadLimitBytes || limit != 0 && !sent.IsUpload {
		return api.NewProblem(api.CodeInvalidRequest, "upload_limit_bytes is %d, expected 1 to %d, and only for an upload link", limit, int64(api.MaxUploadLimitBytes))
	}
	if !sent.HasOptions() {
		return nil
	}
	if err := cmp.Or(api.ValidateLinkText("label", sent.Label), api.CheckClusterVersion(h.control.Map().GetClusterVersion(), 4, "a link with a label, a password or uploads")); err != nil {
		return err
	}
	if sent.IsUpload {
		request.UploadLimitBytes = cmp.Or(sent.UploadLimitBytes, api.DefaultUploadLimitBytes)
	}
	if sent.Password == "" {
		return nil
	}
	if err := validateLinkPassword(sent.Password); err != nil {
		return err
	}
	request.PasswordHash, err = h.linkPasswords.HashPassword(ctx, sent.Password)
	return err
}

// resolveLinkRequest sets the fields of request that depend on the current state.
func (h linkEndpoints) resolveLinkRequest(ctx context.Context, call *call, request *accounts.ShareLinkRequest) error {
	if err := h.files.RequireEditor(ctx, call.scope); err != nil {
		return err
	}
	maxLifetime := MaxLinkLifetime.Get(h.runtime.Settings)
	if maxLifetime == 0 {
		return api.NewProblem(api.CodeForbidden, "share links are disabled: %s is 0", MaxLinkLifetime.Key)
	}
	lifetime, err := parseLifetime(request.Sent.LifetimeSeconds, maxLifetime)
	if err != nil {
		return err
	}
	file, err := h.shards.StatFile(ctx, call.scope, shard.Selector{FileID: request.Sent.FileID, Path: request.Sent.Path})
	if err != nil {
		return err
	}
	if file.Kind == api.KindSymlink {
		return api.NewProblem(api.CodeInvalidRequest, "%q is a symlink, expected a file or directory", file.Path)
	}
	if request.Sent.IsUpload && file.Kind != api.KindDirectory {
		return api.NewProblem(api.CodeInvalidRequest, "%q is a %s, and an upload link needs a directory", file.Path, file.Kind)
	}
	_, versions, err := h.shards.GetRoleVersions(ctx, call.scope, call.scope.User)
	if err == nil && versions.GetWriteVersion() != 0 && h.control.Map().GetClusterVersion() < 4 {
		_, err = h.control.Refresh(ctx) // The shard has learned of the finalization first.
	}
	request.File, request.Lifetime, request.CreatorRoleVersion = file.FileState, lifetime, versions.GetWriteVersion()
	return err
}

func (h linkEndpoints) listShareLinks(ctx context.Context, call *call) error {
	if err := h.files.RequireEditor(ctx, call.scope); err != nil {
		return err
	}
	links, err := h.accounts.ListShareLinks(ctx, call.scope.Namespace)
	if err != nil {
		return err
	}
	described, err := h.describeShareLinks(ctx, call.scope, links)
	return call.writeResult(api.ShareLinkList{Links: described}, err)
}

func (h linkEndpoints) revokeShareLink(ctx context.Context, call *call) error {
	linkID := call.request.PathValue("link")
	if err := api.ValidateName(linkID); err != nil {
		return err
	}
	namespace, err := h.shards.GetNamespace(ctx, call.scope)
	if err != nil {
		return err
	}
	if err := h.accounts.RevokeShareLink(ctx, call.identity, namespace, linkID, call.getIdempotencyKey()); err != nil {
		return err
	}
	if err := h.revocations.CopyAccountRevocations(ctx, accounts.Grant{Kind: accounts.GrantLink, Namespace: uint64(namespace.ID), ID: linkID}); err != nil {
		return err
	}
	return call.writeNoContent()
}

func convertShareLink(link *accounts.ShareLink) api.ShareLink {
	return api.ShareLink{
		ID: link.Id, User: link.User, FileID: api.FileID(link.FileId), Path: link.Path,
		Label: link.Label, HasPassword: len(link.PasswordHash) > 0, UploadLimitBytes: link.UploadLimitBytes,
		CreatedAt: time.UnixMilli(link.CreatedUnixMs).UTC(), ExpiresAt: time.UnixMilli(link.CreatedUnixMs + link.LifetimeMs).UTC(),
	}
}
