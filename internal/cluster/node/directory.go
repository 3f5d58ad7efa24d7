package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

const (
	lockFileName       = "node.lock"
	unidentifiedPrefix = "unidentified-"
)

var (
	// roleDataPattern matches every entry of a data directory that a role reads.
	roleDataPattern     = regexp.MustCompile(`^(segments|state|raft-\d+\.log)$`)
	unidentifiedPattern = regexp.MustCompile(`^` + unidentifiedPrefix)
)

// LockDirectory creates directory if necessary and excludes other processes until the result is closed.
func LockDirectory(directory string) (io.Closer, error) {
	if err := atomicfile.CreateDirectory(directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("directory %s is in use by another process, or cannot be locked: %w", directory, err)
	}
	return lock, nil
}

// listMatchingNames differs from filepath.Glob in that it reports I/O errors.
func listMatchingNames(directory string, pattern *regexp.Regexp) (names []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if pattern.MatchString(entry.Name()) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// quarantineRoleData durably moves any replicas and segments in directory to a new subdirectory,
// so that the node rejoins as with an empty disk. Nothing deletes that subdirectory.
func quarantineRoleData(directory string) error {
	names, err := listMatchingNames(directory, roleDataPattern)
	if err != nil || len(names) == 0 {
		return err
	}
	destination, err := os.MkdirTemp(directory, unidentifiedPrefix)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := os.Rename(filepath.Join(directory, name), filepath.Join(destination, name)); err != nil {
			return err
		}
	}
	return errors.Join(atomicfile.SyncDirectory(destination), atomicfile.SyncDirectory(directory))
}

// listQuarantineAlarms returns one message for each subdirectory that quarantineRoleData has created.
func listQuarantineAlarms(directory string) (alarms []string, err error) {
	names, err := listMatchingNames(directory, unidentifiedPattern)
	for _, name := range names {
		alarms = append(alarms, fmt.Sprintf("data without an identity was moved to %s; if tessera fsck passes, delete it and restart the node, and otherwise see \"Damaged files\" in the runbook", filepath.Join(directory, name)))
	}
	return alarms, err
}
