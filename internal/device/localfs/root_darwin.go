package localfs

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/api"
)

// darwinRoot adds the flags of renameatx_np.
type darwinRoot struct{ *portableRoot }

func wrapPortableRoot(portable *portableRoot) (Root, error) {
	root := darwinRoot{portable}
	portable.renameExclusively = func(oldPath, newPath string) error { return root.renameWithFlags(oldPath, newPath, unix.RENAME_EXCL) }
	return root, nil
}

func (d darwinRoot) renameWithFlags(oldPath, newPath string, flags uint32) error {
	return d.renameInParents(oldPath, newPath, func(oldParent int, oldName string, newParent int, newName string) error {
		return unix.RenameatxNp(oldParent, oldName, newParent, newName, flags)
	})
}

// isOnAPFS selects the volumes on which the flags are used. A driver that ignored RENAME_SWAP would destroy the target.
func (d darwinRoot) isOnAPFS(entryPath string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(filepath.Join(d.root.Name(), filepath.Dir(entryPath)), &stat) == nil && unix.ByteSliceToString(stat.Fstypename[:]) == "apfs"
}

func (d darwinRoot) Rename(oldPath, newPath string) error {
	if d.isOnAPFS(newPath) && api.FoldName(oldPath) != api.FoldName(newPath) {
		return d.renameWithFlags(oldPath, newPath, unix.RENAME_EXCL)
	}
	return d.portableRoot.Rename(oldPath, newPath)
}

func (d darwinRoot) Exchange(stagedPath, targetPath string) error {
	if d.isOnAPFS(targetPath) {
		return d.renameWithFlags(stagedPath, targetPath, unix.RENAME_SWAP)
	}
	return d.portableRoot.Exchange(stagedPath, targetPath)
}

// The identity omits the birth time: APFS does not reuse inode numbers, and an earlier mtime lowers the birth time.
func addPlatformInfo(info *Info, _ *os.Root, _ string, source fs.FileInfo) {
	stat := source.Sys().(*syscall.Stat_t)
	info.Identity, info.Device, info.ChangeTime = hashIntegers(stat.Ino), uint64(stat.Dev), stat.Ctimespec.Nano()
	info.HasWeakIdentity = isCoarseBirthTime(stat.Birthtimespec.Nsec) && isCoarseBirthTime(stat.Ctimespec.Nsec)
}
