package gateway

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/control"
)

// cookieKind describes one of the gateway's cookies.
type cookieKind struct {
	name     string
	sameSite http.SameSite
}

var (
	sessionCookie = cookieKind{"tessera-session", http.SameSiteStrictMode}
	// oidcCookie must accompany the provider's cross-site redirect.
	oidcCookie = cookieKind{"tessera-oidc", http.SameSiteLaxMode}

	errNoCredential = api.NewProblem(api.CodeUnauthenticated, `the request has no "Authorization: Bearer TOKEN" header`)
	errCrossOrigin  = api.NewProblem(api.CodeForbidden,
		"a session accepts only same-origin requests, and those that change state need the %s header", api.HeaderSession)
	errSessionReplaced = api.NewProblem(api.CodeUnauthenticated, "the %s header is not the device ID of the session cookie", api.HeaderSession)
)

// authenticate identifies the caller by its bearer token or, without an Authorization header, by its session cookie.
func (g *Gateway) authenticate(ctx context.Context, request *http.Request) (control.Identity, error) {
	authorization := request.Header.Get("Authorization")
	if authorization == "" {
		return g.authenticateSession(ctx, request)
	}
	scheme, token, _ := strings.Cut(authorization, " ")
	if token = strings.TrimSpace(token); token == "" || !strings.EqualFold(scheme, "Bearer") {
		return control.Identity{}, errNoCredential
	}
	return g.authenticateToken(ctx, token)
}

func (g *Gateway) authenticateToken(ctx context.Context, token string) (control.Identity, error) {
	identity, err := g.control.Authenticate(ctx, token)
	if errors.Is(err, control.ErrInvalidToken) {
		return identity, errInvalidToken
	}
	return identity, err
}

// authenticateSession does not rely on SameSite, which admits other ports and sibling subdomains.
func (g *Gateway) authenticateSession(ctx context.Context, request *http.Request) (control.Identity, error) {
	token := g.readCookie(request, sessionCookie)
	if token == "" {
		return control.Identity{}, errNoCredential
	}
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	site, deviceID := request.Header.Get("Sec-Fetch-Site"), request.Header.Get(api.HeaderSession)
	if site == "cross-site" || site == "same-site" || !isRead && deviceID == "" {
		return control.Identity{}, errCrossOrigin
	}
	identity, err := g.authenticateToken(ctx, token)
	if err == nil && deviceID != "" && deviceID != identity.DeviceID {
		return control.Identity{}, errSessionReplaced // Another tab has signed in, possibly as another user.
	}
	return identity, err
}

// isHTTPS reports whether browsers reach the gateway over TLS, directly or through a proxy.
func (g *Gateway) isHTTPS() bool {
	return g.runtime.HTTPTLS != nil || strings.HasPrefix(g.runtime.URL, "https:")
}

func (g *Gateway) getCookieName(kind cookieKind) string {
	if g.isHTTPS() {
		return "__Host-" + kind.name // The prefix keeps a sibling subdomain from setting the cookie.
	}
	return kind.name
}

// readCookie returns the value of a cookie, or "".
func (g *Gateway) readCookie(request *http.Request, kind cookieKind) string {
	cookie, err := request.Cookie(g.getCookieName(kind))
	if err != nil {
		return ""
	}
	return cookie.Value
}

func (g *Gateway) setCookie(writer http.ResponseWriter, kind cookieKind, value string, lifetime time.Duration) {
	http.SetCookie(writer, &http.Cookie{
		Name: g.getCookieName(kind), Value: value, Path: "/", MaxAge: int(lifetime.Seconds()),
		Secure: g.isHTTPS(), HttpOnly: true, SameSite: kind.sameSite,
	})
}

func (g *Gateway) deleteCookie(writer http.ResponseWriter, kind cookieKind) {
	g.setCookie(writer, kind, "", -time.Second)
}
