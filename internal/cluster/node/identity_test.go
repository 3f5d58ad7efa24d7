package node

import (
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	testIdentity  = identity{directoryFormatVersion, "cluster", "metadata-0", RoleMetadata}
	discardLogger = slog.New(slog.DiscardHandler)
	roleDataPaths = []string{"segments/1.seg", "state/MANIFEST", "raft-0.log", "raft-1.log"}
)

// iterateDamage deletes the file at path, and truncates it and flips a bit at every offset that is
// a multiple of stride. It yields a description after each change.
func iterateDamage(t *testing.T, path string, stride int) iter.Seq[string] {
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	return func(yield func(string) bool) {
		require.NoError(t, os.Remove(path))
		shouldContinue := yield("deleted")
		writeAndYield := func(content []byte, kind string, offset int) {
			require.NoError(t, os.WriteFile(path, content, 0o600))
			shouldContinue = shouldContinue && yield(fmt.Sprintf("%s at offset %d", kind, offset))
		}
		for offset := 0; offset < len(original); offset += stride {
			flipped := slices.Clone(original)
			flipped[offset] ^= 2
			writeAndYield(flipped, "bit flip", offset)
			writeAndYield(original[:offset], "truncation", offset)
		}
	}
}

func readFiles(t *testing.T, directory string) map[string]string {
	contents := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(directory, path))
		contents[path] = strings.TrimSpace(string(content))
		return err
	}))
	return contents
}

func createDataDirectory(t *testing.T, owner identity) string {
	directory := t.TempDir()
	require.NoError(t, claimDirectory(directory, owner, discardLogger))
	for _, path := range roleDataPaths {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, filepath.Dir(path)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, path), []byte(path), 0o600))
	}
	return directory
}

func TestOneDamagedIdentityRecordIsRestored(t *testing.T) {
	directory := createDataDirectory(t, testIdentity)
	expected := readFiles(t, directory)
	for _, name := range []string{IdentityFileName, testIdentity.formatMarkerName()} {
		for damage := range iterateDamage(t, filepath.Join(directory, name), 1) {
			require.NoError(t, claimDirectory(directory, testIdentity, discardLogger), "%s: %s", name, damage)
			require.Equal(t, expected, readFiles(t, directory), "%s: %s", name, damage)
		}
	}
}

func TestForeignDirectoryWithOneDamagedRecordIsRefusedUnchanged(t *testing.T) {
	for expectedMessage, owner := range map[string]identity{
		"has format version 99":               {99, "cluster", "metadata-0", RoleMetadata},
		"of cluster other, not":               {1, "other", "metadata-0", RoleMetadata},
		"belongs to metadata node metadata-2": {1, "cluster", "metadata-2", RoleMetadata}, // One bit from testIdentity.
		"belongs to storage node":             {1, "cluster", "metadata-0", RoleStorage},
	} {
		for _, name := range []string{IdentityFileName, owner.formatMarkerName()} {
			directory := createDataDirectory(t, owner)
			for damage := range iterateDamage(t, filepath.Join(directory, name), 1) {
				expected := readFiles(t, directory)
				require.ErrorContains(t, claimDirectory(directory, testIdentity, discardLogger), expectedMessage, "%s: %s", name, damage)
				require.Equal(t, expected, readFiles(t, directory), "%s: %s", name, damage)
			}
		}
	}
}

func TestDataWithoutAnIdentityIsQuarantinedIntact(t *testing.T) {
	directory := createDataDirectory(t, testIdentity)
	require.NoError(t, os.Remove(filepath.Join(directory, testIdentity.formatMarkerName())))
	require.NoError(t, os.Truncate(filepath.Join(directory, IdentityFileName), 0))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "lost+found"), 0o700))
	for range 2 {
		require.NoError(t, claimDirectory(directory, testIdentity, discardLogger))
	}
	names, err := listMatchingNames(directory, unidentifiedPattern)
	require.NoError(t, err)
	require.Len(t, names, 1)
	contents := readFiles(t, directory)
	for _, path := range roleDataPaths {
		require.NotContains(t, contents, path)
		require.Equal(t, path, contents[names[0]+"/"+path])
	}
	require.DirExists(t, filepath.Join(directory, "lost+found"))
}

func TestVersion1DirectoryIsUpgradedFromEitherRecord(t *testing.T) {
	old := testIdentity
	old.FormatVersion = 1
	// Removing no record is also the state before an upgrade; a renamed marker beside the old file is an interrupted one.
	for _, change := range []func(directory string) error{
		func(string) error { return nil },
		func(directory string) error { return os.Remove(filepath.Join(directory, IdentityFileName)) },
		func(directory string) error { return os.Remove(filepath.Join(directory, old.formatMarkerName())) },
		func(directory string) error {
			return os.Rename(filepath.Join(directory, old.formatMarkerName()), filepath.Join(directory, testIdentity.formatMarkerName()))
		},
	} {
		directory := t.TempDir()
		require.NoError(t, writeIdentity(directory, old))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "raft-1.log"), nil, 0o600))
		require.NoError(t, change(directory))
		require.NoError(t, claimDirectory(directory, testIdentity, slog.New(slog.DiscardHandler)))
		version, err := checkIdentityFile(directory, testIdentity)
		require.NoError(t, err)
		require.Equal(t, directoryFormatVersion, version)
		require.FileExists(t, filepath.Join(directory, testIdentity.formatMarkerName()))
		require.NoFileExists(t, filepath.Join(directory, old.formatMarkerName()))
		require.FileExists(t, filepath.Join(directory, "raft-1.log"))
	}
}
