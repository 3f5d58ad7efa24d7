package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/accounts/openid"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	oidcCallbackPath = "/v1/oidc/callback"
	// oidcAttemptLifetime is the time that a user has to authenticate at the provider.
	oidcAttemptLifetime = 15 * time.Minute
	oidcDeviceName      = "browser"
)

var errNoAccount = errors.New("no enabled user belongs to this identity")

func init() {
	registerOIDCStep("/v1/oidc/start", accountEndpoints.startOIDCSignIn)
	registerOIDCStep(oidcCallbackPath, accountEndpoints.finishOIDCSignIn)
}

// registerOIDCStep adds an endpoint that redirects the browser to the location that runStep
// returns. A failure is logged, and the browser gets only its category.
func registerOIDCStep(path string, runStep func(accountEndpoints, context.Context, *call) (location string, err error)) {
	registerEndpoint(endpoint{pattern: "GET " + path, access: accessPublic, acceptsAnyQuery: true, handle: func(h *Handler, ctx context.Context, call *call) error {
		location, err := runStep(accountEndpoints{h}, ctx, call)
		if err != nil {
			h.runtime.Logger.Warn("OpenID Connect sign-in failed", "error", err)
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
func (h accountEndpoints) newRelyingParty(request *http.Request) openid.RelyingParty {
	redirectURL := url.URL{Scheme: "http", Host: request.Host, Path: oidcCallbackPath}
	if h.isHTTPS() {
		redirectURL.Scheme = "https"
	}
	return openid.RelyingParty{Settings: h.runtime.Settings, RedirectURL: redirectURL.String(), Now: h.control.Clock.Now}
}

func (h accountEndpoints) startOIDCSignIn(ctx context.Context, call *call) (string, error) {
	location, secret, err := h.newRelyingParty(call.request).StartSignIn(ctx)
	if err == nil {
		h.setCookie(call.writer, oidcCookie, secret, oidcAttemptLifetime)
	}
	return location, err
}

func (h accountEndpoints) finishOIDCSignIn(ctx context.Context, call *call) (string, error) {
	h.deleteCookie(call.writer, oidcCookie)
	authenticated, err := h.newRelyingParty(call.request).FinishSignIn(ctx, h.readCookie(call.request, oidcCookie), call.request.URL.Query())
	if err != nil {
		return "", err
	}
	identity := &accounts.OIDCIdentity{Issuer: authenticated.Issuer, Subject: authenticated.Subject}
	user, err := h.accounts.FindOIDCUser(ctx, identity)
	if errors.Is(err, accounts.ErrUserNotFound) {
		user, err = h.ensureOIDCUser(ctx, authenticated.UserName)
	}
	if err == nil && user.IsDisabled {
		err = errNoAccount
	}
	if err != nil {
		return "", fmt.Errorf("user %q of subject %q: %w", authenticated.UserName, identity.Subject, err)
	}
	lifetime := SessionLifetime.Get(h.runtime.Settings)
	token, err := h.accounts.CreateOIDCSession(ctx, identity, user.Name, oidcDeviceName, lifetime)
	if rpc.GetCode(err) == rpc.PermissionDenied {
		return "", errors.Join(errNoAccount, err)
	}
	if err == nil {
		h.setCookie(call.writer, sessionCookie, token, lifetime)
	}
	return "/", err
}

// ensureOIDCUser returns the user called name, after creating it if the settings allow that.
func (h accountEndpoints) ensureOIDCUser(ctx context.Context, name string) (*accounts.User, error) {
	if err := api.ValidateAccountName(name); err != nil {
		return nil, err
	}
	user, err := h.accounts.GetUser(ctx, name)
	if errors.Is(err, accounts.ErrUserNotFound) && openid.CreateUsers.Get(h.runtime.Settings) {
		// The constant idempotency key lets concurrent first sign-ins all succeed.
		user, err = h.accounts.CreateUser(ctx, accounts.Identity{User: name}, "oidc", name, false)
	}
	if errors.Is(err, accounts.ErrUserNotFound) || rpc.GetCode(err) == rpc.AlreadyExists {
		return nil, errors.Join(errNoAccount, err)
	}
	return user, err
}
