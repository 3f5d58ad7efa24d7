package syncer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

// The registry tells the sync processes of one user about each other's directories, also while they are stopped.
// It has a directory for each history of a cluster, and in it a file with the path of each synced directory.

func formatRegistryName(text string) string {
	digest := sha256.Sum256([]byte(text))
	return fmt.Sprintf("%x", digest[:12])
}

func getCachedRegistry(historyID string) (string, error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "tessera", "directories", formatRegistryName(historyID)), err
}

// listRegistries returns the usable copies of the registry. That in the cache directory
// survives a reboot, and the temporary one is shared by processes that have different home directories.
func listRegistries(historyID string) (registries []string) {
	if registry, err := getCachedRegistry(historyID); err == nil {
		registries = append(registries, registry)
	}
	temporary := filepath.Join(os.TempDir(), fmt.Sprint("tessera-directories-", os.Getuid()))
	_ = os.Mkdir(temporary, 0o700) // It usually exists.
	if info, err := os.Lstat(temporary); err == nil && info.IsDir() && isOwnedByUser(info) {
		registries = append(registries, filepath.Join(temporary, formatRegistryName(historyID)))
	}
	return registries
}

func (s *session) updateRegistration(historyID string) {
	if s.historyID == historyID {
		return
	}
	s.historyID = historyID
	var failures []error
	registries := listRegistries(historyID)
	for _, registry := range registries {
		filePath := filepath.Join(registry, formatRegistryName(s.directory.Path))
		if _, err := os.Stat(filePath); err == nil {
			continue
		}
		if err := errors.Join(atomicfile.CreateDirectory(registry, 0o700), atomicfile.WriteBytes(filePath, 0o600, []byte(s.directory.Path))); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) == len(registries) {
		s.logger.Warn("other sync processes cannot find this directory, so they do not wait for entries that move into it", "error", errors.Join(failures...))
	}
}

func listRegisteredPaths(historyID string) (paths []string) {
	for _, registry := range listRegistries(historyID) {
		entries, _ := os.ReadDir(registry) // The other copy may be readable.
		for _, entry := range entries {
			if path, err := os.ReadFile(filepath.Join(registry, entry.Name())); err == nil && formatRegistryName(string(path)) == entry.Name() {
				paths = append(paths, string(path))
			}
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
