package exporter

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// Sync and import ignore names.StateDirectory at any depth, so they never upload a partial file.
const (
	stagingDirectory = names.StateDirectory + "/get"
	lockPath         = names.StateDirectory + "/get.lock"
	// probePath is created by localfs.OpenRoot.
	probePath = names.StateDirectory + "/probe"
)

// destination is a local directory that no other export uses.
type destination struct {
	root localfs.Root
	lock *flock.Flock
}

func openDestination(directory string, hasWindowsNames bool) (*destination, error) {
	statePath := filepath.Join(directory, names.StateDirectory)
	if info, err := os.Lstat(statePath); err == nil && !info.IsDir() {
		return nil, fmt.Errorf("%s is not a directory, and its name is needed for partial files", statePath)
	}
	if err := os.MkdirAll(statePath, 0o777); err != nil {
		return nil, err
	}
	root, err := localfs.OpenRoot(directory, hasWindowsNames)
	if err != nil {
		return nil, err
	}
	target := &destination{root: root, lock: flock.New(filepath.Join(directory, lockPath), flock.SetFlag(os.O_RDWR))}
	if err := target.acquireLock(directory); err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return target, nil
}

func (d *destination) acquireLock(directory string) error {
	file, err := d.root.OpenWritable(lockPath) // Unlike flock, it follows no symlink.
	if err != nil {
		return err
	}
	if err := file.Close(); err != nil {
		return err
	}
	isLocked, err := d.lock.TryLock()
	if err == nil && !isLocked {
		return fmt.Errorf("another process is downloading into %s", directory)
	}
	return err
}

func (d *destination) removePartialFiles() error {
	entries, err := d.root.ReadDirectory(stagingDirectory)
	if localfs.IsAbsent(err) {
		return nil
	}
	for _, partial := range entries {
		err = errors.Join(err, d.root.RemoveFile(localfs.JoinPath(stagingDirectory, partial.Name)))
	}
	return err
}

// close removes the state directory, unless it has partial files or belongs to sync. It ignores errors, because leftovers are harmless.
func (d *destination) close() {
	_ = d.root.RemoveDirectory(stagingDirectory)
	_ = d.lock.Close()
	_ = d.root.RemoveFile(lockPath)
	if entries, _ := d.root.ReadDirectory(names.StateDirectory); len(entries) <= 1 {
		_ = d.root.RemoveFile(probePath)
		_ = d.root.RemoveDirectory(names.StateDirectory)
	}
	_ = d.root.Close()
}
