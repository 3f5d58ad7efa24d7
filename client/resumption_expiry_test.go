package client

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSessionWithAnExpiredIssuerNeedsAFullHandshake(t *testing.T) {
	verifyChain := func(chain ...*x509.Certificate) error {
		return newResumptionConfig(new(tls.Config)).VerifyConnection(tls.ConnectionState{DidResume: true, PeerCertificates: chain})
	}
	valid, expired := &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}, &x509.Certificate{NotAfter: time.Now().Add(-time.Hour)}
	require.NoError(t, verifyChain(valid, valid))
	require.ErrorIs(t, verifyChain(valid, expired), errNotResumed)
}
