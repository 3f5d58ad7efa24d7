package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/openid"
)

const (
	oidcCallbackPath = "/v1/oidc/callback"
	// oidcAttemptLifetime is the time that a user has to authenticate at the provider.
	oidcAttemptLifetime = 15 * time.Minute
	oidcDeviceName      = "browser"
)

var errNoAccount = errors.New("no enabled user has this name")

func init() {
	registerOIDCStep("/v1/oidc/start", (*Gateway).startOIDCSignIn)
	registerOIDCStep(oidcCallbackPath, (*Gateway).finishOIDCSignIn)
}

// registerOIDCStep adds an endpoint that redirects the browser to the location that runStep
// returns. A failure is logged, and the browser gets only its category.
func registerOIDCStep(path string, runStep func(*Gateway, context.Context, *call) (location string, err error)) {
	registerEndpoint(endpoint{pattern: "GET " + path, access: accessPublic, handle: func(g *Gateway, ctx context.Context, call *call) error {
		location, err := runStep(g, ctx, call)
		if err != nil {
			g.runtime.Logger.Warn("OpenID Connect sign-in failed", "error", err)
			location = "/#/sign-in-failed/provider"
		}
		if errors.Is(err, errNoAccount) {
			location = "/#/sign-in-failed/account"
		}
		call.writer.Header()["Cache-Control"] = cacheNoStore
		call.writer.Header().Set("Location", location)
		call.writer.WriteHeader(http.StatusSeeOther)
		return nil
	}})
}

// newRelyingParty can trust the Host header, because the provider accepts only registered redirect URLs.
func (g *Gateway) newRelyingParty(request *http.Request) openid.RelyingParty {
	redirectURL := url.URL{Scheme: "http", Host: request.Host, Path: oidcCallbackPath}
	if g.isHTTPS() {
		redirectURL.Scheme = "https"
	}
	return openid.RelyingParty{Settings: g.runtime.Settings, RedirectURL: redirectURL.String()}
}

func (g *Gateway) startOIDCSignIn(ctx context.Context, call *call) (string, error) {
	location, secret, err := g.newRelyingParty(call.request).StartSignIn(ctx)
	if err == nil {
		g.setCookie(call.writer, oidcCookie, secret, oidcAttemptLifetime)
	}
	return location, err
}

func (g *Gateway) finishOIDCSignIn(ctx context.Context, call *call) (string, error) {
	g.deleteCookie(call.writer, oidcCookie)
	name, err := g.newRelyingParty(call.request).FinishSignIn(ctx, g.readCookie(call.request, oidcCookie), call.request.URL.Query())
	if err != nil {
		return "", err
	}
	if err := g.ensureOIDCUser(ctx, name); err != nil {
		return "", fmt.Errorf("user %q: %w", name, err)
	}
	lifetime := SessionLifetime.Get(g.runtime.Settings)
	token, err := g.control.CreateOIDCSession(ctx, name, oidcDeviceName, lifetime)
	if err == nil {
		g.setCookie(call.writer, sessionCookie, token, lifetime)
	}
	return "/", err
}

// ensureOIDCUser checks that an enabled user is called name, after creating it if the settings allow that.
func (g *Gateway) ensureOIDCUser(ctx context.Context, name string) error {
	if err := api.ValidateAccountName(name); err != nil {
		return err
	}
	user, err := g.control.GetUser(ctx, name)
	if errors.Is(err, control.ErrUserNotFound) && openid.CreateUsers.Get(g.runtime.Settings) {
		// The constant idempotency key lets concurrent first sign-ins all succeed.
		user, err = g.control.CreateUser(ctx, control.Identity{User: name}, "oidc", name, false)
	}
	if errors.Is(err, control.ErrUserNotFound) || user.GetIsDisabled() {
		return errNoAccount
	}
	return err
}
