package httpapi

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

// cookieKind describes one of the gateway's cookies.
type cookieKind struct {
	name     string
	sameSite http.SameSite
}

var (
	sessionCookie = cookieKind{"tessera-session", http.SameSiteStrictMode}

	errNoCredential = api.NewProblem(api.CodeUnauthenticated, `the request has no "Authorization: Bearer TOKEN" header`)
	errCrossOrigin  = api.NewProblem(api.CodeForbidden,
		"a session accepts only same-origin requests, and those that change state need the %s header", api.HeaderSession)
	errSessionReplaced = api.NewProblem(api.CodeUnauthenticated, "the %s header is not the device ID of the session cookie", api.HeaderSession)
)

// authenticate identifies the caller by its bearer token or, without an Authorization header, by its session cookie.
// Until the replay of a new history it accepts only the operator's requests for the cluster, which the replay may need.
func (h *Handler) authenticate(ctx context.Context, request *http.Request) (accounts.Identity, error) {
	identity, err := h.identifyCaller(ctx, request)
	if identity.IsReplayPending && (!identity.IsOperator || !isClusterRequest(request)) {
		return accounts.Identity{}, accounts.ErrReplayPending
	}
	return identity, err
}

// isClusterRequest includes the requests with which a command connects.
func isClusterRequest(request *http.Request) bool {
	return strings.HasPrefix(request.URL.Path, "/v1/cluster") || isConnectionRequest(request)
}

// isConnectionRequest selects the requests with which a command connects.
func isConnectionRequest(request *http.Request) bool {
	return request.URL.Path == "/v1/me" || request.URL.Path == devicewire.Path
}

func (h *Handler) identifyCaller(ctx context.Context, request *http.Request) (accounts.Identity, error) {
	if isWebDAVRequest(request) {
		return h.authenticateBasic(ctx, request)
	}
	authorization := request.Header.Get("Authorization")
	if authorization == "" {
		return h.authenticateSession(ctx, request)
	}
	scheme, token, _ := strings.Cut(authorization, " ")
	if token = strings.TrimSpace(token); token == "" || !strings.EqualFold(scheme, "Bearer") {
		return accounts.Identity{}, errNoCredential
	}
	return h.authenticateToken(ctx, token)
}

func (h *Handler) authenticateToken(ctx context.Context, token string) (accounts.Identity, error) {
	return convertAuthentication(h.accounts.Authenticate(ctx, token))
}

func convertAuthentication(identity accounts.Identity, err error) (accounts.Identity, error) {
	if errors.Is(err, accounts.ErrInvalidToken) {
		return identity, ErrInvalidToken
	}
	return identity, err
}

// authenticateSession does not rely on SameSite, which admits other ports and sibling subdomains.
func (h *Handler) authenticateSession(ctx context.Context, request *http.Request) (accounts.Identity, error) {
	token := h.readCookie(request, sessionCookie)
	if token == "" {
		return accounts.Identity{}, errNoCredential
	}
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	site, deviceID := request.Header.Get("Sec-Fetch-Site"), request.Header.Get(api.HeaderSession)
	if site == "cross-site" || site == "same-site" || !isRead && deviceID == "" {
		return accounts.Identity{}, errCrossOrigin
	}
	identity, err := h.authenticateToken(ctx, token)
	if err == nil && deviceID != "" && deviceID != identity.DeviceID {
		return accounts.Identity{}, errSessionReplaced // Another tab has signed in, possibly as another user.
	}
	return identity, err
}

// isHTTPS reports whether browsers reach the gateway over TLS, directly or through a proxy.
func (h *Handler) isHTTPS() bool {
	return h.runtime.HTTPTLS != nil || strings.HasPrefix(h.runtime.URL, "https:")
}

func (h *Handler) getCookieName(kind cookieKind) string {
	if h.isHTTPS() {
		return "__Host-" + kind.name // The prefix keeps a sibling subdomain from setting the cookie.
	}
	return kind.name
}

// readCookie returns the value of a cookie, or "".
func (h *Handler) readCookie(request *http.Request, kind cookieKind) string {
	cookie, err := request.Cookie(h.getCookieName(kind))
	if err != nil {
		return ""
	}
	return cookie.Value
}

func (h *Handler) setCookie(writer http.ResponseWriter, kind cookieKind, value string, lifetime time.Duration) {
	http.SetCookie(writer, &http.Cookie{
		Name: h.getCookieName(kind), Value: value, Path: "/", MaxAge: int(lifetime.Seconds()),
		Secure: h.isHTTPS(), HttpOnly: true, SameSite: kind.sameSite,
	})
}

func (h *Handler) deleteCookie(writer http.ResponseWriter, kind cookieKind) {
	h.setCookie(writer, kind, "", -time.Second)
}
