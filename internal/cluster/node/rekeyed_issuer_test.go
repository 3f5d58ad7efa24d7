package node

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRenewalNeedsTheIntermediateWhoseKeySignedIt(t *testing.T) {
	newKey := func(seed byte) ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	}
	now, rootKey, leafKey, previousKey, renewedKey := time.Now(), newKey(0), newKey(1), newKey(2), newKey(3)
	issueCertificate := func(subject string, key ed25519.PrivateKey, issuer string, issuerKey ed25519.PrivateKey) []byte {
		template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: subject}, NotAfter: now.Add(time.Hour)}
		encoded, err := x509.CreateCertificate(nil, template, &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}, key.Public(), issuerKey)
		require.NoError(t, err)
		return encoded
	}
	buildChain := func(signingKey ed25519.PrivateKey, intermediateKeys ...ed25519.PrivateKey) *tls.Certificate {
		leaf, err := x509.ParseCertificate(issueCertificate("leaf", leafKey, "intermediate", signingKey))
		require.NoError(t, err)
		chain := &tls.Certificate{Leaf: leaf, Certificate: [][]byte{leaf.Raw}}
		for _, key := range intermediateKeys {
			chain.Certificate = append(chain.Certificate, issueCertificate("intermediate", key, "root", rootKey))
		}
		return chain
	}
	previous, withBoth := buildChain(previousKey, previousKey), buildChain(renewedKey, previousKey, renewedKey)
	require.ErrorContains(t, checkRenewal(previous, buildChain(renewedKey, previousKey), nil, now), "issuer")
	require.NoError(t, checkRenewal(previous, buildChain(renewedKey, renewedKey), nil, now))
	require.NoError(t, checkRenewal(previous, withBoth, nil, now))
	require.ErrorContains(t, checkRenewal(withBoth, buildChain(renewedKey), nil, now), "issuer")
}
