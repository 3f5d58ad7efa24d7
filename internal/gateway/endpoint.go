package gateway

import (
	"cmp"
	"context"
	"net/http"
	"path"
	"runtime/debug"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
)

// access is the credential that an endpoint requires.
type access int

const (
	accessDevice access = iota
	accessAdministrator
	accessPublic
)

// namespacePath prefixes the endpoints of one namespace, whose calls have a scope.
const namespacePath = "/v1/namespaces/{namespace}"

// endpoint is one route of the API. openapi.yaml describes each one under /v1/.
type endpoint struct {
	// pattern is a http.ServeMux pattern with a method.
	pattern string
	access  access
	// handle writes the response or returns an error; see convertError.
	handle func(g *Gateway, ctx context.Context, call *call) error
	// isLongRunning disables progressTimeout.
	isLongRunning bool
	// isUnlimited exempts the endpoint from MaxRequests.
	isUnlimited bool
}

var endpoints []endpoint

// registerEndpoint adds a route to every gateway. Call it from an init function.
func registerEndpoint(route endpoint) {
	endpoints = append(endpoints, route)
}

func (g *Gateway) newMux() *http.ServeMux {
	mux := http.NewServeMux()
	for _, route := range endpoints {
		mux.HandleFunc(route.pattern, func(writer http.ResponseWriter, request *http.Request) {
			g.serveEndpoint(&route, writer, request)
		})
	}
	mux.HandleFunc("/", g.refuseUnknownRoute)
	return mux
}

// ServeHTTP implements http.Handler.
func (g *Gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// ServeMux would redirect "a/../b" to "b", and the client would write another file.
	if requested := request.URL.Path; requested != "/" && path.Clean(requested) != strings.TrimSuffix(requested, "/") {
		writeProblem(writer, api.NewProblem(api.CodeInvalidPath, `URL path %q has an empty, "." or ".." component`, requested))
		return
	}
	g.mux.ServeHTTP(writer, request)
}

func (g *Gateway) refuseUnknownRoute(writer http.ResponseWriter, request *http.Request) {
	var allowedMethods []string
	for _, method := range [...]string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete} {
		if _, pattern := g.mux.Handler(&http.Request{Method: method, URL: request.URL}); pattern != "/" {
			allowedMethods = append(allowedMethods, method)
		}
	}
	if len(allowedMethods) == 0 {
		writeProblem(writer, api.NewProblem(api.CodeNotFound, "no endpoint has the path %q", request.URL.Path))
		return
	}
	allowed := strings.Join(allowedMethods, ", ")
	writer.Header().Set("Allow", allowed)
	writeProblem(writer, api.NewProblem(api.CodeMethodNotAllowed, "method is %s, expected one of %s", request.Method, allowed))
}

func (g *Gateway) serveEndpoint(route *endpoint, writer http.ResponseWriter, request *http.Request) {
	now := time.Now()
	call := &call{gateway: g, access: route.access, writer: writer, request: request, startTime: now, accessCheckTime: now}
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	if !route.isLongRunning {
		call.watchdog.start(g, call, cancel)
		defer call.watchdog.stop()
	}
	var problem *api.Problem
	if err := g.runEndpoint(ctx, route, call); err != nil {
		problem = convertError(ctx, err)
	}
	g.metrics.observeRequest(route.pattern, problem, time.Since(call.startTime))
	if problem == nil {
		return
	}
	if problem.Code == api.CodeInternal {
		g.runtime.Logger.Error("request failed", "endpoint", route.pattern, "error", problem.Detail)
	}
	if call.hasResponded {
		panic(http.ErrAbortHandler) // The client must not take a truncated body for a whole one.
	}
	call.discardBody()
	writeProblem(writer, problem)
}

func (g *Gateway) runEndpoint(ctx context.Context, route *endpoint, call *call) (err error) {
	defer func() {
		if value := recover(); value != nil {
			g.runtime.Logger.Error("panic serving a request", "endpoint", route.pattern, "value", value, "stack", string(debug.Stack()))
			err = api.NewProblem(api.CodeInternal, "internal error; the log of %s has the details", g.runtime.NodeID)
		}
	}()
	if call.identity, err = call.authorize(ctx); err != nil {
		return err
	}
	if length := len(call.getIdempotencyKey()); length > api.MaxIdempotencyKeyBytes {
		return api.NewProblem(api.CodeInvalidRequest, "%s has %d bytes, the limit is %d", api.HeaderIdempotencyKey, length, api.MaxIdempotencyKeyBytes)
	}
	namespace := call.request.PathValue("namespace")
	if !route.isUnlimited {
		if !g.userLimiter.TryAcquire(call.identity.User, 1) {
			return errTooManyRequests
		}
		defer g.userLimiter.Release(call.identity.User, 1)
		tenant := cmp.Or(namespace, call.identity.User)
		if !g.requestLimiter.TryAcquire(tenant, 1) {
			return errTooManyRequests
		}
		defer g.requestLimiter.Release(tenant, 1)
		g.yieldToDelivery()
		slot, isAdmitted := g.gate.Acquire(ctx, tenant)
		if !isAdmitted {
			return errOverloaded
		}
		defer slot.Release()
	}
	if namespace != "" {
		if err := g.resolveScope(ctx, call, namespace); err != nil {
			return err
		}
	}
	defer call.releaseBody()
	return route.handle(g, ctx, call)
}
