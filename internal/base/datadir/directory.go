// Package datadir ties a node to the data directory that it opened, whatever happens to the path later.
package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
)

var (
	// ErrMoved means that the path of the data directory was renamed, deleted, unmounted or mounted over.
	ErrMoved = errors.New("is no longer the directory that the node opened; restart the node")
	// ErrFileReplaced means that a restart would not find a file's data at its path.
	ErrFileReplaced = errors.New("was deleted or replaced while it was open")
)

// Directory is an open data directory. Its methods are safe for concurrent use.
type Directory struct {
	path string
	// heldPath resolves to the open directory even if path does not.
	heldPath   string
	descriptor *os.File
	info       fs.FileInfo

	// diskMutex serializes the changes of the disk marker.
	diskMutex sync.Mutex
	disk      atomic.Pointer[DiskState]
}

// Open opens the existing directory at path.
func Open(path string) (*Directory, error) {
	descriptor, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := descriptor.Stat()
	if err != nil {
		return nil, errors.Join(err, descriptor.Close())
	}
	return &Directory{path: filepath.Clean(path), heldPath: getHeldPath(descriptor), descriptor: descriptor, info: info}, nil
}

// Close releases the descriptor. The filesystem of NewFS must not be used afterwards.
func (d *Directory) Close() error { return d.descriptor.Close() }

// CheckPath returns ErrMoved unless the directory is still at its path. A nil Directory always is.
func (d *Directory) CheckPath() error {
	if d == nil {
		return nil
	}
	return checkSameFile(d.path, d.info, ErrMoved)
}

// checkSameFile wraps mismatchError if path does not lead to the file of expected.
func checkSameFile(path string, expected fs.FileInfo, mismatchError error) error {
	actual, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(actual, expected) {
		return fmt.Errorf("%s %w", path, mismatchError)
	}
	return err
}

// resolvePath makes a path inside the directory independent of the directory's own path.
func (d *Directory) resolvePath(path string) string {
	relative, err := filepath.Rel(d.path, path)
	if err != nil || !filepath.IsLocal(relative) {
		return path
	}
	return filepath.Join(d.heldPath, relative)
}

// restoreErrorPath undoes resolvePath in err, for operators and for callers that compare the path.
func (d *Directory) restoreErrorPath(err error) error {
	if pathError, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		if relative, isInside := strings.CutPrefix(pathError.Path, d.heldPath); isInside {
			pathError.Path = filepath.Join(d.path, relative)
		}
	}
	return err
}
