// Package webdav implements the methods of WebDAV classes 1 and 2 (RFC 4918) on namespaces. Its caller authenticates and
// admits each request. A gateway keeps no state for it: every decision follows from one linearizable read of the shard.
//
// Invariant: no request replaces or deletes content that its device has not seen (seen.go), and none undoes an acknowledged one.
package webdav

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/gateway/files"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const (
	// Prefix is the URL path of the collection of all namespaces.
	Prefix = "/dav"
	// ClusterVersion is the cluster version that WebDAV needs.
	ClusterVersion = 4
	// maxAttempts bounds the decisions of one request that concurrent changes invalidate.
	maxAttempts = 16
)

// Exchange is the part of a request that the gateway's other endpoints share.
type Exchange interface {
	// Reader is the request body.
	io.Reader
	ReadBody(limit int64) ([]byte, error)
	// ConfirmClientIsWaiting fails unless the client still waits for the response.
	ConfirmClientIsWaiting(ctx context.Context) error
	// ServeFile answers a GET or HEAD with a revision of a file, honouring conditions and Range.
	ServeFile(ctx context.Context, file api.FileInfo, etag string) error
	// StreamBody passes produce a function that writes part of the response body while the caller remains authorized.
	StreamBody(ctx context.Context, status int, produce func(write func([]byte) error) error) error
	ListNamespaces(ctx context.Context) (api.NamespaceList, error)
	// ResolveNamespace returns the namespace that an ID or a name selects for the caller.
	ResolveNamespace(ctx context.Context, text string) (api.NamespaceID, error)
}

// Request is one WebDAV request.
type Request struct {
	Exchange Exchange
	HTTP     *http.Request
	Writer   http.ResponseWriter
	Shards   *shard.Client
	Files    *files.Service
	// Caller has the scope of the request's namespace, with a history ID.
	Caller files.Request
	// DeviceName appears in the names of conflict copies.
	DeviceName string
	// Time is the cluster's time at the start of the request.
	Time time.Time

	// namespace is the ID or name in the URL, and path the remainder of the URL path.
	namespace, path string
	conditions      []conditionList
}

var handlersByMethod = map[string]func(*Request, context.Context) error{
	http.MethodOptions: (*Request).describeOptions, http.MethodGet: (*Request).getResource, http.MethodHead: (*Request).getResource,
	http.MethodPut: (*Request).putFile, http.MethodDelete: (*Request).deleteResource, "MKCOL": (*Request).createCollection,
	"COPY": (*Request).transferResource, "MOVE": (*Request).transferResource,
	"PROPFIND": (*Request).findProperties, "PROPPATCH": (*Request).patchProperties, "LOCK": (*Request).lockResource, "UNLOCK": (*Request).unlockResource,
}

var allowedMethods string

func init() { allowedMethods = strings.Join(ListMethods(), ", ") }

// ListMethods returns the methods that Serve accepts.
func ListMethods() []string { return slices.Sorted(maps.Keys(handlersByMethod)) }

// SplitPath returns the namespace and the file path of a URL path. Both may be empty.
func SplitPath(urlPath string) (namespace, path string, isWebDAV bool) {
	if urlPath != Prefix && !strings.HasPrefix(urlPath, Prefix+"/") {
		return "", "", false
	}
	namespace, path, _ = strings.Cut(strings.TrimPrefix(urlPath[len(Prefix):], "/"), "/")
	return namespace, strings.TrimSuffix(path, "/"), true
}

// Serve writes the response, or returns an error.
func (r *Request) Serve(ctx context.Context) (err error) {
	r.namespace, r.path, _ = SplitPath(r.HTTP.URL.Path)
	if r.conditions, err = parseIfHeader(strings.Join(r.HTTP.Header.Values("If"), " ")); err != nil {
		return err
	}
	isRead := slices.Contains([]string{http.MethodOptions, http.MethodGet, http.MethodHead, "PROPFIND"}, r.HTTP.Method)
	if r.namespace == "" && !isRead {
		return r.refuseMethod("%s/ lists namespaces, and cannot be changed", Prefix)
	}
	return handlersByMethod[r.HTTP.Method](r, ctx)
}

func (r *Request) describeOptions(context.Context) error {
	header := r.Writer.Header()
	header["DAV"] = []string{"1, 2"} // Set would spell the name "Dav".
	header.Set("Allow", allowedMethods)
	header.Set("MS-Author-Via", "DAV")
	return r.writeStatus(http.StatusOK)
}

func (r *Request) getResource(ctx context.Context) error {
	if r.namespace != "" {
		target, err := r.describeExisting(ctx, r.path, false)
		if err != nil {
			return err
		}
		if !target.isDirectory() {
			if err := r.checkUnmodifiedSince(target); err != nil {
				return err
			}
			r.Writer.Header().Set("Last-Modified", target.File.GetModifiedTime().UTC().Format(http.TimeFormat))
			return r.Exchange.ServeFile(ctx, *target.File, r.formatETag(target.File))
		}
	}
	if r.HTTP.Method == http.MethodHead {
		return r.writeStatus(http.StatusOK)
	}
	return r.refuseMethod("%q is a directory; open its URL in a WebDAV client", r.HTTP.URL.Path)
}

func (r *Request) writeStatus(status int) error {
	r.Writer.WriteHeader(status)
	return nil
}

// formatETag returns "" unless file is a regular file. A file ID and a revision identify content within
// one history of one namespace, and another namespace can take the name in the URL.
func (r *Request) formatETag(file *api.FileInfo) string {
	if file == nil || file.Kind != api.KindFile {
		return ""
	}
	return fmt.Sprintf(`"%d-%d-%.8s-%s"`, file.FileID, file.Revision, r.Caller.Scope.HistoryID, r.Caller.Scope.Namespace)
}

// formatHref returns the URL path of an entry of namespace.
func formatHref(namespace, path string, isDirectory bool) string {
	joined := strings.TrimRight(Prefix+"/"+namespace+"/"+path, "/")
	if isDirectory {
		joined += "/"
	}
	return (&url.URL{Path: joined}).EscapedPath()
}

func (r *Request) getAuthor() names.Author {
	return names.Author{User: r.Caller.User, Device: r.DeviceName}
}

// getDepth returns the Depth header, which must be among allowed. Its default is "infinity".
func (r *Request) getDepth(allowed ...string) (string, error) {
	depth := strings.ToLower(cmp.Or(r.HTTP.Header.Get("Depth"), "infinity"))
	if !slices.Contains(allowed, depth) {
		return "", api.NewProblem(api.CodeInvalidRequest, "Depth is %.50q, expected one of %s", depth, strings.Join(allowed, ", "))
	}
	return depth, nil
}

func (r *Request) refuseMethod(format string, arguments ...any) error {
	r.Writer.Header().Set("Allow", allowedMethods)
	return api.NewProblem(api.CodeMethodNotAllowed, format, arguments...)
}

// newStatusProblem returns an api.CodeInvalidRequest problem with a status that only WebDAV uses for it.
func newStatusProblem(status int, format string, arguments ...any) *api.Problem {
	problem := api.NewProblem(api.CodeInvalidRequest, format, arguments...)
	problem.Status, problem.Title = status, http.StatusText(status)
	return problem
}
