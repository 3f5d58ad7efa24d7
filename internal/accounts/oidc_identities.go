package accounts

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// OIDCIdentity names a person at an OpenID Connect provider.
type OIDCIdentity = controlpb.OIDCIdentity

// FindOIDCUser returns the user that is linked to identity, or ErrUserNotFound. Gateways only.
func (c *Client) FindOIDCUser(ctx context.Context, identity *OIDCIdentity) (*User, error) {
	if _, err := c.control.Refresh(ctx); err != nil {
		return nil, err
	}
	c.cache.mutex.RLock()
	defer c.cache.mutex.RUnlock()
	for _, user := range c.cache.users {
		if user.OidcIdentity.GetSubject() == identity.Subject && user.OidcIdentity.GetIssuer() == identity.Issuer {
			return user, nil
		}
	}
	return nil, ErrUserNotFound
}

// CreateOIDCSession creates a browser session of user and returns its token. The first session links user to identity,
// which the provider has authenticated. It fails with code PermissionDenied if either is linked otherwise.
func (c *Client) CreateOIDCSession(ctx context.Context, identity *OIDCIdentity, user, deviceName string, lifetime time.Duration) (string, error) {
	token := NewToken()
	return token, c.executeSignIn(ctx, &controlpb.Command{CreateDevice: NewDevice(user, deviceName, token), OidcIdentity: identity}, "oidc", lifetime)
}

func formatOIDCKey(identity *OIDCIdentity) string {
	return prefixOIDCIdentity + identity.Issuer + "\x00" + identity.Subject
}

// linkOIDCIdentity replaces a link of another issuer, because only an administrator can change the provider.
func (w *accountWriter) linkOIDCIdentity(name string, identity *OIDCIdentity) error {
	user, err := w.readUser(name)
	if err != nil {
		return err
	}
	key := []byte(formatOIDCKey(identity))
	linkedName, isLinked := w.batch.Get(key)
	if string(linkedName) == name {
		return nil
	}
	if isLinked || user.OidcIdentity.GetIssuer() == identity.Issuer {
		return rpc.Errorf(rpc.PermissionDenied, "user %q or subject %q is linked to another account; see \"tessera user unlink\"", name, identity.Subject)
	}
	w.unlinkOIDCIdentity(user)
	user.OidcIdentity = identity
	w.batch.Set(key, []byte(name))
	w.writeUser(user)
	return nil
}

// unlinkOIDCIdentity modifies user, which the caller then writes.
func (w *accountWriter) unlinkOIDCIdentity(user *User) {
	if user.OidcIdentity != nil {
		w.batch.Delete([]byte(formatOIDCKey(user.OidcIdentity)))
		user.OidcIdentity = nil
	}
}
