package localfs

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// linuxRoot adds what os.Root lacks: path resolution that refuses symlinks
// without a race, birth times, renameat2 and leases.
type linuxRoot struct {
	*portableRoot
	directory  *os.File
	descriptor int
}

func wrapPortableRoot(portable *portableRoot) (Root, error) {
	directory, err := portable.root.Open(".")
	if err != nil {
		return nil, errors.Join(err, portable.Close())
	}
	root := &linuxRoot{portableRoot: portable, directory: directory, descriptor: int(directory.Fd())}
	portable.isOpen = root.IsOpen
	portable.renameExclusively = func(oldPath, newPath string) error {
		return root.renameWithFlags(oldPath, newPath, unix.RENAME_NOREPLACE)
	}
	return root, nil
}

func addPlatformInfo(info *Info, _ *os.Root, _ string, source fs.FileInfo) {
	stat := source.Sys().(*syscall.Stat_t)
	info.Identity, info.Device, info.ChangeTime = hashIntegers(stat.Ino), stat.Dev, stat.Ctim.Nano()
}

func (l *linuxRoot) Close() error { return errors.Join(l.directory.Close(), l.portableRoot.Close()) }

// runInParent calls operation with a descriptor of the parent of entryPath and the last component.
func (l *linuxRoot) runInParent(operationName, entryPath string, operation func(parent int, name string) error) error {
	if err := resolveParent(l.descriptor, entryPath, operation); err != nil {
		return &fs.PathError{Op: operationName, Path: entryPath, Err: err}
	}
	return nil
}

// resolveParent needs one system call where the kernel has openat2. After any failure of that, walkToParent decides.
func resolveParent(directory int, entryPath string, operation func(parent int, name string) error) error {
	if parentPath, name := path.Split(entryPath); parentPath != "" && fs.ValidPath(entryPath) {
		how := unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_BENEATH}
		if parent, err := unix.Openat2(directory, parentPath, &how); err == nil {
			defer unix.Close(parent)
			return operation(parent, name)
		}
	}
	return walkToParent(directory, entryPath, operation)
}

func walkToParent(directory int, entryPath string, operation func(parent int, name string) error) error {
	name, remainder, hasRemainder := strings.Cut(entryPath, "/")
	if name == ".." || name == "" {
		return fs.ErrInvalid
	}
	if !hasRemainder {
		return operation(directory, name)
	}
	child, err := unix.Openat(directory, name, unix.O_PATH|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(child)
	return walkToParent(child, remainder, operation)
}

func computeIdentity(stat *unix.Statx_t) uint64 {
	return hashIntegers(stat.Ino, uint64(stat.Btime.Sec), uint64(stat.Btime.Nsec))
}

func statAt(directory int, name string) (Info, error) {
	var stat unix.Statx_t
	const flags = unix.AT_SYMLINK_NOFOLLOW | unix.AT_EMPTY_PATH | unix.AT_NO_AUTOMOUNT
	if err := unix.Statx(directory, name, flags, unix.STATX_BASIC_STATS|unix.STATX_BTIME|unix.STATX_MNT_ID_UNIQUE, &stat); err != nil {
		return Info{}, err
	}
	info := Info{
		Name: name, Kind: KindSpecial, Permissions: fs.FileMode(stat.Mode).Perm(), Size: int64(stat.Size),
		ModifiedTime: ConvertTime(time.Unix(stat.Mtime.Sec, int64(stat.Mtime.Nsec))),
		ChangeTime:   ConvertTime(time.Unix(stat.Ctime.Sec, int64(stat.Ctime.Nsec))),
		Identity:     computeIdentity(&stat),
		Device:       unix.Mkdev(stat.Dev_major, stat.Dev_minor),
		IsMountRoot:  stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0,
		MountID:      stat.Mnt_id + getBootKey(),
	}
	info.HasWeakIdentity = stat.Mask&unix.STATX_BTIME == 0 || isCoarseBirthTime(int64(stat.Btime.Nsec))
	if !info.HasWeakIdentity {
		info.BirthTime = ConvertTime(time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)))
	}
	info.HasOtherOwner, info.IsSticky = int(stat.Uid) != userID, stat.Mode&unix.S_ISVTX != 0
	switch stat.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		info.Kind, info.HasOtherLinks, info.LinkCount = KindFile, stat.Nlink > 1, stat.Nlink
	case unix.S_IFDIR:
		info.Kind = KindDirectory
	case unix.S_IFLNK:
		info.Kind = KindSymlink
	}
	return info, nil
}

func (l *linuxRoot) Stat(entryPath string) (info Info, err error) {
	err = l.runInParent("stat", entryPath, func(parent int, name string) (err error) {
		info, err = statAt(parent, name)
		return err
	})
	return info, err
}

func (l *linuxRoot) openDescriptor(entryPath string, flags int) (descriptor int, err error) {
	err = l.runInParent("open", entryPath, func(parent int, name string) (err error) {
		descriptor, err = unix.Openat(parent, name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0o666)
		return err
	})
	return descriptor, err
}

func (l *linuxRoot) openFile(entryPath string, flags int) (linuxFile, error) {
	descriptor, err := l.openDescriptor(entryPath, flags)
	if err != nil {
		return linuxFile{}, err
	}
	return linuxFile{File: os.NewFile(uintptr(descriptor), entryPath), descriptor: descriptor}, nil
}

func (l *linuxRoot) ReadDirectory(directoryPath string) ([]Info, error) {
	directory, err := l.openFile(directoryPath, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return statEntries(directory.File, func(name string) (Info, error) { return statAt(directory.descriptor, name) })
}

func (l *linuxRoot) SyncDirectory(directoryPath string) error {
	directory, err := l.openFile(directoryPath, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Open passes O_NONBLOCK so that it does not block on a pipe that has replaced the file.
func (l *linuxRoot) Open(filePath string) (File, error) {
	return l.openRegularFile(filePath, unix.O_RDONLY|unix.O_NONBLOCK)
}

func (l *linuxRoot) OpenWritable(filePath string) (File, error) {
	return l.openRegularFile(filePath, unix.O_RDWR|unix.O_CREAT)
}

func (l *linuxRoot) openRegularFile(filePath string, flags int) (File, error) {
	file, err := l.openFile(filePath, flags)
	if err != nil {
		return nil, err
	}
	file.KeepAccessTime() // The atime tells a restarted client whether an application has read the file.
	return file, nil
}

func (l *linuxRoot) MakeDirectory(directoryPath string) error {
	return l.runInParent("mkdir", directoryPath, func(parent int, name string) error { return unix.Mkdirat(parent, name, 0o777) })
}

func (l *linuxRoot) renameWithFlags(oldPath, newPath string, flags uint) error {
	return l.runInParent("rename", newPath, func(newParent int, newName string) error {
		return resolveParent(l.descriptor, oldPath, func(oldParent int, oldName string) error {
			return unix.Renameat2(oldParent, oldName, newParent, newName, flags)
		})
	})
}

func isFlagUnsupported(err error) bool {
	return errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported)
}

func (l *linuxRoot) Rename(oldPath, newPath string) error {
	err := l.renameWithFlags(oldPath, newPath, unix.RENAME_NOREPLACE)
	mayChangeOnlyCase := l.traits.IsCaseInsensitive && errors.Is(err, fs.ErrExist) && path.Dir(oldPath) == path.Dir(newPath)
	if isFlagUnsupported(err) || mayChangeOnlyCase {
		return l.portableRoot.Rename(oldPath, newPath)
	}
	return err
}

func (l *linuxRoot) Exchange(stagedPath, targetPath string) error {
	err := errors.ErrUnsupported
	if l.canExchange(path.Dir(stagedPath)) {
		err = l.renameWithFlags(stagedPath, targetPath, unix.RENAME_EXCHANGE)
	}
	if isFlagUnsupported(err) {
		return l.portableRoot.Exchange(stagedPath, targetPath)
	}
	return err
}

func (l *linuxRoot) RemoveFile(filePath string) error {
	return l.runInParent("unlink", filePath, func(parent int, name string) error { return unix.Unlinkat(parent, name, 0) })
}

func (l *linuxRoot) RemoveDirectory(directoryPath string) error {
	return l.runInParent("rmdir", directoryPath, func(parent int, name string) error {
		return unix.Unlinkat(parent, name, unix.AT_REMOVEDIR)
	})
}

func (l *linuxRoot) SetModifiedTime(filePath string, modifiedTime int64) error {
	return l.runInParent("utimensat", filePath, func(parent int, name string) error {
		var stat unix.Stat_t // libfuse 2 ignores a call with UTIME_OMIT, and reports success.
		if err := unix.Fstatat(parent, name, &stat, unix.AT_SYMLINK_NOFOLLOW); err != nil {
			return err
		}
		times := []unix.Timespec{stat.Atim, unix.NsecToTimespec(modifiedTime)}
		return unix.UtimesNanoAt(parent, name, times, unix.AT_SYMLINK_NOFOLLOW)
	})
}

func (l *linuxRoot) statVolume(directoryPath string) (stat unix.Statfs_t, err error) {
	descriptor, err := l.openDescriptor(directoryPath, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return stat, err
	}
	defer unix.Close(descriptor)
	err = unix.Fstatfs(descriptor, &stat)
	return stat, err
}

func (l *linuxRoot) GetFreeBytes(directoryPath string) int64 {
	stat, err := l.statVolume(directoryPath)
	if err != nil || stat.Blocks == 0 {
		return math.MaxInt64
	}
	return int64(stat.Bavail * uint64(stat.Bsize))
}

// IsOpen takes a lease and releases it at once. The kernel refuses a read
// lease while a file is open for writing, and a write lease while it is open at
// all. Leases need ownership of the file or CAP_LEASE.
func (l *linuxRoot) IsOpen(filePath string, usage Usage) bool {
	if usage == OpenForUpdate {
		info, err := l.Stat(filePath)
		return err == nil && hasReadWriteDescriptor(info)
	}
	descriptor, err := l.openDescriptor(filePath, unix.O_RDONLY|unix.O_NONBLOCK)
	if err != nil {
		// EWOULDBLOCK means that another process holds a write lease, as Samba does. After an error such as EMFILE the usage is unknown.
		return !IsAbsent(err) && !errors.Is(err, fs.ErrPermission)
	}
	defer unix.Close(descriptor) // Releases the lease.
	leaseType := unix.F_WRLCK
	if usage == OpenForWriting {
		leaseType = unix.F_RDLCK
	}
	_, err = unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, leaseType)
	if err == nil {
		return usage == OpenForReading && isMappedOnOverlay(descriptor)
	}
	return errors.Is(err, unix.EAGAIN) && !isNetworkVolume(descriptor) || openDescriptors.isOpenElsewhere(descriptor, usage)
}

// isNetworkVolume reports whether descriptor is on NFS or SMB, which refuse leases without a delegation.
func isNetworkVolume(descriptor int) bool {
	var stat unix.Statfs_t
	if unix.Fstatfs(descriptor, &stat) != nil {
		return false
	}
	volumeType := uint32(stat.Type)
	return volumeType == unix.NFS_SUPER_MAGIC || volumeType == unix.CIFS_SUPER_MAGIC || volumeType == unix.SMB2_SUPER_MAGIC
}

type linuxFile struct {
	*os.File
	descriptor int
	// runClose is set by InterceptClose.
	runClose func(closeFile func())
}

// InterceptClose returns file with a Close that runs inside runClose. It keeps the optional interfaces of a file of this package, and returns any other as it is.
func InterceptClose(file File, runClose func(closeFile func())) File {
	if opened, isLinuxFile := file.(linuxFile); isLinuxFile {
		opened.runClose = runClose
		return opened
	}
	return file
}

func (f linuxFile) Close() (err error) {
	if f.runClose == nil {
		return f.File.Close()
	}
	f.runClose(func() { err = f.File.Close() })
	return err
}

func (f linuxFile) Stat() (Info, error) { return statAt(f.descriptor, "") }

func (f linuxFile) StartWriteback(offset, length int64) {
	_ = unix.SyncFileRange(f.descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE) // Sync reports write errors.
}

func (f linuxFile) Preallocate(offset, length int64) {
	_ = unix.Fallocate(f.descriptor, 0, offset, length) // The writes report a full volume.
}

func (f linuxFile) CloneRange(source File, sourceOffset, offset, length int64) error {
	opened, isLinuxFile := source.(linuxFile)
	if !isLinuxFile {
		return errors.ErrUnsupported
	}
	return unix.IoctlFileCloneRange(f.descriptor, &unix.FileCloneRange{
		Src_fd: int64(opened.descriptor), Src_offset: uint64(sourceOffset), Src_length: uint64(length), Dest_offset: uint64(offset),
	})
}
