package localfs

import (
	"io/fs"
	"os"
	"syscall"
)

func wrapPortableRoot(portable *portableRoot) (Root, error) { return portable, nil }

// The identity omits the birth time: APFS does not reuse inode numbers, and an earlier mtime lowers the birth time.
func addPlatformInfo(info *Info, _ *os.Root, _ string, source fs.FileInfo) {
	stat := source.Sys().(*syscall.Stat_t)
	info.Identity, info.Device, info.ChangeTime = hashIntegers(stat.Ino), uint64(stat.Dev), stat.Ctimespec.Nano()
	info.HasWeakIdentity = isCoarseBirthTime(stat.Birthtimespec.Nsec) && isCoarseBirthTime(stat.Ctimespec.Nsec)
}
