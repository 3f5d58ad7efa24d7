// Package openidtest runs an OpenID Connect provider on loopback for tests.
package openidtest

import (
	"testing"

	"github.com/oauth2-proxy/mockoidc"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/openid"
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
