package staging

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"github.com/tessera-drive/tessera/internal/syncer/localfs"
	"github.com/tessera-drive/tessera/internal/syncer/names"
)

// keepEntry moves an entry with unsynced changes back into the synced directory, beside originalPath if possible.
func (a Area) keepEntry(swapPath, originalPath string) error {
	directory := path.Dir(originalPath)
	for attempt := 1; ; attempt++ {
		name := names.AddLabel(path.Base(originalPath), fmt.Sprintf("recovered %d", attempt))
		switch err := a.Filesystem.Rename(swapPath, localfs.JoinPath(directory, name)); {
		case err == nil:
			return a.Filesystem.SyncDirectory(directory)
		case errors.Is(err, fs.ErrExist):
		case directory != a.VolumePath:
			directory = a.VolumePath
		default:
			return err
		}
	}
}

func (a Area) listEntries() ([]localfs.Info, error) {
	entries, err := a.Filesystem.ReadDirectory(a.getDirectory())
	if localfs.IsAbsent(err) {
		return nil, nil
	}
	return entries, err
}

// RecoverDisplaced examines the entries that a crash left displaced. It removes those
// that are unchanged, moves the others to the root of the volume, and returns their original names.
func (a Area) RecoverDisplaced() (recoveredNames []string, err error) {
	entries, err := a.listEntries()
	for _, entry := range entries {
		fields := strings.SplitN(entry.Name, "-", 4)
		if !strings.HasPrefix(entry.Name, swapPrefix) || len(fields) != 4 {
			continue
		}
		swapPath := a.getDirectory() + "/" + entry.Name
		snapshot, snapshotErr := a.TakeSnapshot(swapPath)
		if checksum := fmt.Sprintf("%x", snapshot.ComputeChecksum()); snapshotErr == nil && (checksum == fields[1] || checksum == fields[2]) {
			err = errors.Join(err, a.discardEntry(swapPath, snapshot))
			continue
		}
		err = errors.Join(err, a.keepEntry(swapPath, localfs.JoinPath(a.VolumePath, fields[3])))
		recoveredNames = append(recoveredNames, fields[3])
	}
	return recoveredNames, err
}

// RemoveDownloads removes all temporary files of downloads. None may be in progress.
func (a Area) RemoveDownloads() error {
	entries, err := a.listEntries()
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name, swapPrefix) {
			err = errors.Join(err, a.removeRecursively(a.getDirectory()+"/"+entry.Name))
		}
	}
	return err
}
