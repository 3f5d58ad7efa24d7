package drive

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/device/drive/fusefs"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

func listMountpoints() ([]string, error) { return fusefs.ListMountpoints() }

// RemoveStaleMount unmounts what a drive that has ended left at path.
func RemoveStaleMount(path string) error {
	mountpoints, err := listMountpoints()
	for _, mountpoint := range mountpoints {
		// The path of a stale mount cannot be resolved, but the error names it.
		resolvedPath, resolveErr := syncer.ResolvePath(path)
		if pathErr, isPathError := errors.AsType[*fs.PathError](resolveErr); isPathError {
			resolvedPath = pathErr.Path
		}
		if resolvedPath == mountpoint {
			return fusefs.RemoveStaleMount(mountpoint)
		}
	}
	return err
}

// resolveDirectories returns the absolute mount point and state directory of config, or an error if either is unusable. It creates nothing.
func resolveDirectories(config Config) (mountpoint, stateDirectory string, err error) {
	if err := RemoveStaleMount(config.Mountpoint); err != nil {
		return "", "", err
	}
	if stateDirectory, err = config.GetStateDirectory(); err != nil {
		return "", "", err
	}
	for _, path := range []*string{&config.Mountpoint, &stateDirectory} {
		if *path, err = syncer.ResolvePath(*path); err != nil {
			return "", "", err
		} else if other, isOnDrive := FindLocation(*path); isOnDrive && other.Path == "" {
			return "", "", fmt.Errorf("a drive is already mounted at %s", other.Mountpoint)
		} else if isOnDrive {
			return "", "", fmt.Errorf("%s is on the drive at %s, expected a local directory", *path, other.Mountpoint)
		} else if root, _ := syncer.FindRoot(*path); root != *path {
			return "", "", fmt.Errorf("%s is in the synced directory %s, which would upload its content", *path, root)
		}
	}
	mountpoint = config.Mountpoint
	if syncer.ContainsPath(stateDirectory, mountpoint) || syncer.ContainsPath(mountpoint, stateDirectory) {
		return "", "", fmt.Errorf("the mount point %s and the cache directory %s overlap", mountpoint, stateDirectory)
	}
	entries, err := os.ReadDir(mountpoint)
	if entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == "lost+found" }); len(entries) > 0 {
		return "", "", fmt.Errorf("the mount point %s is not empty, and the drive would hide %q", mountpoint, entries[0].Name())
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", "", fmt.Errorf("the mount point must be an empty directory: %w", err)
	}
	return mountpoint, stateDirectory, checkFormerCaches(mountpoint, stateDirectory)
}

// lockName is in the state directory.
const lockName = "lock"

// lockStateDirectory creates directory, and excludes other drives until the result is closed.
func lockStateDirectory(directory string) (*flock.Flock, error) {
	if err := atomicfile.CreateDirectory(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create the cache directory: %w", err)
	}
	lock := flock.New(filepath.Join(directory, lockName))
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = fmt.Errorf("the cache directory %s is in use by another drive; a second drive needs its own --cache-directory", directory)
	}
	return lock, err
}
