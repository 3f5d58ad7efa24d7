package httpapi

import (
	"context"
	"crypto/hmac"
	"net/http"
	"time"
	"unicode/utf8"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
)

const linkKeyCookie = "tessera-link-key"

var errPasswordRequired = api.NewProblem(api.CodePasswordRequired, "the link has a password; exchange it for a key with POST /v1/shared/{token}/unlock")

func init() {
	registerEndpoint(endpoint{pattern: "POST /v1/shared/{token}/unlock", access: accessPublic, handle: bindHandler(linkEndpoints.unlockShareLink)})
}

func validateLinkPassword(password string) error {
	if length := utf8.RuneCountInString(password); length < api.MinLinkPasswordLength || len(password) > api.MaxLinkPasswordBytes {
		return api.NewProblem(api.CodeInvalidRequest, "password has %d characters, expected at least %d, and at most %d bytes", length, api.MinLinkPasswordLength, api.MaxLinkPasswordBytes)
	}
	return nil
}

func (h *Handler) deriveLinkKey(link *accounts.ShareLink) string {
	return h.control.Map().Secret.DeriveAccountSecret(string(link.PasswordHash), "link key", link.Id)
}

// findUnlockedLink returns the link of call. If that has a password, the request must have its key.
func (h *Handler) findUnlockedLink(ctx context.Context, call *call) (*accounts.ShareLink, error) {
	link, err := h.accounts.FindShareLink(ctx, call.request.PathValue("token"))
	if err != nil || len(link.PasswordHash) == 0 {
		return link, err
	}
	key := call.request.Header.Get(api.HeaderLinkKey)
	if cookie, err := call.request.Cookie(linkKeyCookie); err == nil && key == "" {
		key = cookie.Value
	}
	if !hmac.Equal([]byte(key), []byte(h.deriveLinkKey(link))) {
		return nil, errPasswordRequired
	}
	return link, nil
}

// unlockShareLink also sets a cookie, because media elements and downloads cannot send a header, and a URL is copied and logged.
func (h linkEndpoints) unlockShareLink(ctx context.Context, call *call) error {
	var request api.UnlockLinkRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	token := call.request.PathValue("token")
	link, err := h.accounts.FindShareLink(ctx, token)
	if err != nil {
		return err
	}
	if len(link.PasswordHash) == 0 {
		return call.writeJSON(http.StatusOK, api.LinkKey{})
	}
	if err := h.linkPasswords.VerifyPassword(ctx, link, request.Password, time.Now()); err != nil {
		return err
	}
	key := h.deriveLinkKey(link)
	http.SetCookie(call.writer, &http.Cookie{
		Name: linkKeyCookie, Value: key, Path: "/v1/shared/" + token, Secure: h.isHTTPS(), HttpOnly: true, SameSite: http.SameSiteStrictMode,
	})
	return call.writeJSON(http.StatusOK, api.LinkKey{Key: key})
}
