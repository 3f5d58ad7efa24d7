package backup

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/gofrs/flock"
)

// lockCheckpoint excludes every other Download with the same Path until unlock is called or the process ends.
func (d *Download) lockCheckpoint() (unlock func(), err error) {
	path := d.GetCheckpointDirectory() + ".lock"
	lock := flock.New(path, flock.SetFlag(os.O_CREATE|os.O_RDWR)) // On NFS, an exclusive lock requires write access.
	isLocked, err := lock.TryLock()
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.ENOLCK) {
		return func() { _ = os.Remove(path) }, nil // A volume without locks must still accept backups.
	}
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	// The previous holder may have removed the file after this process opened it.
	lockedInfo, _ := lock.Stat()
	if currentInfo, _ := os.Stat(path); !isLocked || !os.SameFile(lockedInfo, currentInfo) {
		_ = lock.Close()
		return nil, fmt.Errorf("another backup to %s is running", d.Path)
	}
	return func() {
		err := os.Remove(path)
		if _ = lock.Close(); err != nil {
			_ = os.Remove(path) // Windows removes only a file that no process has open. A remaining file blocks nothing.
		}
	}, nil
}
