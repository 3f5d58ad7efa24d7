package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/testing/fakegateway"
	"github.com/tessera-drive/tessera/internal/transport/pki"
)

// startTLSGateway returns the URL of a fake gateway with a certificate from authority.
func startTLSGateway(t *testing.T, authority *pki.Credentials, hostname string, ticketKey byte, handler http.HandlerFunc) string {
	credentials, err := authority.IssueNodeCredentials("gateway-0", "gateway", []string{hostname})
	require.NoError(t, err)
	server := httptest.NewUnstartedServer(fakegateway.Wrap(handler))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{credentials.TLSCertificate()}}
	server.TLS.SetSessionTicketKeys([][32]byte{{ticketKey}})
	server.StartTLS()
	t.Cleanup(server.Close)
	return strings.Replace(server.URL, "127.0.0.1", hostname, 1)
}

func TestSessionResumesOnlyAtGatewaysWithTheTicketKey(t *testing.T) {
	trusted, err := pki.NewAuthority()
	require.NoError(t, err)
	untrusted, err := pki.NewAuthority()
	require.NoError(t, err)
	states := make(chan *tls.ConnectionState, 1)
	startGateway := func(authority *pki.Credentials, hostname string, ticketKey byte) string {
		return startTLSGateway(t, authority, hostname, ticketKey, func(_ http.ResponseWriter, request *http.Request) { states <- request.TLS })
	}
	roots := x509.NewCertPool()
	roots.AddCert(trusted.Authority)
	requireChain := func(_ [][]byte, chains [][]*x509.Certificate) error {
		if len(chains) == 0 {
			return &tls.CertificateVerificationError{Err: errors.New("verifiedChains is empty")}
		}
		return nil
	}
	gatewayURLs := []string{
		startGateway(trusted, "127.0.0.1", 1), startGateway(trusted, "localhost", 1),
		startGateway(trusted, "127.0.0.1", 2), startGateway(untrusted, "127.0.0.1", 3),
	}
	sdk, err := New(Config{Token: "token", TLS: &tls.Config{RootCAs: roots, VerifyPeerCertificate: requireChain}, Gateways: gatewayURLs})
	require.NoError(t, err)
	sendRequest := func(gatewayIndex int) error {
		defer sdk.Close()
		orderGateways(t, sdk, gatewayURLs[gatewayIndex:])
		// One attempt, because a call would fail over from the untrusted gateway.
		single := attempt{client: sdk, gateway: sdk.gateway.Load(), call: &request{method: http.MethodGet, path: "/v1/me"}}
		return single.runOverHTTP(t.Context(), func(*http.Response) error { return nil })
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

func TestDialContextReceivesANumericPort(t *testing.T) {
	for gatewayURL, expected := range map[string]string{"https://localhost": "localhost:443", "http://[::1]": "[::1]:80", "https://localhost:8443": "localhost:8443"} {
		var dialedAddress string
		sdk, err := New(Config{Token: "token", Gateways: []string{gatewayURL}, DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			dialedAddress = address
			return nil, net.ErrClosed
		}})
		require.NoError(t, err)
		_, _, err = sdk.connect(t.Context(), true)
		require.ErrorIs(t, err, net.ErrClosed)
		require.Equal(t, expected, dialedAddress)
	}
}

func TestUntrustedCertificateIsFinalOnlyIfNoGatewayRemains(t *testing.T) {
	trusted, err := pki.NewAuthority()
	require.NoError(t, err)
	untrusted, err := pki.NewAuthority()
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(trusted.Authority)
	trustedURL := startTLSGateway(t, trusted, "127.0.0.1", 1, newWatchHandler(t, 1))
	untrustedURL := startTLSGateway(t, untrusted, "127.0.0.1", 2, func(http.ResponseWriter, *http.Request) {
		t.Error("the token reached an untrusted server")
	})
	errComplete := errors.New("complete")
	for name, call := range map[string]func(*Client) error{
		"request": func(sdk *Client) error {
			_, err := sdk.GetNamespace(t.Context(), 1)
			return cmp.Or(err, errComplete)
		},
		"watch": func(sdk *Client) error {
			return sdk.Watch(t.Context(), []api.Cursor{{Namespace: 1}}, WatchHandler{OnFrames: func([]wire.EntryFrame) error { return errComplete }})
		},
	} {
		callGateways := func(lastURL string) error {
			gatewayURLs := []string{untrustedURL, untrustedURL, lastURL}
			sdk, err := New(Config{Token: "token", TLS: &tls.Config{RootCAs: roots}, Gateways: gatewayURLs, RetryTimeout: time.Hour})
			require.NoError(t, err)
			defer sdk.Close()
			orderGateways(t, sdk, gatewayURLs)
			return call(sdk)
		}
		assert.ErrorIs(t, callGateways(trustedURL), errComplete, name)
		assert.ErrorAs(t, callGateways(untrustedURL), new(*tls.CertificateVerificationError), name)
	}
}

func TestCAFileMayStartWithAByteOrderMark(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	path, encoded := filepath.Join(t.TempDir(), "ca.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Authority.Raw})
	require.NoError(t, os.WriteFile(path, append([]byte("\ufeff"), encoded...), 0o600))
	_, err = LoadTLSConfig(path)
	require.NoError(t, err)
}
