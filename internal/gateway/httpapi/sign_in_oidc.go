package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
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
	// maxOIDCAttempts bounds the cookies of a browser's unfinished sign-ins, which each of its requests carries.
	maxOIDCAttempts = 16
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

// newOIDCCookie returns the cookie of the attempt with state. It must accompany the provider's cross-site redirect.
func newOIDCCookie(state string) cookieKind {
	return cookieKind{fmt.Sprintf("tessera-oidc-%.16s", state), http.SameSiteLaxMode}
}

func (h accountEndpoints) startOIDCSignIn(ctx context.Context, call *call) (string, error) {
	attempt, err := h.newRelyingParty(call.request).StartSignIn(ctx)
	if err != nil {
		return "", err
	}
	// A browser sends its oldest cookies first.
	prefix, attemptCount := h.getCookieName(newOIDCCookie("")), 1
	for _, cookie := range slices.Backward(call.request.Cookies()) {
		if state, isAttempt := strings.CutPrefix(cookie.Name, prefix); isAttempt {
			if attemptCount++; attemptCount > maxOIDCAttempts {
				h.deleteCookie(call.writer, newOIDCCookie(state))
			}
		}
	}
	h.setCookie(call.writer, newOIDCCookie(attempt.State), attempt.Secret, oidcAttemptLifetime)
	return attempt.Location, nil
}

func (h accountEndpoints) finishOIDCSignIn(ctx context.Context, call *call) (string, error) {
	query := call.request.URL.Query()
	cookie := newOIDCCookie(query.Get("state"))
	secret := h.readCookie(call.request, cookie)
	if secret != "" {
		h.deleteCookie(call.writer, cookie)
	}
	authenticated, err := h.newRelyingParty(call.request).FinishSignIn(ctx, secret, query)
	if err != nil {
		return "", err
	}
	identity := &accounts.OIDCIdentity{Issuer: authenticated.Issuer, Subject: authenticated.Subject}
	user, err := h.accounts.FindOIDCUser(ctx, identity)
	if errors.Is(err, accounts.ErrUserNotFound) {
		var name string
		if name, err = authenticated.ResolveUserName(ctx); err == nil {
			user, err = h.ensureOIDCUser(ctx, name)
		}
	}
	if err == nil && user.IsDisabled {
		err = fmt.Errorf("%w: user %q is disabled", errNoAccount, user.Name)
	}
	if err != nil {
		return "", fmt.Errorf("subject %q: %w", identity.Subject, err)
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

// ensureOIDCUser returns the user whose name is equivalent to name, after creating it if the settings allow that.
func (h accountEndpoints) ensureOIDCUser(ctx context.Context, name string) (*accounts.User, error) {
	if err := api.ValidateAccountName(name); err != nil {
		return nil, err
	}
	isEmail := openid.UserClaim.Get(h.runtime.Settings) == openid.EmailClaim
	user, err := h.accounts.FindUserByClaim(ctx, name, isEmail)
	if errors.Is(err, accounts.ErrUserNotFound) && openid.CreateUsers.Get(h.runtime.Settings) {
		if h.revocations.WasDisabled(accounts.NewClaimMatcher(name, isEmail)) {
			return nil, fmt.Errorf("%w: user %q was disabled in a history that a restore or forced recovery has replaced; only an administrator can create it again", errNoAccount, name)
		}
		// The constant idempotency key lets concurrent first sign-ins all succeed.
		if user, err = h.accounts.CreateUser(ctx, accounts.Identity{User: name}, "oidc", name, false); rpc.GetCode(err) == rpc.AlreadyExists {
			user, err = h.accounts.FindUserByClaim(ctx, name, isEmail) // A concurrent request may have created it.
		}
	}
	if errors.Is(err, accounts.ErrUserNotFound) {
		return nil, fmt.Errorf("%w: name %q: %w", errNoAccount, name, err)
	}
	return user, err
}
