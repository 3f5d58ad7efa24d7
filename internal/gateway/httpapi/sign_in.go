package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/accounts/openid"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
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
	registerEndpoint(endpoint{pattern: "POST /v1/users/{user}/invitations", handle: bindHandler(accountEndpoints.createInvitation)})
	registerEndpoint(endpoint{pattern: "GET /v1/sign-in", access: accessPublic, handle: bindHandler(accountEndpoints.getSignInMethods), isUnlimited: true})
	registerEndpoint(endpoint{pattern: "POST /v1/sign-in", access: accessPublic, handle: bindHandler(accountEndpoints.signInDevice)})
	registerEndpoint(endpoint{pattern: "POST /v1/session", access: accessPublic, handle: bindHandler(accountEndpoints.createSession)})
	registerEndpoint(endpoint{pattern: "DELETE /v1/session", allowsLimitedDevice: true, handle: bindHandler(accountEndpoints.deleteSession), isDetached: true})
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

func (h accountEndpoints) createInvitation(ctx context.Context, call *call) error {
	user, err := call.getManagedUser()
	if err != nil {
		return err
	}
	var request api.CreateInvitationRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	lifetime, err := parseLifetime(request.LifetimeSeconds, api.MaxInvitationLifetime)
	if err != nil {
		return err
	}
	invitation, err := h.accounts.CreateInvitation(ctx, call.identity, user, lifetime, call.getRetrySecret())
	if err != nil {
		return err
	}
	if err := h.revocations.CopyAccountRevocations(ctx); err != nil { // It may have replaced an invitation.
		return err
	}
	return call.writeJSON(http.StatusCreated, invitation)
}

func (h accountEndpoints) getSignInMethods(_ context.Context, call *call) error {
	return call.writeJSON(http.StatusOK, api.SignInMethods{HasOIDC: openid.IsConfigured(h.runtime.Settings)})
}

func (h accountEndpoints) redeemInvitation(ctx context.Context, call *call, sessionLifetime time.Duration) (device api.Device, token string, err error) {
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
	record, token, err := h.accounts.RedeemInvitation(ctx, request, sessionLifetime, call.getIdempotencyKey())
	if err != nil {
		return device, "", err
	}
	return convertDevice(record), token, h.revocations.CopyAccountRevocations(ctx)
}

func (h accountEndpoints) signInDevice(ctx context.Context, call *call) error {
	device, token, err := h.redeemInvitation(ctx, call, 0)
	if err != nil {
		return err
	}
	device.Token = token
	return call.writeJSON(http.StatusCreated, device)
}

func (h accountEndpoints) createSession(ctx context.Context, call *call) error {
	if call.request.Header.Get(api.HeaderSession) == "" {
		return errCrossOrigin // Another site must not sign the browser in to an account of its choice.
	}
	lifetime := SessionLifetime.Get(h.runtime.Settings)
	device, token, err := h.redeemInvitation(ctx, call, lifetime)
	if err != nil {
		return err
	}
	h.setCookie(call.writer, sessionCookie, token, lifetime)
	return call.writeJSON(http.StatusCreated, device)
}

func (h accountEndpoints) deleteSession(ctx context.Context, call *call) error {
	if err := h.accounts.RevokeDevice(ctx, call.identity, call.identity.User, call.identity.DeviceID); err != nil {
		return err
	}
	h.deleteCookie(call.writer, sessionCookie)
	if err := h.confirmRevocation(ctx, accounts.Revocation{User: call.identity.User, DeviceID: call.identity.DeviceID}); err != nil {
		return err
	}
	return call.writeNoContent()
}
