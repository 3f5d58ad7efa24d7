package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/transport/pki"
)

func saveNewAuthority(t *testing.T, directory string) *pki.Credentials {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	require.NoError(t, authority.Save(directory))
	return authority
}

func requireCredentials(t *testing.T, directory string, expected *pki.Credentials, description string) {
	actual, err := loadCredentials(directory, discardLogger)
	require.NoError(t, err, description)
	require.True(t, expected.Authority.Equal(actual.Authority) && expected.Certificate.Equal(actual.Certificate) && expected.Key.Equal(actual.Key), description)
}

func TestOneDamagedCopyOfTheCredentialsIsRestored(t *testing.T) {
	directory := t.TempDir()
	authority := saveNewAuthority(t, directory)
	requireCredentials(t, directory, authority, "first start")
	expectedFiles := readFiles(t, directory)
	for _, subdirectory := range []string{".", credentialsCopyName} {
		for damage := range iterateDamage(t, filepath.Join(directory, subdirectory, pki.SecretFileName), 17) {
			_, loadError := pki.Load(filepath.Join(directory, subdirectory))
			requireCredentials(t, directory, authority, damage)
			if loadError != nil { // A flip of a padding bit of base64 changes no decoded byte.
				require.Equal(t, expectedFiles, readFiles(t, directory), damage)
			}
		}
	}
}

func TestReplacedCredentialsReplaceTheirCopy(t *testing.T) {
	directory := t.TempDir()
	requireCredentials(t, directory, saveNewAuthority(t, directory), "first start")
	replacement := saveNewAuthority(t, directory)
	requireCredentials(t, directory, replacement, "after the replacement")
	require.NoError(t, os.Truncate(filepath.Join(directory, pki.SecretFileName), 0))
	requireCredentials(t, directory, replacement, "after the truncation")
}
