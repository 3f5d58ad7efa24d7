package drive

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// An eviction writes a stub and the state before it frees anything. So the drive keeps a file on a volume that is nearly full, and deletes it when an engine needs the space.

const (
	ballastName = "ballast"
	// The ballast takes 1/ballastDivisor of the volume, and at most maxBallastSize.
	maxBallastSize, ballastDivisor = 8 << 20, 32
	// It is created while the free space is below ballastThreshold, and at least minFreeBallasts times its size.
	ballastThreshold, minFreeBallasts = 1 << 30, 4
)

// adjustBallast follows adjustCacheSize.
func (d *drive) adjustBallast() {
	usage, err := vfs.Default.GetDiskUsage(d.stateDirectory)
	size, ballastPath := min(maxBallastSize, usage.TotalBytes/ballastDivisor), filepath.Join(d.stateDirectory, ballastName)
	switch {
	case err != nil || usage.AvailBytes >= ballastThreshold:
	case usage.AvailBytes >= minFreeBallasts*size:
		if _, err := os.Lstat(ballastPath); err != nil && allocateFile(ballastPath, int64(size)) != nil {
			_ = os.Remove(ballastPath) // The next call tries again.
		}
	case usage.AvailBytes < size && d.needsSpace():
		_ = os.Remove(ballastPath) // It is absent after the first call.
	}
}

// needsSpace reports whether an engine cannot write its state, or is evicting.
func (d *drive) needsSpace() bool {
	for _, candidate := range d.catalog.getNamespaces() {
		if candidate.GetStallError() != nil {
			return true
		}
	}
	return d.budget.IsEvicting()
}

func allocateFile(path string, size int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(unix.Fallocate(int(file.Fd()), 0, 0, size), file.Close())
}
