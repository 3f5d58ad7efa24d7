package drive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

// A drive that starts with another cache directory would hide the unsent changes in its former one. The user's cache
// directory therefore records the state directory of each mount point, and that of the drive that last left the background service.

// removedDriveKey takes the place of a mount point.
const removedDriveKey = "removed"

func getRecordPath(key string) (string, error) {
	cache, err := os.UserCacheDir()
	digest := sha256.Sum256([]byte(key))
	return filepath.Join(cache, "tessera", "drives", fmt.Sprintf("%x", digest[:12])), err
}

// readStateDirectoryRecord returns "" if there is no record.
func readStateDirectoryRecord(key string) string {
	recordPath, err := getRecordPath(key)
	if err != nil {
		return ""
	}
	stateDirectory, _ := os.ReadFile(recordPath) // It is absent before the first mount.
	return string(stateDirectory)
}

func recordStateDirectory(key, stateDirectory string) error {
	recordPath, err := getRecordPath(key)
	if err != nil || readStateDirectoryRecord(key) == stateDirectory {
		return err
	}
	return errors.Join(atomicfile.CreateDirectory(filepath.Dir(recordPath), 0o700), atomicfile.WriteBytes(recordPath, 0o600, []byte(stateDirectory)))
}

// RecordRemoval keeps a new drive at any mount point from starting while the cache directory of config has unsent changes.
func RecordRemoval(config Config) error {
	stateDirectory, err := config.GetStateDirectory()
	if err != nil {
		return err
	}
	return recordStateDirectory(removedDriveKey, stateDirectory)
}

// checkFormerCaches fails if the drive at mountpoint changes to stateDirectory, and a former one may have unsent changes.
func checkFormerCaches(mountpoint, stateDirectory string) error {
	if readStateDirectoryRecord(mountpoint) == stateDirectory {
		return nil
	}
	for _, key := range []string{mountpoint, removedDriveKey} {
		if former := readStateDirectoryRecord(key); former != "" && former != stateDirectory && mayHaveUnsentChanges(former) {
			return fmt.Errorf("the former cache directory %s may have changes that are not sent; mount the drive with that --cache-directory until "+
				"\"tessera status --wait\" succeeds, or delete %s to discard them", filepath.Dir(former), former)
		}
	}
	return nil
}

// mayHaveUnsentChanges is false for a state directory that is absent, or that a running drive uses.
func mayHaveUnsentChanges(stateDirectory string) bool {
	entries, _ := os.ReadDir(filepath.Join(stateDirectory, namespacesName)) // The user may have deleted it.
	if len(entries) == 0 {
		return false
	}
	lock := flock.New(filepath.Join(stateDirectory, lockName))
	defer lock.Close()
	if isLocked, err := lock.TryLock(); err == nil && !isLocked {
		return false
	}
	for _, entry := range entries {
		backingDirectory := filepath.Join(stateDirectory, namespacesName, entry.Name())
		if !entry.IsDir() || syncer.IsIdle(backingDirectory) {
			continue
		}
		if report, err := syncer.GetStatus(context.Background(), backingDirectory); report.State != status.Synced && !errors.Is(err, syncer.ErrNotSynced) {
			return true
		}
	}
	return false
}
