package localfs

import (
	"errors"

	"golang.org/x/sys/unix"
)

// canExchange reports whether RENAME_EXCHANGE is safe to try in the staging directory at directoryPath.
// A FUSE driver may ignore the flag and overwrite the target, as exfat-fuse 1.4.0 does.
func (l *linuxRoot) canExchange(directoryPath string) bool {
	if volume, err := l.statVolume(directoryPath); err == nil && volume.Type != unix.FUSE_SUPER_MAGIC {
		return true
	}
	return l.probeExchange(directoryPath, unix.RENAME_EXCHANGE) == nil
}

// probeExchange renames one new file to another with flags, and fails unless both remain.
// It checks that by removing them, because the kernel would answer a stat from its cache.
func (l *linuxRoot) probeExchange(directoryPath string, flags uint) (err error) {
	probePaths := [...]string{JoinPath(directoryPath, "exchange-probe-0"), JoinPath(directoryPath, "exchange-probe-1")}
	for _, probePath := range probePaths {
		file, openErr := l.OpenWritable(probePath)
		if err = errors.Join(err, openErr); openErr == nil {
			err = errors.Join(err, file.Close())
		}
	}
	return errors.Join(err, l.renameWithFlags(probePaths[0], probePaths[1], flags), l.RemoveFile(probePaths[0]), l.RemoveFile(probePaths[1]))
}
