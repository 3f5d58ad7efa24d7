package accounts

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// OIDCIdentity names a person at an OpenID Connect provider.
type OIDCIdentity = controlpb.OIDCIdentity

// FindOIDCUser returns the user that is linked to identity, or ErrUserNotFound. Gateways only.
func (c *Client) FindOIDCUser(ctx context.Context, identity *OIDCIdentity) (*User, error) {
	if err := c.checkReplayed(ctx); err != nil {
		return nil, err
	}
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

// FindUserByClaim returns the user whom a provider's claim names, or ErrUserNotFound. See NewClaimMatcher. Gateways only.
func (c *Client) FindUserByClaim(ctx context.Context, claim string, isEmail bool) (*User, error) {
	users, err := c.ListUsers(ctx)
	if err != nil {
		return nil, err
	}
	return selectUserByClaim(users, claim, isEmail)
}

func selectUserByClaim(users []*User, claim string, isEmail bool) (*User, error) {
	// Version 1 allowed several equivalent names.
	if index := slices.IndexFunc(users, func(user *User) bool { return GetSignInName(user) == claim }); index >= 0 {
		return users[index], nil
	}
	isNamed := NewClaimMatcher(claim, isEmail)
	users = slices.DeleteFunc(users, func(user *User) bool { return !isNamed(GetSignInName(user)) })
	switch {
	case len(users) == 0:
		return nil, ErrUserNotFound
	case len(users) > 1:
		return nil, fmt.Errorf("%w: users %q and %q both differ from the claim only in spelling", ErrUserNotFound, users[0].Name, users[1].Name)
	}
	return users[0], nil
}

// NewClaimMatcher returns a function that reports whether claim names the user called name. An email address may
// differ in case and Unicode form. Any other claim must be equal, because a subject, for example, is case-sensitive.
func NewClaimMatcher(claim string, isEmail bool) func(name string) bool {
	normalized := normalizeEmail(claim)
	return func(name string) bool { return name == claim || isEmail && normalizeEmail(name) == normalized }
}

// normalizeEmail merges NFC with NFD, and each letter with its one counterpart in the other case. foldUserName would
// also merge addresses that have different owners, such as those with "ß" and "ss", or with the Kelvin sign and "k".
func normalizeEmail(address string) string {
	if norm.NFC.IsNormalString(address) {
		address = norm.NFD.String(address)
	}
	return strings.Map(func(character rune) rune {
		if lower := unicode.ToLower(character); unicode.ToUpper(lower) == character {
			return lower
		}
		return character
	}, address)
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
	if w.hasOutbox {
		user.LinkedUnixMs = w.unixMs
	}
	w.batch.Set(key, []byte(name))
	w.writeUser(user)
	return nil
}

// unlinkOIDCIdentity modifies user, which the caller then writes.
func (w *accountWriter) unlinkOIDCIdentity(user *User) {
	if user.OidcIdentity != nil {
		w.batch.Delete([]byte(formatOIDCKey(user.OidcIdentity)))
		w.recordRevocation(newIdentityGrant(user))
		user.OidcIdentity, user.LinkedUnixMs = nil, 0
	}
}

// newIdentityGrant requires that user is linked.
func newIdentityGrant(user *User) Grant {
	return Grant{
		Kind: GrantIdentity, User: user.Name, ID: computeSecretID(formatOIDCKey(user.OidcIdentity)),
		StartUnixNano: user.LinkedUnixMs * int64(time.Millisecond),
	}
}
