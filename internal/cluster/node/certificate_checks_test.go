package node

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUnusableRenewalKeepsThePreviousCertificate(t *testing.T) {
	key, now, directory := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), time.Now(), t.TempDir()
	issueCertificate := func(subject, issuer string, startDay int) string {
		template := &x509.Certificate{
			SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: subject}, NotBefore: now.AddDate(0, 0, startDay), NotAfter: now.AddDate(0, 0, startDay+30),
		}
		encoded, err := x509.CreateCertificate(nil, template, &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}, key.Public(), key)
		require.NoError(t, err)
		return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
	}
	certificate := &deviceCertificate{certificatePath: filepath.Join(directory, "chain"), keyPath: filepath.Join(directory, "key")}
	certificate.current.Store(&tls.Certificate{})
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(certificate.keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	installChain := func(chain string) error {
		require.NoError(t, os.WriteFile(certificate.certificatePath, []byte(chain), 0o600))
		return certificate.reload()
	}
	leaf, intermediate := issueCertificate("leaf", "intermediate", -1), issueCertificate("intermediate", "root", -1)
	require.NoError(t, installChain(leaf+intermediate))
	for name, chain := range map[string]string{
		"truncated block":       leaf + intermediate[:len(intermediate)/2],
		"truncated first line":  leaf + intermediate[:3],
		"no intermediate":       leaf,
		"no new intermediate":   issueCertificate("leaf", "successor", -1),
		"previous intermediate": issueCertificate("leaf", "successor", -1) + intermediate,
		"expired leaf":          issueCertificate("leaf", "intermediate", -40) + intermediate,
		"future leaf":           issueCertificate("leaf", "intermediate", 1) + intermediate,
		"expired intermediate":  leaf + issueCertificate("intermediate", "root", -40),
	} {
		previous := certificate.current.Load()
		assert.Error(t, installChain(chain), name)
		assert.Same(t, previous, certificate.current.Load(), name)
	}
	require.NoError(t, installChain("comment\n"+leaf+intermediate+issueCertificate("root", "expired cross-signer", -40)+"comment\n"))
	require.Len(t, certificate.current.Load().Certificate, 3)
}
