package syncer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/atomicfile"
	"github.com/tessera-drive/tessera/internal/syncer/names"
)

// formatVersion covers everything in the state directory.
const formatVersion = 1

// Entries of the state directory.
const (
	bindingName      = "binding.json"
	databaseName     = "state"
	processLockName  = "sync.lock"
	databaseLockName = "state.lock"
)

// ErrNotSynced means that a directory has no binding.
var ErrNotSynced = errors.New("not a synced directory")

// Binding ties a directory to a namespace. Its file also marks the root as present.
type Binding struct {
	FormatVersion int             `json:"format_version"`
	Namespace     api.NamespaceID `json:"namespace"`
	NamespaceName string          `json:"namespace_name"`
	ExcludedPaths []string        `json:"excluded_paths,omitempty"`
}

func getStatePath(directory, name string) string {
	return filepath.Join(directory, names.StateDirectory, name)
}

// ReadBinding returns the binding of directory, or an error that wraps ErrNotSynced.
func ReadBinding(directory string) (binding Binding, err error) {
	err = atomicfile.ReadVersionedJSON(getStatePath(directory, bindingName), formatVersion, &binding)
	if errors.Is(err, fs.ErrNotExist) {
		return binding, fmt.Errorf("%s is %w, or its volume is not mounted", directory, ErrNotSynced)
	}
	return binding, err
}

// ResolvePath returns the absolute form of path, with symlinks resolved as far as it exists.
func ResolvePath(path string) (string, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(absolutePath)
	if parent := filepath.Dir(absolutePath); errors.Is(err, fs.ErrNotExist) && parent != absolutePath {
		resolved, err = ResolvePath(parent)
		resolved = filepath.Join(resolved, filepath.Base(absolutePath))
	}
	return resolved, err
}

// FindRoot returns the synced directory that contains path, or else path itself, resolved.
func FindRoot(path string) (string, error) {
	path, err := ResolvePath(path)
	for directory := path; err == nil && directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
		if _, err := os.Stat(getStatePath(directory, bindingName)); err == nil {
			return directory, nil
		}
	}
	return path, err
}

// FindOverlappingRoot returns a synced directory above or beneath path, a result of ResolvePath, or "" if there is none.
// Nesting would publish one namespace in another, or copy a namespace into itself without end.
func FindOverlappingRoot(path string) (otherRoot string) {
	if root, err := FindRoot(path); err == nil && root != path {
		return root
	}
	// The scan reports unreadable directories.
	_ = filepath.WalkDir(path, func(entryPath string, entry fs.DirEntry, _ error) error {
		if entry == nil || !entry.IsDir() || entry.Name() != names.StateDirectory {
			return nil
		}
		if _, err := os.Stat(filepath.Join(entryPath, bindingName)); err == nil && filepath.Dir(entryPath) != path {
			otherRoot = filepath.Dir(entryPath)
			return fs.SkipAll
		}
		return fs.SkipDir
	})
	return otherRoot
}
