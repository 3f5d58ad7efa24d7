package datadir

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

// VolumeRecords is a directory with a file for each mount point beneath which a command has written.
// It tells an unmounted volume from a new, empty directory.
type VolumeRecords string

func (r VolumeRecords) getRecordPath(mountPoint string) string {
	return filepath.Join(string(r), fmt.Sprintf("%.16x", sha256.Sum256([]byte(mountPoint))))
}

// resolveExistingAncestor returns the longest prefix of path that exists, as an absolute path without symlinks, and the remainder.
func resolveExistingAncestor(path string) (ancestor, remainder string, err error) {
	for path, err = filepath.Abs(path); err == nil; path, remainder = filepath.Dir(path), filepath.Join(filepath.Base(path), remainder) {
		if ancestor, err := filepath.EvalSymlinks(path); !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
			return ancestor, remainder, err
		}
	}
	return "", "", err
}

// CheckMounted fails if path, which need not exist, is at or beneath a recorded mount point, or one of configuredMountPoints, that has no volume now.
func (r VolumeRecords) CheckMounted(path string, configuredMountPoints ...string) error {
	ancestor, remainder, err := resolveExistingAncestor(path)
	for current := filepath.Join(ancestor, remainder); err == nil; current = filepath.Dir(current) {
		var isMounted bool
		if isMounted, err = isMountPoint(current); isMounted {
			break
		}
		if _, recordError := os.Stat(r.getRecordPath(current)); err == nil && recordError == nil {
			return fmt.Errorf("no volume is mounted at %s; mount it, or delete %s to write to the disk beneath it", current, r.getRecordPath(current))
		}
		if err == nil && slices.Contains(configuredMountPoints, current) {
			return fmt.Errorf("no volume is mounted at %s, which this host configures as a mount point; mount it, or use another directory", current)
		}
	}
	return err
}

// AddVolume records the mount point of path, which need not exist.
func (r VolumeRecords) AddVolume(path string) error {
	ancestor, _, err := resolveExistingAncestor(path)
	if err != nil {
		return err
	}
	mountPoint, err := findMountPoint(ancestor)
	if err != nil {
		return err
	}
	if _, err := os.Stat(r.getRecordPath(mountPoint)); err == nil {
		return nil
	}
	if err := atomicfile.CreateDirectory(string(r), 0o700); err != nil {
		return err
	}
	return atomicfile.WriteBytes(r.getRecordPath(mountPoint), 0o600, []byte(mountPoint+"\n"))
}
