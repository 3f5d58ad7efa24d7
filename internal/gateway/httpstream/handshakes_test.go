package httpstream

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/gateway/admission"
)

func TestHandshakesWaitForCreditAndReturnIt(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, server := NewListener(inner, certificateSource.TLS, 1000), &http.Server{}
	listener.Admission = admission.NewController(admission.Config{}) // It does not run, so its limits are constant.
	go func() { _ = listener.RunServer(server) }()
	defer server.Close()
	runHandshake := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		dialer := tls.Dialer{Config: certificateSource.Client().Transport.(*http.Transport).TLSClientConfig}
		conn, err := dialer.DialContext(ctx, "tcp", inner.Addr().String())
		if err == nil {
			err = conn.Close()
		}
		return err
	}

	const aboveLimitCount = 30
	credit, err := listener.Admission.Reserve(t.Context(), admission.Request{}, admission.PriorityHandshake)
	require.NoError(t, err)
	heldCredit := credit.Repeat(aboveLimitCount)
	require.Error(t, runHandshake(100*time.Millisecond))
	for _, held := range heldCredit {
		held.Release()
	}
	for range aboveLimitCount {
		require.NoError(t, runHandshake(time.Minute))
	}
}
