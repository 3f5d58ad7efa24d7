package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/openid"
	"github.com/tessera-drive/tessera/internal/settings"
)

// SessionLifetime applies to sessions that are created later.
var SessionLifetime = settings.Declare("web.session_lifetime", 14*24*time.Hour, "Time from a browser's sign-in to the end of its session.",
	func(text string) (time.Duration, error) {
		lifetime, err := time.ParseDuration(text)
		if err == nil && lifetime < time.Second {
			err = errors.New("expected a duration of at least 1s")
		}
		return lifetime, err
	})

// maxSignInBytes bounds the body that an unauthenticated caller can make the gateway read.
const maxSignInBytes = 8 << 10

func init() {
	registerEndpoint(endpoint{pattern: "POST /v1/users/{user}/invitations", handle: (*Gateway).createInvitation})
	registerEndpoint(endpoint{pattern: "GET /v1/sign-in", access: accessPublic, handle: (*Gateway).getSignInMethods, isUnlimited: true})
	registerEndpoint(endpoint{pattern: "POST /v1/sign-in", access: accessPublic, handle: (*Gateway).signInDevice})
	registerEndpoint(endpoint{pattern: "POST /v1/session", access: accessPublic, handle: (*Gateway).createSession})
	registerEndpoint(endpoint{pattern: "DELETE /v1/session", handle: (*Gateway).deleteSession})
}

// parseLifetime converts the lifetime_s of a request. Zero selects the default, reduced to maximum.
func parseLifetime(seconds int64, maximum time.Duration) (time.Duration, error) {
	if seconds == 0 {
		return min(api.DefaultLinkLifetime, maximum), nil
	}
	if maxSeconds := int64(maximum.Seconds()); seconds < 0 || seconds > maxSeconds {
		return 0, api.NewProblem(api.CodeInvalidRequest, "lifetime_s is %d, expected 1 to %d (%s)", seconds, maxSeconds, maximum)
	}
	return time.Duration(seconds) * time.Second, nil
}

func (g *Gateway) createInvitation(ctx context.Context, call *call) error {
	user, err := call.getManagedUser()
	if err != nil {
		return err
	}
	var request api.CreateInvitationRequest
	if err := call.readStrictJSON(&request); err != nil {
		return err
	}
	lifetime, err := parseLifetime(request.LifetimeSeconds, api.MaxInvitationLifetime)
	if err != nil {
		return err
	}
	invitation, err := g.control.CreateInvitation(ctx, call.identity, user, lifetime, call.getRetrySecret())
	if err != nil {
		return err
	}
	return call.writeJSON(http.StatusCreated, invitation)
}

func (g *Gateway) getSignInMethods(_ context.Context, call *call) error {
	return call.writeJSON(http.StatusOK, api.SignInMethods{HasOIDC: openid.IsConfigured(g.runtime.Settings)})
}

func (g *Gateway) redeemInvitation(ctx context.Context, call *call, sessionLifetime time.Duration) (device api.Device, token string, err error) {
	body, err := call.readBody(maxSignInBytes)
	if err != nil {
		return device, "", err
	}
	var request api.SignInRequest
	if err := decodeJSON(body, &request); err != nil {
		return device, "", err
	}
	if err := cmp.Or(api.ValidateAccountName(request.User), api.ValidateAccountName(request.DeviceName)); err != nil {
		return device, "", err
	}
	record, token, err := g.control.RedeemInvitation(ctx, request, sessionLifetime, call.getIdempotencyKey())
	if err != nil {
		return device, "", err
	}
	return convertDevice(record), token, nil
}

func (g *Gateway) signInDevice(ctx context.Context, call *call) error {
	device, token, err := g.redeemInvitation(ctx, call, 0)
	if err != nil {
		return err
	}
	device.Token = token
	return call.writeJSON(http.StatusCreated, device)
}

func (g *Gateway) createSession(ctx context.Context, call *call) error {
	if call.request.Header.Get(api.HeaderSession) == "" {
		return errCrossOrigin // Another site must not sign the browser in to an account of its choice.
	}
	lifetime := SessionLifetime.Get(g.runtime.Settings)
	device, token, err := g.redeemInvitation(ctx, call, lifetime)
	if err != nil {
		return err
	}
	g.setCookie(call.writer, sessionCookie, token, lifetime)
	return call.writeJSON(http.StatusCreated, device)
}

func (g *Gateway) deleteSession(ctx context.Context, call *call) error {
	if err := g.control.RevokeDevice(ctx, call.identity, call.identity.User, call.identity.DeviceID); err != nil {
		return err
	}
	g.deleteCookie(call.writer, sessionCookie)
	if err := g.control.ConfirmAccountChanges(ctx); err != nil {
		return err
	}
	return call.writeNoContent()
}
