package memfs

import "github.com/tessera-drive/tessera/internal/device/localfs"

// CopyAttributes implements localfs.Filesystem.
func (f FS) CopyAttributes(stagedPath, previousPath string) error {
	return localfs.CopyPermissions(f, stagedPath, previousPath)
}

// HidesMappedWrites implements localfs.Filesystem. Files cannot be mapped.
func (FS) HidesMappedWrites(string) bool { return false }

// InheritAttributes implements localfs.Filesystem. Directories have nothing to inherit.
func (FS) InheritAttributes(_, _ string) error { return nil }

// WatchWrites implements localfs.Filesystem, as on a platform that reports no writes.
func (FS) WatchWrites([]string) localfs.WriteWatch { return localfs.EmptyWriteWatch{} }
