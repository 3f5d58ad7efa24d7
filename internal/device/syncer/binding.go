package syncer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/status"
)

// formatVersion covers everything in the state directory. Versions 2 to 6 only add fields, keys and files, so an earlier one opens as it is.
const formatVersion = 6

// Entries of the state directory.
const (
	bindingName      = names.BindingName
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
	// NamespaceName is the name by which the user named the namespace, and LatestName the one that it had at the last connection.
	NamespaceName string `json:"namespace_name"`
	LatestName    string `json:"latest_name,omitempty"`
	// RootID is the synced directory of the namespace, or 0 for all of it. RootPath is the path by which the user named it.
	RootID   api.FileID `json:"root_id,omitempty"`
	RootPath string     `json:"root_path,omitempty"`
	// FirstRootID is the first RootID, if a cluster restore has replaced that.
	FirstRootID api.FileID `json:"first_root_id,omitempty"`
	// DirectoryIdentity is getDirectoryIdentity of the directory in which the binding was written.
	DirectoryIdentity uint64 `json:"directory_identity,omitempty"`
	Selection
}

// FormatRemote returns the NAMESPACE[:PATH] with which the user bound the directory.
func (b Binding) FormatRemote() string {
	return strings.TrimSuffix(b.NamespaceName+":"+b.RootPath, ":")
}

func (b Binding) getLatestName() string { return cmp.Or(b.LatestName, b.NamespaceName) }

// describeRemote completes a report of the engine, which knows no name, and a path only after a connection.
func (b Binding) describeRemote(report *status.Report) {
	report.NamespaceName, report.RemotePath = b.getLatestName(), cmp.Or(report.RemotePath, b.RootPath)
}

// FindRemoteRoot returns the current path of the synced directory in its namespace. That of the root is empty.
func (b Binding) FindRemoteRoot(ctx context.Context, sdk *client.Client) (string, error) {
	if b.RootID == 0 {
		return "", nil
	}
	root, err := sdk.Stat(ctx, b.Namespace, client.Query{FileID: b.RootID})
	return root.Path, err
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
	if _, isDamaged := errors.AsType[*json.SyntaxError](err); isDamaged {
		return Binding{}, fmt.Errorf("%s is %w until sync is started again: %w", directory, ErrNotSynced, err)
	}
	return binding, err
}

func writeBinding(directory Directory) error {
	directory.FormatVersion, directory.DirectoryIdentity = formatVersion, getDirectoryIdentity(directory.Path)
	return atomicfile.WriteJSON(directory.getStatePath(bindingName), directory.Binding)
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

// ContainsPath reports whether path is directory or is beneath it. It resolves no symlinks.
func ContainsPath(directory, path string) bool {
	relativePath, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relativePath)
}
