// Package openidtest runs an OpenID Connect provider on loopback for tests.
package openidtest

import (
	"encoding/json"
	"maps"
	"testing"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts/openid"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// Provider approves each authorization request as the next queued user.
type Provider struct{ *mockoidc.MockOIDC }

// StartProvider returns a provider that ends with the test, and the options of a cluster that uses it.
func StartProvider(t testing.TB) (Provider, localcluster.Options) {
	t.Helper()
	server, err := mockoidc.Run()
	require.NoError(t, err)
	t.Cleanup(func() { _ = server.Server.Close() })
	return Provider{server}, localcluster.Options{
		Settings:    map[string]string{openid.Issuer.Key: server.Issuer(), openid.ClientID.Key: server.ClientID},
		Environment: []string{openid.ClientSecretVariable + "=" + server.ClientSecret},
	}
}

// QueueEmail sets the claims of the next sign-in.
func (p Provider) QueueEmail(email string, isVerified bool) {
	p.QueueUser(&mockoidc.MockUser{Subject: "subject of " + email, Email: email, EmailVerified: isVerified})
}

// Claims maps the names of claims to their values.
type Claims = map[string]any

// QueueClaims makes the next sign-in that of subject, with the given additional claims in its ID token and its UserInfo.
func (p Provider) QueueClaims(subject string, idToken, userInfo Claims) {
	p.QueueUser(claimsUser{subject, idToken, userInfo})
}

// claimsUser implements mockoidc.User.
type claimsUser struct {
	subject           string
	idToken, userInfo Claims
}

func (u claimsUser) ID() string { return u.subject }

func (u claimsUser) Userinfo([]string) ([]byte, error) {
	claims := Claims{"sub": u.subject}
	maps.Copy(claims, u.userInfo)
	return json.Marshal(claims)
}

func (u claimsUser) Claims(_ []string, standard *mockoidc.IDTokenClaims) (jwt.Claims, error) {
	encoded, err := json.Marshal(standard)
	if err != nil {
		return nil, err
	}
	claims := jwt.MapClaims{}
	maps.Copy(claims, u.idToken)
	return claims, json.Unmarshal(encoded, &claims)
}
