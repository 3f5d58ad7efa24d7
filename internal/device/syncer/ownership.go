package syncer

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// A copy of a synced directory's contents includes its binding. A command that names the namespace compares the binding with its
// argument. The background service and the commands on local paths name none, so they accept only the directory's own binding.

// ErrCopiedBinding means that the binding in a directory belongs to another one.
var ErrCopiedBinding = errors.New("was copied from a directory")

// getFirstRootID returns the remote directory to which the user bound the directory, or api.RootID. A cluster restore does not change it.
func (b Binding) getFirstRootID() api.FileID { return cmp.Or(b.FirstRootID, b.RootID, api.RootID) }

// getDirectoryIdentity returns 0 if the identity of the directory at path is unknown or may change.
func getDirectoryIdentity(path string) uint64 {
	if info, err := statDirectory(path); err == nil && !info.HasWeakIdentity {
		return info.Identity
	}
	return 0
}

// ReadOwnBinding is ReadBinding that fails if the binding was copied from a directory with another namespace or remote path.
func ReadOwnBinding(path string) (Binding, error) { return Directory{Path: path}.readOwnBinding() }

// readOwnBinding accepts a binding that was written in this directory, or that names what was last synced at its path, as after a restore from a backup.
func (d Directory) readOwnBinding() (Binding, error) {
	binding, err := ReadBinding(d.Path)
	identity := getDirectoryIdentity(d.Path)
	if err != nil || identity != 0 && identity == binding.DirectoryIdentity {
		return binding, err
	}
	isOwn := identity == 0 || binding.DirectoryIdentity == 0
	if record, isFound := d.findVolumeRecord(); isFound && record.RootID != 0 {
		isOwn = record.Namespace == binding.Namespace && record.RootID == binding.getFirstRootID()
	}
	if isOwn {
		return binding, nil
	}
	return Binding{}, fmt.Errorf("%s %w that is synced with %s; to sync this one with that too, run \"tessera sync\" for it; "+
		"otherwise delete that %s first, which deletes no file", d.getStatePath(""), ErrCopiedBinding, binding.FormatRemote(), names.StateDirectory)
}

func (d Directory) findVolumeRecord() (volumeRecord, bool) {
	for _, registry := range listRegistries(volumeRegistry) {
		for _, path := range []string{d.Path, d.GivenPath} {
			if record, isStored := readVolumeRecord(filepath.Join(registry, formatRegistryName(path))); isStored {
				return record, true
			}
		}
	}
	return volumeRecord{}, false
}
