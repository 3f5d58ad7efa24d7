package httpapi

import (
	"context"
	"net/http"
	"path"
	"runtime/debug"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
	"github.com/tessera-drive/tessera/internal/gateway/channel"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// access is the credential that an endpoint requires.
type access int

const (
	accessDevice access = iota
	accessAdministrator
	// accessBackup admits every device of an administrator, including a backup device.
	accessBackup
	// accessGrant admits an office cache, with the identity of the device whose grant it shows.
	accessGrant
	accessPublic
	// accessUploadLink admits anyone to the handler, which checks the link before it reads the body.
	accessUploadLink
)

// namespacePath prefixes the endpoints of one namespace, whose calls have a scope.
const namespacePath = "/v1/namespaces/{namespace}"

// endpoint is one route of the API. openapi.yaml describes each one under /v1/.
type endpoint struct {
	// pattern is a http.ServeMux pattern with a method.
	pattern string
	access  access
	// parameters are the names of the query parameters. A request with any other is refused.
	parameters []string
	// acceptsAnyQuery is for URLs to which other programs add parameters. call.query is then empty.
	acceptsAnyQuery bool
	// hasNoBody marks a POST or PUT that takes no request body, as a GET or DELETE never does.
	hasNoBody bool
	// handle writes the response or returns an error; see convertError.
	handle func(h *Handler, ctx context.Context, call *call) error
	// isAdministrable lets an administrator call an endpoint of a namespace without the role; see shard.Scope.IsAdministrator.
	isAdministrable bool
	// allowsLimitedDevice admits a device that is limited to one namespace outside namespacePath; see checkDeviceLimit.
	allowsLimitedDevice bool
	// selectNamespace, if set, returns call.namespace for an authorized request outside namespacePath.
	selectNamespace func(context.Context, *call) (string, error)
	// isLongRunning disables progressTimeout.
	isLongRunning bool
	// isUnlimited exempts the endpoint from admission control.
	isUnlimited bool
	// class is the highest priority that a request can have; see classifyRequest.
	class workclass.Class
	// isCommit marks an endpoint that appends to a namespace's journal, and writesBlocks one whose body may have blocks.
	isCommit, writesBlocks bool
	// isDetached lets the request continue after its client has disconnected. It is for a request that cannot undo a
	// later change, because it names the revision or the credential that it ends.
	isDetached bool
}

func (e *endpoint) acceptsBody() bool {
	return !e.hasNoBody && !strings.HasPrefix(e.pattern, "GET ") && !strings.HasPrefix(e.pattern, "DELETE ")
}

// usesStorage covers every endpoint of a namespace or a share link, so that a device changes gateways once.
func (e *endpoint) usesStorage() bool {
	return strings.Contains(e.pattern, namespacePath) || strings.Contains(e.pattern, "{token}") || e.selectNamespace != nil
}

var endpoints []endpoint

// registerEndpoint adds a route to every gateway. Call it from an init function.
func registerEndpoint(route endpoint) {
	endpoints = append(endpoints, route)
}

func (h *Handler) newMux() *http.ServeMux {
	mux := http.NewServeMux()
	for _, route := range endpoints {
		mux.HandleFunc(route.pattern, func(writer http.ResponseWriter, request *http.Request) {
			h.serveEndpoint(&route, writer, request)
		})
	}
	mux.HandleFunc("/", h.refuseUnknownRoute)
	return mux
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// ServeMux would redirect "a/../b" to "b", and the client would write another file.
	if requested := request.URL.Path; requested != "/" && path.Clean(requested) != strings.TrimSuffix(requested, "/") {
		writeProblem(writer, api.NewProblem(api.CodeInvalidPath, `URL path %q has an empty, "." or ".." component`, requested))
		return
	}
	h.mux.ServeHTTP(writer, request)
}

func (h *Handler) refuseUnknownRoute(writer http.ResponseWriter, request *http.Request) {
	var allowedMethods []string
	for _, method := range [...]string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete} {
		if _, pattern := h.mux.Handler(&http.Request{Method: method, URL: request.URL}); pattern != "/" {
			allowedMethods = append(allowedMethods, method)
		}
	}
	if len(allowedMethods) == 0 {
		h.announceEcho(writer)
		writeProblem(writer, api.NewProblem(api.CodeNotFound, "%s %q", api.UnknownPathDetail, request.URL.Path))
		return
	}
	allowed := strings.Join(allowedMethods, ", ")
	writer.Header().Set("Allow", allowed)
	writeProblem(writer, api.NewProblem(api.CodeMethodNotAllowed, "method is %s, expected one of %s", request.Method, allowed))
}

func (h *Handler) serveEndpoint(route *endpoint, writer http.ResponseWriter, request *http.Request) {
	ctx := request.Context()
	call := &call{
		writer: writer, request: request, disconnected: ctx.Done(),
		namespace: request.PathValue("namespace"), idempotencyKey: request.Header.Get(api.HeaderIdempotencyKey),
	}
	if stream, isOnChannel := writer.(*channel.Stream); isOnChannel {
		call.completeBody = stream.GetBody()
	} else if route.isDetached {
		var release func()
		ctx, release = h.detached.detach(request)
		defer release()
	}
	h.serveCall(ctx, route, call)
}

// serveCall authorizes, admits, monitors and measures every request, whichever way it has arrived.
func (h *Handler) serveCall(ctx context.Context, route *endpoint, call *call) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	call.handler, call.access, call.isDetached, call.startTime = h, route.access, route.isDetached, time.Now()
	call.accessCheckTime = call.startTime
	call.ctx = ctx
	call.watchdog.usesStorage = route.usesStorage()
	if !route.isLongRunning {
		call.watchdog.start(h, call, cancel)
		defer call.watchdog.stop()
	}
	var problem *api.Problem
	if err := h.runEndpoint(ctx, route, call); err != nil {
		problem = convertError(ctx, err)
	}
	h.metrics.observeRequest(route.pattern, problem, time.Since(call.startTime))
	if problem == nil {
		return
	}
	if problem.Code == api.CodeInternal {
		h.runtime.Logger.Error("request failed", "endpoint", route.pattern, "error", problem.Detail)
	}
	if call.hasResponded {
		panic(http.ErrAbortHandler) // The client must not take a truncated body for a whole one.
	}
	if stream, isOnChannel := call.writer.(*channel.Stream); isOnChannel && problem == admission.ErrOverloaded {
		stream.Defer(call.admission)
		return
	}
	call.writeRefusal(problem)
}

func (h *Handler) runEndpoint(ctx context.Context, route *endpoint, call *call) (err error) {
	defer func() {
		if value := recover(); value != nil {
			h.runtime.Logger.Error("panic serving a request", "endpoint", route.pattern, "value", value, "stack", string(debug.Stack()))
			err = api.NewProblem(api.CodeInternal, "internal error; the log of %s has the details", h.runtime.NodeID)
		}
	}()
	if call.identity, err = call.authorize(ctx); err != nil {
		return err
	}
	if call.identity.DeviceID != "" {
		h.accounts.RecordDeviceUse(call.identity.DeviceID)
	}
	if err := call.checkDeviceLimit(route); err != nil {
		return err
	}
	ctx = shard.WithNamespaceLimit(ctx, call.identity.Namespace)
	call.announceCache()
	if length := len(call.getIdempotencyKey()); length > api.MaxIdempotencyKeyBytes {
		return api.NewProblem(api.CodeInvalidRequest, "%s has %d bytes, the limit is %d", api.HeaderIdempotencyKey, length, api.MaxIdempotencyKeyBytes)
	}
	if !route.acceptsAnyQuery {
		if call.query, err = parseQuery(call.request.URL.RawQuery, route.parameters); err != nil {
			return err
		}
	}
	if err := h.checkStorage(); err != nil && call.watchdog.usesStorage {
		return err
	}
	if route.selectNamespace != nil {
		if call.namespace, err = route.selectNamespace(ctx, call); err != nil {
			return err
		}
	}
	defer call.releaseBody()
	if err := call.prepareBody(route); err != nil {
		return err
	}
	if route.isUnlimited {
		return h.runHandler(ctx, route, call)
	}
	return h.runAdmitted(ctx, route, call)
}

func (h *Handler) runHandler(ctx context.Context, route *endpoint, call *call) error {
	if call.namespace != "" {
		if err := h.resolveScope(ctx, call, call.namespace); err != nil {
			return err
		}
		call.scope.IsAdministrator = route.isAdministrable && call.identity.IsAdministrator && h.shards.GetClusterVersion() >= api.AdministrationClusterVersion
	}
	if method := call.request.Method; method != http.MethodGet && method != http.MethodHead && !route.isDetached {
		if err := call.checkClientIsWaiting(); err != nil {
			return err
		}
		call.confirmation.isRequired = !route.isOnSavePath()
		ctx = accounts.WithRequesterCheck(ctx, call.checkRequester)
	}
	return route.handle(h, shard.WithCredentialChecker(ctx, call), call)
}
