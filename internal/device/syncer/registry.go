package syncer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/device/ipc"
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
		if err := addToRegistry(registry, s.directory.Path); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) == len(registries) {
		s.logger.Warn("other sync processes cannot find this directory, so they do not wait for entries that move into it", "error", errors.Join(failures...))
	}
}

// userName is the file in the state directory that names the user who last synced there. Two users of one computer have unrelated copies.
const userName = "user"

func readUser(rootPath string) string {
	user, _ := os.ReadFile(getStatePath(rootPath, userName)) // A directory without it may belong to any user.
	return string(user)
}

func (s *session) storeUser(user string) {
	if user == "" || user == s.user {
		return
	}
	if s.user = user; readUser(s.directory.Path) != user {
		_ = atomicfile.WriteBytes(s.directory.getStatePath(userName), 0o600, []byte(user)) // See readUser.
	}
}

func addToRegistry(registry, path string) error {
	filePath := filepath.Join(registry, formatRegistryName(path))
	if _, err := os.Stat(filePath); err == nil {
		return nil
	}
	return errors.Join(atomicfile.CreateDirectory(registry, 0o700), atomicfile.WriteBytes(filePath, 0o600, []byte(path)))
}

func readRegistry(registry string) (paths []string) {
	entries, _ := os.ReadDir(registry) // It may be absent, or another copy may be readable.
	for _, entry := range entries {
		if path, err := os.ReadFile(filepath.Join(registry, entry.Name())); err == nil && formatRegistryName(string(path)) == entry.Name() {
			paths = append(paths, string(path))
		}
	}
	return paths
}

// statusRegistry takes the place of a history ID. It has the directories and mount points that users name.
const statusRegistry = "status"

// RegisterForStatus makes ListRunningPaths return path while a process answers requests for it.
func RegisterForStatus(path string) {
	if registry, err := getCachedRegistry(statusRegistry); err == nil {
		_ = addToRegistry(registry, path) // "tessera status PATH" works without it.
	}
}

// ListRunningPaths returns what the processes with this user's cache directory are syncing.
func ListRunningPaths() []string {
	registry, err := getCachedRegistry(statusRegistry)
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(readRegistry(registry), func(path string) bool { return !ipc.IsListening(path) })
}

// ListRunningCopies returns the user of each directory that a running process keeps in sync with the history historyID, by path.
// It leaves out the backing directories of drives, and runs with --once.
func ListRunningCopies(historyID string) (users map[string]string) {
	users = map[string]string{}
	registeredPaths := listRegisteredPaths(historyID)
	for _, path := range ListRunningPaths() {
		if slices.Contains(registeredPaths, path) {
			users[path] = readUser(path)
		}
	}
	return users
}

func listRegisteredPaths(historyID string) (paths []string) {
	for _, registry := range listRegistries(historyID) {
		paths = append(paths, readRegistry(registry)...)
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
