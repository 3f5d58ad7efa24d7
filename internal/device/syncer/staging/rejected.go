package staging

import (
	"path"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// RejectFile moves a file out of the synced tree, into the directory of rejected versions called label, which it returns.
func (a Area) RejectFile(filePath, label string) (directory string, err error) {
	directory = path.Join(a.VolumePath, names.StateDirectory, "rejected", label)
	if err := localfs.MakeDirectories(a.Filesystem, path.Join(directory, path.Dir(filePath))); err != nil {
		return "", err
	}
	return directory, a.Filesystem.Rename(filePath, path.Join(directory, filePath))
}
