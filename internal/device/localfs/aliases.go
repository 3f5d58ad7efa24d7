package localfs

import (
	"io/fs"
	"path"
	"strings"
	"sync"
)

// AliasedFilesystem shows some entries of a Filesystem under other names, without renaming them.
type AliasedFilesystem struct {
	inner Filesystem

	mutex sync.RWMutex
	// swappedNames maps the shown path of an alias to the real name, and that of the real name to the alias.
	swappedNames map[string]string
}

// NewAliasedFilesystem returns inner with no alias.
func NewAliasedFilesystem(inner Filesystem) *AliasedFilesystem {
	return &AliasedFilesystem{inner: inner, swappedNames: map[string]string{}}
}

// AddAlias shows the entry name of the directory at directoryPath as alias, which must be absent.
func (a *AliasedFilesystem) AddAlias(directoryPath, name, alias string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.swappedNames[JoinPath(directoryPath, name)], a.swappedNames[JoinPath(directoryPath, alias)] = alias, name
}

func (a *AliasedFilesystem) swapName(directoryPath, name string) string {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	if len(a.swappedNames) > 0 {
		if swapped, isSwapped := a.swappedNames[JoinPath(directoryPath, name)]; isSwapped {
			return swapped
		}
	}
	return name
}

func (a *AliasedFilesystem) resolvePath(shownPath string) string {
	components, directoryPath := strings.Split(shownPath, "/"), "."
	for index, name := range components {
		components[index], directoryPath = a.swapName(directoryPath, name), JoinPath(directoryPath, name)
	}
	return strings.Join(components, "/")
}

// Traits implements Filesystem.
func (a *AliasedFilesystem) Traits() Traits { return a.inner.Traits() }

// Stat implements Filesystem.
func (a *AliasedFilesystem) Stat(entryPath string) (Info, error) {
	info, err := a.inner.Stat(a.resolvePath(entryPath))
	info.Name = path.Base(entryPath)
	return info, err
}

// ReadDirectory implements Filesystem.
func (a *AliasedFilesystem) ReadDirectory(directoryPath string) ([]Info, error) {
	entries, err := a.inner.ReadDirectory(a.resolvePath(directoryPath))
	for index := range entries {
		entries[index].Name = a.swapName(directoryPath, entries[index].Name)
	}
	return entries, err
}

// ReadLink implements Filesystem.
func (a *AliasedFilesystem) ReadLink(linkPath string) (string, error) {
	return a.inner.ReadLink(a.resolvePath(linkPath))
}

// Open implements Filesystem.
func (a *AliasedFilesystem) Open(filePath string) (File, error) {
	return a.inner.Open(a.resolvePath(filePath))
}

// OpenWritable implements Filesystem.
func (a *AliasedFilesystem) OpenWritable(filePath string) (File, error) {
	return a.inner.OpenWritable(a.resolvePath(filePath))
}

// MakeDirectory implements Filesystem.
func (a *AliasedFilesystem) MakeDirectory(directoryPath string) error {
	return a.inner.MakeDirectory(a.resolvePath(directoryPath))
}

// MakeSymlink implements Filesystem.
func (a *AliasedFilesystem) MakeSymlink(target, linkPath string) error {
	return a.inner.MakeSymlink(target, a.resolvePath(linkPath))
}

// MakeHardLink implements Filesystem.
func (a *AliasedFilesystem) MakeHardLink(oldPath, newPath string) error {
	return a.inner.MakeHardLink(a.resolvePath(oldPath), a.resolvePath(newPath))
}

// Rename implements Filesystem.
func (a *AliasedFilesystem) Rename(oldPath, newPath string) error {
	err := a.inner.Rename(a.resolvePath(oldPath), a.resolvePath(newPath))
	if err == nil {
		a.swapAliases(oldPath, newPath)
	}
	return err
}

// Exchange implements Filesystem.
func (a *AliasedFilesystem) Exchange(stagedPath, targetPath string) error {
	a.restoreRealNames(stagedPath, targetPath)
	err := a.inner.Exchange(a.resolvePath(stagedPath), a.resolvePath(targetPath))
	if err == nil {
		a.swapAliases(stagedPath, targetPath)
	}
	return err
}

// RemoveFile implements Filesystem.
func (a *AliasedFilesystem) RemoveFile(filePath string) error {
	return a.inner.RemoveFile(a.resolvePath(filePath))
}

// RemoveDirectory implements Filesystem.
func (a *AliasedFilesystem) RemoveDirectory(directoryPath string) error {
	err := a.inner.RemoveDirectory(a.resolvePath(directoryPath))
	if err == nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.takeAliases(directoryPath)
	}
	return err
}

// SetModifiedTime implements Filesystem.
func (a *AliasedFilesystem) SetModifiedTime(filePath string, modifiedTime int64) error {
	return a.inner.SetModifiedTime(a.resolvePath(filePath), modifiedTime)
}

// SetPermissions implements Filesystem.
func (a *AliasedFilesystem) SetPermissions(filePath string, permissions fs.FileMode) error {
	return a.inner.SetPermissions(a.resolvePath(filePath), permissions)
}

// CopyAttributes implements Filesystem.
func (a *AliasedFilesystem) CopyAttributes(stagedPath, previousPath string) error {
	return a.inner.CopyAttributes(a.resolvePath(stagedPath), a.resolvePath(previousPath))
}

// InheritAttributes implements Filesystem.
func (a *AliasedFilesystem) InheritAttributes(stagedPath, targetPath string) error {
	return a.inner.InheritAttributes(a.resolvePath(stagedPath), a.resolvePath(targetPath))
}

// SyncDirectory implements Filesystem.
func (a *AliasedFilesystem) SyncDirectory(directoryPath string) error {
	return a.inner.SyncDirectory(a.resolvePath(directoryPath))
}

// IsOpen implements Filesystem.
func (a *AliasedFilesystem) IsOpen(filePath string, usage Usage) bool {
	return a.inner.IsOpen(a.resolvePath(filePath), usage)
}

// IsKnownClosed implements Filesystem.
func (a *AliasedFilesystem) IsKnownClosed(filePath string) bool {
	return a.inner.IsKnownClosed(a.resolvePath(filePath))
}

// SeemsClosed implements Filesystem.
func (a *AliasedFilesystem) SeemsClosed(filePath string) bool {
	return a.inner.SeemsClosed(a.resolvePath(filePath))
}

// DescribeVolume implements Filesystem.
func (a *AliasedFilesystem) DescribeVolume(directoryPath string) Volume {
	return a.inner.DescribeVolume(a.resolvePath(directoryPath))
}

// ProbeCapabilities implements Filesystem.
func (a *AliasedFilesystem) ProbeCapabilities(directoryPath string) (Capabilities, error) {
	return a.inner.ProbeCapabilities(a.resolvePath(directoryPath))
}

// HidesMappedWrites implements Filesystem.
func (a *AliasedFilesystem) HidesMappedWrites(directoryPath string) bool {
	return a.inner.HidesMappedWrites(a.resolvePath(directoryPath))
}

// GetFreeBytes implements Filesystem.
func (a *AliasedFilesystem) GetFreeBytes(directoryPath string) int64 {
	return a.inner.GetFreeBytes(a.resolvePath(directoryPath))
}
