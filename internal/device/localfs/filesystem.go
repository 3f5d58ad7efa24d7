// Package localfs is the sync client's access to a synced directory. Paths are
// slash-separated and relative to the root, which is ".". No operation follows
// a symlink in any path component, so none can leave the root.
package localfs

import (
	"errors"
	"hash/fnv"
	"io"
	"io/fs"
	"math"
	"path"
	"syscall"
	"time"
)

// ErrChanged means that an entry differs from what the last scan recorded. The caller rescans it.
var ErrChanged = errors.New("changed since the last scan")

// Kind is the type of a directory entry. The values are stored in the state database.
type Kind uint8

// Kinds of entries. KindSpecial covers devices, sockets and pipes, which are not synced.
const (
	KindFile Kind = iota
	KindDirectory
	KindSymlink
	KindSpecial
)

// Usage says how processes hold a file open.
type Usage uint8

// Usages of a file, in increasing order.
const (
	Unused Usage = iota
	OpenForReading
	OpenForWriting
	// OpenForUpdate is a descriptor for both reading and writing. Checking for one is slow.
	OpenForUpdate
)

// Info is the metadata of an entry. Times are Unix nanoseconds.
type Info struct {
	Name         string
	Kind         Kind
	Permissions  fs.FileMode
	Size         int64
	ModifiedTime int64
	ChangeTime   int64
	// BirthTime is when the inode was created, or 0 if that is unknown. It is set only in Linux, where no copy preserves it.
	BirthTime int64
	// Identity is stable across renames. It includes the birth time, because inode numbers are reused.
	Identity uint64
	// HasWeakIdentity means that the volume has no precise birth time. Identity may then change, or pass to another entry, as at each mount of a FUSE or FAT volume.
	HasWeakIdentity bool
	Device          uint64
	// IsMountRoot is also set for a bind mount, which may have the Device of its parent.
	IsMountRoot bool
	// MountID changes when a volume is mounted again, and with each boot. It is 0 outside Linux, and may be reused within a boot before Linux 6.8.
	MountID uint64
	// HasOtherLinks means that the inode has several names. A write through one causes no notification for the others.
	HasOtherLinks bool
	// HasOtherOwner is set in Linux for an entry of another user, whose processes Filesystem.IsOpen may not see.
	HasOtherOwner bool
	// IsSticky is the sticky bit, which Permissions omits. It is set only in Linux.
	IsSticky bool
	// LinkCount is the number of names of a file, or 0 if it is unknown.
	LinkCount uint32
	// Placeholder is nil unless the entry is a stub. Size is then that of its content.
	Placeholder *Placeholder
}

// Fingerprint detects changes to an entry without reading it.
type Fingerprint struct {
	Identity uint64
	// Stamp is a hash of size, mtime, ctime and permissions. It is zero for a directory.
	Stamp uint64
}

// Fingerprint returns the fingerprint of the entry.
func (i Info) Fingerprint() Fingerprint {
	if i.Kind == KindDirectory {
		return Fingerprint{Identity: i.Identity}
	}
	stamp := hashIntegers(uint64(i.Size), uint64(i.ModifiedTime), uint64(i.ChangeTime), uint64(i.Permissions))
	if i.Placeholder != nil { // A hydration keeps the size and the mtime, and may fall into one tick of the ctime.
		stamp = hashIntegers(stamp, uint64(i.Placeholder.FileID), uint64(i.Placeholder.Revision))
	}
	return Fingerprint{Identity: i.Identity, Stamp: stamp}
}

// GetWatchKey identifies a directory while its volume is mounted. Identity alone does not: a Btrfs snapshot has those of its source.
func (i Info) GetWatchKey() uint64 { return i.Identity + i.Device }

// IsExecutable reports whether the owner may execute the entry.
func (i Info) IsExecutable() bool { return i.Permissions&0o100 != 0 }

// MatchesAfterRename compares i with earlier, except for the name and ctime, which a rename changes.
func (i Info) MatchesAfterRename(earlier Info) bool {
	return i.Identity == earlier.Identity && i.Size == earlier.Size && i.ModifiedTime == earlier.ModifiedTime
}

// MayHideNextWrite reports whether the volume has whole-second timestamps, as FAT does, and a write now could leave the mtime as it is.
func (i Info) MayHideNextWrite() bool {
	return i.Kind == KindFile && i.ChangeTime%int64(time.Second) == 0 && time.Unix(0, i.ChangeTime).Sub(time.Unix(0, i.ModifiedTime)).Abs() <= 2*time.Second
}

// isCoarseBirthTime reports whether a birth time with this fraction of a second is absent, or as coarse as that of FAT.
func isCoarseBirthTime(nanoseconds int64) bool { return nanoseconds%int64(10*time.Millisecond) == 0 }

// Traits are the properties in which filesystems differ.
type Traits struct {
	IsCaseInsensitive  bool
	LacksExecutableBit bool
	HasWindowsNames    bool
}

// Volume describes the volume of a directory.
type Volume struct {
	// TotalBytes is math.MaxInt64 if it is unknown.
	TotalBytes int64
	// BootKey changes with each boot, which closes every descriptor. It is 0 if it is unknown, or another machine may have descriptors.
	BootKey uint64
}

func hashBootID(bootID []byte) uint64 {
	hash := fnv.New64a()
	hash.Write(bootID)
	return hash.Sum64()
}

// File is an open regular file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Stat() (Info, error)
	Sync() error
	Truncate(size int64) error
	// Preallocate is a hint that reserves space for a range. It may extend the file.
	Preallocate(offset, length int64)
	// StartWriteback is a hint that starts writing a range to disk, which shortens a later Sync.
	StartWriteback(offset, length int64)
}

// Cloner is a File that can share storage with another on volumes such as XFS and Btrfs.
type Cloner interface {
	// CloneRange fails and changes nothing if the volume cannot clone, or the ranges are not aligned to its blocks.
	CloneRange(source File, sourceOffset, offset, length int64) error
}

// Mappable is a File that other processes may write through a shared mapping.
type Mappable interface {
	// MayHaveHiddenWriter reports whether Filesystem.IsOpen cannot detect the writers of this file.
	MayHaveHiddenWriter() bool
	// MayBeCached reports whether a page of the file may be in memory.
	MayBeCached() bool
	// KeepAccessTime is a hint that reads through this descriptor leave the atime unchanged.
	KeepAccessTime()
}

// Filesystem is a directory tree. Its methods are safe for concurrent use.
type Filesystem interface {
	Traits() Traits
	Stat(path string) (Info, error)
	// ReadDirectory returns the entries of a directory in any order.
	ReadDirectory(path string) ([]Info, error)
	ReadLink(path string) (string, error)
	// Open opens a file for reading.
	Open(path string) (File, error)
	// OpenWritable opens a file for reading and writing, and creates it if it is absent.
	OpenWritable(path string) (File, error)
	MakeDirectory(path string) error
	MakeSymlink(target, path string) error
	MakeHardLink(oldPath, newPath string) error
	// Rename fails with fs.ErrExist if newPath is another entry.
	Rename(oldPath, newPath string) error
	// Exchange swaps two entries, atomically where the filesystem can. Otherwise
	// targetPath is briefly absent, and its entry is at stagedPath+ExchangeSuffix.
	Exchange(stagedPath, targetPath string) error
	// RemoveFile removes a file or symlink.
	RemoveFile(path string) error
	// RemoveDirectory removes an empty directory.
	RemoveDirectory(path string) error
	SetModifiedTime(path string, modifiedTime int64) error
	SetPermissions(path string, permissions fs.FileMode) error
	// CopyAttributes gives a staged file or directory the permissions, owner, group, ACLs and extended
	// attributes of the one that it replaces, as far as this user may. A file keeps its executable bit.
	CopyAttributes(stagedPath, previousPath string) error
	// InheritAttributes gives it the permissions, group and ACLs of an entry that is created at targetPath.
	InheritAttributes(stagedPath, targetPath string) error
	SyncDirectory(path string) error
	// IsOpen reports whether a process holds a file open with at least usage. It is false where the platform cannot tell.
	IsOpen(path string, usage Usage) bool
	// IsKnownClosed reports whether an exact probe shows that no process has a descriptor or mapping of a file.
	IsKnownClosed(path string) bool
	// SeemsClosed reports whether the processes that are likely to use a file can be inspected, and none has it open. It may be slow.
	SeemsClosed(path string) bool
	DescribeVolume(path string) Volume
	// ProbeCapabilities may create the state directory at path, and temporary files in it.
	ProbeCapabilities(path string) (Capabilities, error)
	// WatchWrites watches each file of paths, and the files in each directory of paths. The caller closes the result.
	WatchWrites(paths []string) WriteWatch
	// GetFreeBytes returns the space available on the volume of a directory, or math.MaxInt64 if unknown.
	GetFreeBytes(path string) int64
	// HidesMappedWrites reports whether a write through a mapping can leave the fingerprint of a file unchanged
	// on the volume of a directory, even after File.Sync.
	HidesMappedWrites(path string) bool
}

// ExchangeSuffix marks the intermediate name of a non-atomic Exchange.
const ExchangeSuffix = ".old"

// IsAbsent reports whether err means that a path does not exist, or has an ancestor that is not a directory.
func IsAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP)
}

// StatExpected returns the metadata of path, or ErrChanged unless it has the expected fingerprint.
func StatExpected(filesystem Filesystem, path string, expected Fingerprint) (Info, error) {
	info, err := filesystem.Stat(path)
	if IsAbsent(err) || err == nil && info.Fingerprint() != expected {
		return Info{}, ErrChanged
	}
	return info, err
}

// OpenExpected opens the file at path for reading, or returns ErrChanged unless it has the expected fingerprint.
func OpenExpected(filesystem Filesystem, path string, expected Fingerprint) (File, error) {
	file, err := filesystem.Open(path)
	if IsAbsent(err) || errors.Is(err, ErrNotPresent) {
		return nil, ErrChanged
	} else if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err != nil || info.Fingerprint() != expected {
		_ = file.Close()
		return nil, ErrChanged
	}
	return file, nil
}

// IsSyncUnsupported reports whether err means that this volume or user cannot fsync an entry, so that a retry cannot succeed.
func IsSyncUnsupported(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS)
}

// JoinPath appends name to the path of a directory.
func JoinPath(directory, name string) string {
	if directory == "." {
		return name
	}
	return directory + "/" + name
}

// ConvertTime returns Unix nanoseconds, clamped to the representable years 1678 to 2262.
func ConvertTime(value time.Time) int64 {
	const maxSeconds = math.MaxInt64/int64(time.Second) - 1
	return max(-maxSeconds, min(maxSeconds, value.Unix()))*int64(time.Second) + int64(value.Nanosecond())
}

// hashIntegers is part of the state format: its results are stored in fingerprints.
func hashIntegers(values ...uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := uint64(multiplier)
	for _, value := range values {
		hash = (hash ^ value) * multiplier
		hash = (hash ^ hash>>32) * multiplier
	}
	return hash
}

// ApplyExecutableBit returns permissions with execution allowed wherever reading is, or nowhere.
func ApplyExecutableBit(permissions fs.FileMode, isExecutable bool) fs.FileMode {
	if isExecutable {
		return permissions | 0o100 | permissions&0o444>>2
	}
	return permissions &^ 0o111
}

// SetAttributes sets the synced attributes of the file at path, whose metadata is current.
func SetAttributes(filesystem Filesystem, path string, current Info, modifiedTime int64, isExecutable bool) error {
	if current.IsExecutable() != isExecutable && !filesystem.Traits().LacksExecutableBit {
		if err := filesystem.SetPermissions(path, ApplyExecutableBit(current.Permissions, isExecutable)); err != nil {
			return err
		}
	}
	return filesystem.SetModifiedTime(path, modifiedTime)
}

// MakeDirectories durably creates directory and its missing ancestors.
func MakeDirectories(filesystem Filesystem, directory string) error {
	if _, err := filesystem.Stat(directory); !IsAbsent(err) || directory == "." {
		return err
	}
	if err := MakeDirectories(filesystem, path.Dir(directory)); err != nil {
		return err
	}
	if err := filesystem.MakeDirectory(directory); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return filesystem.SyncDirectory(path.Dir(directory))
}
