package pki

import (
	"crypto/x509"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAuthorityIsNeverOverwritten(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, CreateAuthority(directory))
	require.ErrorIs(t, CreateAuthority(directory), os.ErrExist)
}

func TestNodeCertificateIsValidUnderClockSkew(t *testing.T) {
	authority, err := NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueNodeCredentials("gateway-0", "gateway", []string{"drive.example"})
	require.NoError(t, err)
	for _, years := range []int{-40, 400} {
		_, err := credentials.Certificate.Verify(x509.VerifyOptions{
			Roots: credentials.NewPeerTLSConfig().RootCAs, DNSName: "drive.example", CurrentTime: time.Now().AddDate(years, 0, 0),
		})
		require.NoError(t, err)
	}
}

func FuzzParseJoinToken(f *testing.F) {
	authority, err := NewAuthority()
	require.NoError(f, err)
	token, err := authority.IssueJoinToken(time.Now())
	require.NoError(f, err)
	f.Add(token + "\r\n")
	f.Fuzz(func(t *testing.T, token string) {
		if credentials, err := ParseJoinToken(token); err == nil {
			_, err := credentials.encodeJoinToken()
			require.NoError(t, err)
		}
	})
}
