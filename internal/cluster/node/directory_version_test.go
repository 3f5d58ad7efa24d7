package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestDirectoryVersionRisesOnlyOnRequest(t *testing.T) {
	for _, lostName := range []string{"", IdentityFileName, testIdentity.formatMarkerName()} {
		directory, base := t.TempDir(), testIdentity
		base.FormatVersion = api.BaseClusterVersion
		requireClaimedVersion := func(expected identity) *DirectoryVersion {
			version := new(DirectoryVersion)
			require.NoError(t, version.claim(directory, testIdentity, slog.New(slog.DiscardHandler)))
			require.EqualValues(t, expected.FormatVersion, version.Get())
			markers, err := listMatchingNames(directory, markerPattern)
			require.NoError(t, err)
			require.Equal(t, []string{expected.formatMarkerName()}, markers)
			fileVersion, err := checkIdentityFile(directory, expected)
			require.NoError(t, err)
			require.Equal(t, expected.FormatVersion, fileVersion)
			return version
		}
		requireClaimedVersion(base)
		require.NoError(t, requireClaimedVersion(base).Raise(api.LatestClusterVersion))
		if lostName != "" {
			require.NoError(t, os.Remove(filepath.Join(directory, lostName)))
		}
		require.Error(t, requireClaimedVersion(testIdentity).Raise(api.LatestClusterVersion+1))
	}
}

func TestDirectoryWithoutIdentityIsNotRaised(t *testing.T) {
	directory := t.TempDir()
	var version DirectoryVersion
	require.NoError(t, version.claim(directory, testIdentity, slog.New(slog.DiscardHandler)))
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.ErrorContains(t, version.Raise(api.LatestClusterVersion), "no identity record")
	require.EqualValues(t, api.BaseClusterVersion, version.Get())
	require.Empty(t, readFiles(t, directory))
}
