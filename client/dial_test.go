package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/pki"
)

func TestSessionResumesOnlyAtGatewaysWithTheTicketKey(t *testing.T) {
	trusted, err := pki.NewAuthority()
	require.NoError(t, err)
	untrusted, err := pki.NewAuthority()
	require.NoError(t, err)
	states := make(chan *tls.ConnectionState, 1)
	startGateway := func(authority *pki.Credentials, hostname string, ticketKey byte) string {
		credentials, err := authority.IssueNodeCredentials("gateway", []string{hostname})
		require.NoError(t, err)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { states <- request.TLS }))
		server.TLS = &tls.Config{Certificates: []tls.Certificate{credentials.TLSCertificate()}}
		server.TLS.SetSessionTicketKeys([][32]byte{{ticketKey}})
		server.StartTLS()
		t.Cleanup(server.Close)
		return strings.Replace(server.URL, "127.0.0.1", hostname, 1)
	}
	roots := x509.NewCertPool()
	roots.AddCert(trusted.Authority)
	requireChain := func(_ [][]byte, chains [][]*x509.Certificate) error {
		if len(chains) == 0 {
			return &tls.CertificateVerificationError{Err: errors.New("verifiedChains is empty")}
		}
		return nil
	}
	sdk, err := New(Config{Token: "token", TLS: &tls.Config{RootCAs: roots, VerifyPeerCertificate: requireChain}, Gateways: []string{
		startGateway(trusted, "127.0.0.1", 1), startGateway(trusted, "localhost", 1),
		startGateway(trusted, "127.0.0.1", 2), startGateway(untrusted, "127.0.0.1", 3),
	}})
	require.NoError(t, err)
	sendRequest := func(gatewayIndex int) error {
		defer sdk.Close()
		sdk.gateway.Store(sdk.newGateway(gatewayIndex))
		_, err := sdk.GetNamespace(t.Context(), 1)
		return err
	}
	for index, isResumptionExpected := range []bool{false, true, false} {
		require.NoError(t, sendRequest(index))
		state := <-states
		require.Equal(t, isResumptionExpected, state.DidResume)
		require.Equal(t, !isResumptionExpected, state.CurveID == tls.X25519MLKEM768)
	}
	require.ErrorAs(t, sendRequest(3), new(*tls.CertificateVerificationError))
	require.Empty(t, states, "the token must not reach an untrusted server")
}
