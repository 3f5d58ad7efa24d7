package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

const mountFormatVersion = 2

// mountRecord describes the data directory at a node's last start. It is kept on another disk.
type mountRecord struct {
	FormatVersion int    `json:"format_version"`
	DataDirectory string `json:"data_directory"`
	MountPoint    string `json:"mount_point"`
	DiskID        uint64 `json:"disk_id,string"`
}

// CheckMounted fails if the filesystem that held the directory at path according to the file at
// recordPath is not mounted, unless the data was copied to the same path on another filesystem.
// A missing or damaged record proves nothing, and one of an unknown version is an error.
func CheckMounted(path, recordPath string) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	var record mountRecord
	if err := atomicfile.ReadVersionedJSON(recordPath, mountFormatVersion, &record); errors.Is(err, atomicfile.ErrUnsupportedFormat) {
		return err
	} else if err != nil || record.DataDirectory != path {
		return nil
	}
	if isMounted, err := isMountPoint(record.MountPoint); isMounted || err != nil {
		return err
	}
	if isSameDisk, err := hasDiskID(path, record.DiskID); isSameDisk || err != nil {
		return err
	}
	return fmt.Errorf("the disk of %s is not mounted at %s; mount it or its replacement, or delete %s to start without it", path, record.MountPoint, recordPath)
}

// RecordMount writes the record that CheckMounted reads at the next start.
func (d *Directory) RecordMount(recordPath string) error {
	path, err := filepath.Abs(d.path)
	if err != nil {
		return err
	}
	mountPoint, err := findMountPoint(path)
	if err != nil {
		return err
	}
	var previous mountRecord
	record := mountRecord{FormatVersion: mountFormatVersion, DataDirectory: path, MountPoint: mountPoint, DiskID: d.GetState().ID}
	if atomicfile.ReadJSON(recordPath, &previous) == nil && previous == record {
		return nil
	}
	return atomicfile.WriteJSON(recordPath, record)
}

// findMountPoint returns the innermost mount point that contains the absolute path.
func findMountPoint(path string) (string, error) {
	path, err := filepath.EvalSymlinks(path)
	for ; err == nil; path = filepath.Dir(path) {
		var isMounted bool
		if isMounted, err = isMountPoint(path); isMounted {
			break
		}
	}
	return path, err
}

func isMountPoint(path string) (bool, error) {
	if path == filepath.Dir(path) {
		return true, nil
	}
	isMounted, err := isMountRoot(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return isMounted, err
}
