package localfs

import (
	"errors"
	"io/fs"
)

// keepExecutableBit returns previous, with the executable bit of staged, which is synced.
func keepExecutableBit(previous, staged fs.FileMode) fs.FileMode {
	if previous&0o100 == staged&0o100 {
		return previous
	}
	return ApplyExecutableBit(previous, staged&0o100 != 0)
}

// CopyPermissions implements Filesystem.CopyAttributes where the permissions of files are the only attributes.
func CopyPermissions(filesystem Filesystem, stagedPath, previousPath string) error {
	staged, stagedErr := filesystem.Stat(stagedPath)
	previous, previousErr := filesystem.Stat(previousPath)
	if err := errors.Join(stagedErr, previousErr); err != nil || staged.Kind != KindFile || filesystem.Traits().LacksExecutableBit {
		return err
	}
	return filesystem.SetPermissions(stagedPath, keepExecutableBit(previous.Permissions, staged.Permissions))
}

func (p *portableRoot) CopyAttributes(stagedPath, previousPath string) error {
	return CopyPermissions(p, stagedPath, previousPath)
}

func (p *portableRoot) InheritAttributes(_, _ string) error { return nil }
