package node

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/transport/pki"
	"github.com/tessera-drive/tessera/internal/transport/ticketkey"
)

func TestSessionOfAnHTTPCertificateResumesOnlyWithItsKey(t *testing.T) {
	issueCredentials := func() *pki.Credentials {
		authority, err := pki.NewAuthority()
		require.NoError(t, err)
		credentials, err := authority.IssueNodeCredentials("gateway-0", "gateway", []string{"127.0.0.1"})
		require.NoError(t, err)
		return credentials
	}
	nodeCredentials, httpCredentials, directory := issueCredentials(), issueCredentials(), t.TempDir()
	require.NoError(t, httpCredentials.Save(directory))
	httpFile, roots := filepath.Join(directory, pki.SecretFileName), x509.NewCertPool()
	roots.AddCert(httpCredentials.Authority)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, ClientSessionCache: tls.NewLRUClientSessionCache(1)}}
	previousKeyring := ticketkey.NewKeyring(nil)
	requestFromNewGateway := func(certificateFile string) (didResume bool, err error) {
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		config := &Config{Role: RoleGateway, HTTPCertificateFile: certificateFile, HTTPKeyFile: certificateFile}
		tlsConfig, keyring, err := newDeviceTLSConfig(config, newDeviceCertificate(config, nodeCredentials))
		require.NoError(t, err)
		keyring.ImportKeys(previousKeyring.ExportKeys())
		previousKeyring = keyring
		server.Listener = tls.NewListener(server.Listener, tlsConfig)
		server.Start()
		defer server.Close()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+server.Listener.Addr().String(), nil)
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		if err != nil {
			return false, err
		}
		return response.TLS.DidResume, response.Body.Close()
	}
	for _, isResumptionExpected := range []bool{false, true} {
		didResume, err := requestFromNewGateway(httpFile)
		require.NoError(t, err)
		require.Equal(t, isResumptionExpected, didResume)
	}
	_, err := requestFromNewGateway("")
	require.ErrorAs(t, err, new(*tls.CertificateVerificationError))
}
