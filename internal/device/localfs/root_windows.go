package localfs

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/windows"
)

type windowsRoot struct{ *portableRoot }

func wrapPortableRoot(portable *portableRoot) (Root, error) {
	root := windowsRoot{portable}
	portable.renameExclusively = root.moveFile
	return root, nil
}

// moveFile omits MOVEFILE_REPLACE_EXISTING, so it fails on every kind of volume if newPath exists.
func (w windowsRoot) moveFile(oldPath, newPath string) error {
	oldName, oldErr := windows.UTF16PtrFromString(filepath.Join(w.root.Name(), oldPath))
	newName, newErr := windows.UTF16PtrFromString(filepath.Join(w.root.Name(), newPath))
	err := errors.Join(oldErr, newErr)
	if err == nil {
		err = windows.MoveFileEx(oldName, newName, 0)
	}
	if err != nil {
		return &fs.PathError{Op: "rename", Path: newPath, Err: err}
	}
	return nil
}

// openBriefly fails with ERROR_SHARING_VIOLATION while another handle or a mapping has an access that shareMode lacks.
func (w windowsRoot) openBriefly(filePath string, shareMode uint32) error {
	name, err := windows.UTF16PtrFromString(filepath.Join(w.root.Name(), filePath))
	if err != nil {
		return err
	}
	handle, err := windows.CreateFile(name, windows.GENERIC_READ, shareMode|windows.FILE_SHARE_DELETE, nil, windows.OPEN_EXISTING, windows.FILE_FLAG_OPEN_REPARSE_POINT, 0)
	if err == nil {
		_ = windows.CloseHandle(handle) // Nothing was written.
	}
	return err
}

// IsKnownClosed is exact on SMB too, where the server checks the share mode.
func (w windowsRoot) IsKnownClosed(filePath string) bool { return w.openBriefly(filePath, 0) == nil }

// IsOpen opens the file for a moment with a share mode that Windows refuses while another handle has usage.
func (w windowsRoot) IsOpen(filePath string, usage Usage) bool {
	isRefused := func(shareMode uint32) bool {
		return errors.Is(w.openBriefly(filePath, shareMode), windows.ERROR_SHARING_VIOLATION)
	}
	if usage == OpenForReading {
		return isRefused(0)
	}
	return isRefused(windows.FILE_SHARE_READ) && (usage != OpenForUpdate || isRefused(windows.FILE_SHARE_WRITE))
}

// measureVolume returns math.MaxInt64 for what is unknown.
func (w windowsRoot) measureVolume(directoryPath string) (freeBytes, totalBytes int64) {
	var free, total uint64
	name, err := windows.UTF16PtrFromString(filepath.Join(w.root.Name(), directoryPath))
	if err != nil || windows.GetDiskFreeSpaceEx(name, &free, &total, nil) != nil {
		return math.MaxInt64, math.MaxInt64
	}
	return int64(free), int64(total)
}

func (w windowsRoot) GetFreeBytes(directoryPath string) int64 {
	freeBytes, _ := w.measureVolume(directoryPath)
	return freeBytes
}

func (w windowsRoot) DescribeVolume(directoryPath string) Volume {
	_, totalBytes := w.measureVolume(directoryPath)
	return Volume{TotalBytes: totalBytes}
}

// fileBasicInfo is FILE_BASIC_INFO.
type fileBasicInfo struct {
	CreationTime, LastAccessTime, LastWriteTime, ChangeTime windows.Filetime
	FileAttributes, _                                       uint32
}

// addPlatformInfo leaves the fields zero if the entry's attributes cannot be read.
func addPlatformInfo(info *Info, root *os.Root, entryPath string, _ fs.FileInfo) {
	name, err := windows.UTF16PtrFromString(filepath.Join(root.Name(), entryPath))
	if err != nil {
		return
	}
	const sharing = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
	const flags = windows.FILE_FLAG_BACKUP_SEMANTICS | windows.FILE_FLAG_OPEN_REPARSE_POINT
	handle, err := windows.CreateFile(name, windows.FILE_READ_ATTRIBUTES, sharing, nil, windows.OPEN_EXISTING, flags, 0)
	if err != nil {
		return
	}
	defer windows.CloseHandle(handle)
	var identity windows.ByHandleFileInformation
	if windows.GetFileInformationByHandle(handle, &identity) == nil {
		info.Identity = hashIntegers(uint64(identity.FileIndexHigh), uint64(identity.FileIndexLow))
		info.Device = uint64(identity.VolumeSerialNumber)
	}
	var basic fileBasicInfo
	if windows.GetFileInformationByHandleEx(handle, windows.FileBasicInfo, (*byte)(unsafe.Pointer(&basic)), uint32(unsafe.Sizeof(basic))) == nil {
		info.ChangeTime = basic.ChangeTime.Nanoseconds()
		info.HasWeakIdentity = isCoarseBirthTime(basic.CreationTime.Nanoseconds())
	}
}
