package syncer

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// A name on the drive may pass from one namespace to another, and an application then saves into the second what it has loaded from the first.
// The former directories of a namespace hold the files of those others. The drive stores them in a synced directory to which it links.

const (
	formerDirectoriesName          = "former-directories.json"
	formerDirectoriesFormatVersion = 1
	// formerFileTimeout bounds the wait of an engine for the volume of another directory.
	formerFileTimeout = time.Second
)

type formerDirectories struct {
	FormatVersion int      `json:"format_version"`
	Paths         []string `json:"paths"`
}

func readFormerDirectories(rootPath string) []string {
	var stored formerDirectories
	_ = atomicfile.ReadVersionedJSON(getStatePath(rootPath, formerDirectoriesName), formerDirectoriesFormatVersion, &stored) // It is usually absent, and the drive replaces a damaged one.
	return stored.Paths
}

// StoreFormerDirectories adds paths to the former directories of the synced directory rootPath.
func StoreFormerDirectories(rootPath string, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	storedPaths := readFormerDirectories(rootPath)
	if paths = slices.Compact(slices.Sorted(slices.Values(slices.Concat(storedPaths, paths)))); slices.Equal(paths, storedPaths) {
		return nil
	}
	return atomicfile.WriteJSON(getStatePath(rootPath, formerDirectoriesName), formerDirectories{formerDirectoriesFormatVersion, paths})
}

// HasFileInAny reports whether one of directories has an entry at filePath. An error or a timeout counts as an entry.
func HasFileInAny(directories []string, filePath string) bool {
	if len(directories) == 0 {
		return false
	}
	result := make(chan bool, 1)
	go func() {
		result <- slices.ContainsFunc(directories, func(directory string) bool {
			_, err := os.Lstat(filepath.Join(directory, filePath))
			return !localfs.IsAbsent(err)
		})
	}()
	select {
	case hasFile := <-result:
		return hasFile
	case <-time.After(formerFileTimeout):
		return true
	}
}
