package pki

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzLoadDetectsDamage replaces a range of a valid file, which differs in each process.
func FuzzLoadDetectsDamage(f *testing.F) {
	directory := f.TempDir()
	path := filepath.Join(directory, SecretFileName)
	require.NoError(f, CreateAuthority(directory))
	expected, err := Load(directory)
	require.NoError(f, err)
	valid, err := os.ReadFile(path)
	require.NoError(f, err)
	f.Add(uint16(100), uint16(1), []byte("A"))
	f.Fuzz(func(t *testing.T, offset, length uint16, replacement []byte) {
		start := int(offset) % len(valid)
		damaged := slices.Concat(valid[:start], replacement, valid[min(start+int(length), len(valid)):])
		require.NoError(t, errors.Join(os.Remove(path), os.WriteFile(path, damaged, 0o600)))
		if actual, err := Load(directory); err == nil {
			require.Equal(t, expected, actual)
		}
	})
}
