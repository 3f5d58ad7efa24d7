package client

import (
	"context"
	"errors"
	"math"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
)

// Secrets are in the fragment of a link, which browsers and link scanners do not send to any server.
const (
	invitationRoute = "/#/invitation/"
	sharedRoute     = "/#/shared/"
	uploadRoute     = "/#/upload/"
)

func convertToSeconds(lifetime time.Duration) int64 { return int64(math.Ceil(lifetime.Seconds())) }

func getLinksPath(namespace api.NamespaceID) string {
	return "/v1/namespaces/" + namespace.String() + "/links"
}

// CreateInvitation replaces the one-time invitation of user. The caller must be that user or an
// administrator. A zero lifetime selects the default.
func (c *Client) CreateInvitation(ctx context.Context, user string, lifetime time.Duration) (api.Invitation, error) {
	input := api.CreateInvitationRequest{LifetimeSeconds: convertToSeconds(lifetime)}
	return callJSON[api.Invitation](ctx, c, request{method: http.MethodPost, path: usersPath + "/" + user + "/invitations"}, input)
}

// RedeemInvitation exchanges invitation for a new device and its token. The client needs no token.
func (c *Client) RedeemInvitation(ctx context.Context, invitation api.Invitation, deviceName string) (api.Device, error) {
	input := api.SignInRequest{User: invitation.User, Code: invitation.Code, DeviceName: deviceName}
	return callJSON[api.Device](ctx, c, request{method: http.MethodPost, path: "/v1/sign-in"}, input)
}

// FormatInvitationURL returns the link of invitation at the first gateway.
func (c *Client) FormatInvitationURL(invitation api.Invitation) string {
	return c.linkBaseURL.Load().String() + invitationRoute + url.PathEscape(invitation.User) + "/" + invitation.Code
}

// ParseInvitationURL is the inverse of FormatInvitationURL.
func ParseInvitationURL(link string) (gatewayURL string, invitation api.Invitation, err error) {
	gatewayURL, route, _ := strings.Cut(link, invitationRoute)
	invitation.User, invitation.Code, _ = strings.Cut(route, "/")
	if invitation.User, err = url.PathUnescape(invitation.User); err != nil || invitation.Code == "" {
		return "", api.Invitation{}, errors.New("the link does not have the form https://HOST" + invitationRoute + "USER/CODE")
	}
	return gatewayURL, invitation, nil
}

// CreateShareLink creates a read-only link to the file or directory at path. Only this result
// contains the token. It requires an editor. A zero lifetime selects the default.
func (c *Client) CreateShareLink(ctx context.Context, namespace api.NamespaceID, path string, lifetime time.Duration) (api.ShareLink, error) {
	return c.CreateLink(ctx, namespace, path, LinkOptions{Lifetime: lifetime})
}

// LinkOptions has the optional fields of api.CreateShareLinkRequest. A zero value selects the default.
type LinkOptions struct {
	Lifetime         time.Duration
	Label, Password  string
	IsUpload         bool
	UploadLimitBytes int64
}

// CreateLink is CreateShareLink for a link with a label or a password, or for an upload link.
func (c *Client) CreateLink(ctx context.Context, namespace api.NamespaceID, path string, options LinkOptions) (api.ShareLink, error) {
	input := api.CreateShareLinkRequest{
		Path: path, LifetimeSeconds: convertToSeconds(options.Lifetime),
		Label: options.Label, Password: options.Password, IsUpload: options.IsUpload, UploadLimitBytes: options.UploadLimitBytes,
	}
	return callJSON[api.ShareLink](ctx, c, request{method: http.MethodPost, path: getLinksPath(namespace)}, input)
}

// FormatShareURL returns the address of link for browsers, at the first gateway.
func (c *Client) FormatShareURL(link api.ShareLink) string {
	if link.UploadLimitBytes != 0 {
		return c.linkBaseURL.Load().String() + uploadRoute + link.Token
	}
	return c.linkBaseURL.Load().String() + sharedRoute + link.Token
}

// ListShareLinks returns the unexpired links of namespace, oldest first. It requires an editor.
func (c *Client) ListShareLinks(ctx context.Context, namespace api.NamespaceID) ([]api.ShareLink, error) {
	list, err := callJSON[api.ShareLinkList](ctx, c, request{method: http.MethodGet, path: getLinksPath(namespace)}, nil)
	return list.Links, err
}

// RevokeShareLink invalidates a link. It requires the link's creator or an owner.
func (c *Client) RevokeShareLink(ctx context.Context, namespace api.NamespaceID, linkID string) error {
	_, err := callJSON[struct{}](ctx, c, request{method: http.MethodDelete, path: getLinksPath(namespace) + "/" + linkID}, nil)
	return err
}
