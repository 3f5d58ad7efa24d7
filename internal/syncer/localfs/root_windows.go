package localfs

import (
	"io/fs"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/windows"
)

func wrapPortableRoot(portable *portableRoot) (Root, error) { return portable, nil }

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
	}
}
