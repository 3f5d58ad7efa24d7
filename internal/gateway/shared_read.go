package gateway

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"mime"
	"net/http"
	"path"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/shard"
)

func init() {
	registerSharedRead("", (*Gateway).readSharedListing)
	registerSharedRead("/content", (*Gateway).getSharedFile)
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

func registerSharedRead(suffix string, read func(*Gateway, context.Context, *sharedCall) error) {
	registerEndpoint(endpoint{pattern: "GET /v1/shared/{token}" + suffix, access: accessPublic, handle: func(g *Gateway, ctx context.Context, call *call) error {
		shared, err := g.resolveSharedCall(ctx, call)
		if err == nil {
			err = read(g, ctx, shared)
		}
		// The details of these problems name paths above the shared entry.
		if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodeNamespaceNotFound || code == api.CodePurged {
			return control.ErrInvalidShareLink
		}
		return err
	}})
}

// authorizeShareLink sets call.scope if the link is valid and its creator could still create it.
func (g *Gateway) authorizeShareLink(ctx context.Context, call *call) (link *control.ShareLink, namespace api.Namespace, err error) {
	if link, err = g.control.FindShareLink(ctx, call.request.PathValue("token")); err != nil {
		return nil, namespace, err
	}
	creator, err := g.control.GetUser(ctx, link.User)
	if err != nil {
		return nil, namespace, err
	}
	call.scope = shard.Scope{Namespace: api.NamespaceID(link.Namespace), User: link.User}
	namespace, err = g.shards.GetNamespace(ctx, call.scope)
	if creator.IsDisabled || namespace.Role == api.RoleViewer || MaxLinkLifetime.Get(g.runtime.Settings) == 0 {
		err = control.ErrInvalidShareLink
	}
	return link, namespace, err
}

// checkFileIsShared fails unless the link of call is valid, and fileID is its target or currently beneath it.
func (g *Gateway) checkFileIsShared(ctx context.Context, call *call, fileID api.FileID) error {
	link, namespace, err := g.authorizeShareLink(ctx, call)
	if err != nil {
		return err
	}
	target, err := g.shards.StatFile(ctx, call.scope, shard.Selector{FileID: api.FileID(link.FileId), Seq: namespace.Seq})
	if err != nil || target.FileID == fileID {
		return err
	}
	file, err := g.shards.StatFile(ctx, call.scope, shard.Selector{FileID: fileID, Seq: namespace.Seq})
	if err == nil && target.FileID != api.RootID && !strings.HasPrefix(file.Path, target.Path+"/") {
		return control.ErrInvalidShareLink
	}
	return err
}

// resolveSharedCall reads at one seq, so that a concurrent move cannot put another entry at the link's path.
func (g *Gateway) resolveSharedCall(ctx context.Context, call *call) (*sharedCall, error) {
	query, err := call.getQuery()
	relativePath := query.Get("path")
	if relativePath != "" {
		err = api.ValidatePath(relativePath)
	}
	if err != nil {
		return nil, err
	}
	link, namespace, err := g.authorizeShareLink(ctx, call)
	if err != nil {
		return nil, err
	}
	shared := &sharedCall{call: call, link: convertShareLink(link), seq: namespace.Seq}
	shared.file, err = g.shards.StatFile(ctx, call.scope, shard.Selector{FileID: shared.link.FileID, Seq: shared.seq})
	shared.linkName = path.Base(cmp.Or(shared.file.Path, namespace.Name))
	if err == nil && relativePath != "" {
		shared.file, err = g.shards.StatFile(ctx, call.scope, shard.Selector{Path: path.Join(shared.file.Path, relativePath), Seq: shared.seq})
	}
	return shared, err
}

func (g *Gateway) getSharedFile(ctx context.Context, call *sharedCall) error {
	name := convertSharedFile(call.file).Name
	if call.file.Kind != api.KindFile {
		return api.NewProblem(api.CodeInvalidRequest, "%q is a %s, expected a file", name, call.file.Kind)
	}
	call.writer.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name}))
	return g.serveFile(ctx, call.call, shard.Selector{FileID: call.file.FileID, Seq: call.seq}, call.file.FileID != call.link.FileID)
}

func (g *Gateway) readSharedListing(ctx context.Context, call *sharedCall) error {
	result := api.SharedListing{Name: call.linkName, ExpiresAt: call.link.ExpiresAt, File: convertSharedFile(call.file), Children: []api.SharedFile{}}
	if call.file.Kind != api.KindDirectory {
		return call.writeJSON(http.StatusOK, result)
	}
	limit, err := call.getLimit()
	if err != nil {
		return err
	}
	signedToken := call.query.Get("page_token")
	_, pageToken, _ := strings.Cut(signedToken, ".")
	if !hmac.Equal([]byte(signedToken), []byte(g.signPageToken(call, pageToken))) {
		return api.NewProblem(api.CodeInvalidRequest, "parameter page_token was not issued for this link and path")
	}
	listing, err := g.shards.ListChildren(ctx, call.scope,
		shard.Selector{FileID: call.file.FileID, Seq: call.seq}, shard.Pagination{Token: pageToken, Limit: limit})
	for _, child := range listing.Files {
		result.Children = append(result.Children, convertSharedFile(child))
	}
	result.NextPageToken = g.signPageToken(call, listing.NextPageToken)
	return call.writeResult(result, err)
}

// signPageToken prefixes a non-empty pageToken with a MAC. A page token selects a seq, and a link
// must not give access to the history.
func (g *Gateway) signPageToken(call *sharedCall, pageToken string) string {
	if pageToken == "" {
		return ""
	}
	mac := hmac.New(sha256.New, g.control.Map().UploadTokenKey)
	fmt.Fprintf(mac, "shared page %s %s %s", call.link.ID, call.file.FileID, pageToken)
	return fmt.Sprintf("%.16x.%s", mac.Sum(nil), pageToken)
}

func convertSharedFile(file api.FileInfo) api.SharedFile {
	_, name := path.Split(file.Path)
	return api.SharedFile{Name: name, Kind: file.Kind, Size: file.Size, Time: file.Time}
}
