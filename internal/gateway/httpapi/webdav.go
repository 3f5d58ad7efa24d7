package httpapi

import (
	"context"
	"net/http"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/gateway/files"
	"github.com/tessera-drive/tessera/internal/gateway/httpstream"
	"github.com/tessera-drive/tessera/internal/gateway/webdav"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const (
	maxResolvedNames = 1 << 14
	// resolvedNameLifetime is how long a name keeps selecting a namespace without another read of every shard.
	resolvedNameLifetime = 2 * time.Second
	basicChallenge       = `Basic realm="Tessera Drive", charset="UTF-8"`
)

var errNoBasicCredential = api.NewProblem(api.CodeUnauthenticated, "WebDAV needs HTTP Basic authentication with the user's name and a device token of that user")

var errClientUnconfirmed = api.NewProblem(api.CodeUnavailable, "the client's connection did not acknowledge a probe, so the request may be abandoned and was ended")

func init() {
	for _, method := range webdav.ListMethods() {
		isPut := method == http.MethodPut
		isCommit := isPut || method == http.MethodDelete || method == "MKCOL" || method == "MOVE"
		for _, path := range []string{webdav.Prefix, webdav.Prefix + "/"} {
			registerEndpoint(endpoint{
				pattern: method + " " + path, acceptsAnyQuery: true, isCommit: isCommit, writesBlocks: isPut,
				allowsLimitedDevice: true, selectNamespace: selectWebDAVNamespace, handle: serveWebDAV,
			})
		}
	}
}

func isWebDAVRequest(request *http.Request) bool {
	_, _, isWebDAV := webdav.SplitPath(request.URL.Path)
	return isWebDAV
}

// authenticateBasic serves only WebDAV, which has no method that a page of another origin could send with a browser's stored password.
func (h *Handler) authenticateBasic(ctx context.Context, request *http.Request) (accounts.Identity, error) {
	user, token, _ := request.BasicAuth()
	if token == "" {
		return accounts.Identity{}, errNoBasicCredential
	}
	identity, err := h.authenticateToken(ctx, token)
	if err == nil && api.FoldName(user) != api.FoldName(identity.User) {
		return accounts.Identity{}, errNoBasicCredential
	}
	return identity, err
}

type namespaceName struct{ deviceID, name string }

type resolvedName struct {
	namespace api.NamespaceID
	time      time.Time
}

type resolvedNames = *lru.Cache[namespaceName, resolvedName]

func newResolvedNames() resolvedNames {
	names, _ := lru.New[namespaceName, resolvedName](maxResolvedNames) // It fails only for a length below 1.
	return names
}

func selectWebDAVNamespace(ctx context.Context, call *call) (string, error) {
	if err := api.CheckClusterVersion(call.handler.shards.GetClusterVersion(), webdav.ClusterVersion, "WebDAV"); err != nil {
		return "", err
	}
	text, _, _ := webdav.SplitPath(call.request.URL.Path)
	if text == "" {
		return "", nil
	}
	namespace, err := webDAVExchange{call}.ResolveNamespace(ctx, text)
	return namespace.String(), err
}

func serveWebDAV(h *Handler, ctx context.Context, call *call) error {
	if call.request.Method == http.MethodPut {
		if err := call.checkBodyIsWholeFile(); err != nil {
			return err
		}
	}
	call.scope.IdempotencyKey, call.scope.HistoryID = "", h.control.Map().HistoryID
	request := webdav.Request{
		Exchange: webDAVExchange{call}, HTTP: call.request, Writer: call.writer, Shards: h.shards, Files: h.files,
		Caller: call.newFileRequest(), DeviceName: call.identity.DeviceName, Time: h.control.Clock.Now(),
	}
	return request.Serve(ctx)
}

// webDAVExchange implements webdav.Exchange.
type webDAVExchange struct{ *call }

func (e webDAVExchange) ReadBody(limit int64) ([]byte, error) { return e.readBody(limit) }

func (e webDAVExchange) ConfirmClientIsWaiting(ctx context.Context) error {
	if !httpstream.ConfirmPeer(ctx, e.request) {
		return errClientUnconfirmed
	}
	return e.checkClientIsWaiting()
}

func (e webDAVExchange) ServeFile(ctx context.Context, file api.FileInfo, etag string) error {
	e.etag = etag
	return e.handler.serveFile(ctx, e.call, shard.Selector{FileID: file.FileID, Seq: file.Revision}, false)
}

func (e webDAVExchange) StreamBody(ctx context.Context, status int, produce func(write func([]byte) error) error) error {
	checkAccess := func(ctx context.Context) (err error) {
		if e.namespace != "" {
			_, err = e.handler.shards.GetNamespace(ctx, e.scope)
		}
		return err
	}
	writePart := func(_ block.Ref, data []byte) error {
		if !e.hasResponded {
			e.hasResponded = true
			e.writer.WriteHeader(status)
		}
		return e.writeContent(data)
	}
	return e.streamBlocks(ctx, checkAccess, writePart, func(sink files.Sink) error {
		return produce(func(data []byte) error { return sink.Write(block.Ref{}, data) })
	})
}

// ListNamespaces fails while a shard is unavailable, because a client takes a missing entry for a deleted one.
func (e webDAVExchange) ListNamespaces(ctx context.Context) (api.NamespaceList, error) {
	return e.handler.readNamespaceList(ctx, e.call, false)
}

func (e webDAVExchange) ResolveNamespace(ctx context.Context, text string) (api.NamespaceID, error) {
	if id, err := api.ParseNamespaceID(text); err == nil {
		return id, nil
	}
	key := namespaceName{e.identity.DeviceID, text}
	if resolved, _ := e.handler.resolvedNames.Get(key); e.startTime.Sub(resolved.time) < resolvedNameLifetime {
		return resolved.namespace, nil
	}
	list, err := e.handler.readNamespaceList(ctx, e.call, true)
	if err != nil {
		return 0, err
	}
	namespace, err := list.SelectByName(text)
	if err == nil {
		e.handler.resolvedNames.Add(key, resolvedName{namespace.ID, e.startTime})
	}
	return namespace.ID, err
}
