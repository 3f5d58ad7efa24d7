package localfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	accessACL  = "system.posix_acl_access"
	defaultACL = "system.posix_acl_default"
	// maxAttributeBytes is the kernel's limit on a value, and on a list of names.
	maxAttributeBytes = 64 << 10
)

// contentBoundAttributes vouch for the previous content of a file, and are not carried over.
var contentBoundAttributes = []string{"security.capability", "security.ima", "security.evm"}

// processUmask is read before any goroutine creates a file, because reading it changes it.
var processUmask = func() uint32 {
	mask := unix.Umask(0o077)
	unix.Umask(mask)
	return uint32(mask)
}()

// inode is an entry that is held without being opened, so that no read is observed and no symlink is followed.
type inode struct {
	path string // In /proc/self/fd.
	unix.Stat_t
}

func (l *linuxRoot) runOnInode(entryPath string, operation func(inode) error) error {
	descriptor, err := l.openDescriptor(entryPath, unix.O_PATH)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	held := inode{path: fmt.Sprint("/proc/self/fd/", descriptor)}
	if err := unix.Fstat(descriptor, &held.Stat_t); err != nil {
		return err
	}
	return operation(held)
}

func (i inode) isDirectory() bool { return i.Mode&unix.S_IFMT == unix.S_IFDIR }

// readAttribute returns nil if the attribute is absent or unreadable.
func (i inode) readAttribute(name string) []byte {
	length, err := unix.Getxattr(i.path, name, nil)
	if err != nil {
		return nil
	}
	value := make([]byte, length)
	if length, err = unix.Getxattr(i.path, name, value); err != nil || length > len(value) {
		return nil
	}
	return value[:length]
}

// writeAttribute removes the attribute if value is nil.
func (i inode) writeAttribute(name string, value []byte) error {
	if value == nil {
		return ignoreRefusal(unix.Removexattr(i.path, name))
	}
	return ignoreRefusal(unix.Setxattr(i.path, name, value, 0))
}

// ignoreRefusal returns nil if this user or volume cannot make a change, which then must not block a download.
func ignoreRefusal(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.ENODATA) || isFlagUnsupported(err) {
		return nil
	}
	return err
}

func (l *linuxRoot) CopyAttributes(stagedPath, previousPath string) error {
	return l.runOnInode(stagedPath, func(staged inode) error {
		return l.runOnInode(previousPath, func(previous inode) error {
			if staged.Mode&unix.S_IFMT != previous.Mode&unix.S_IFMT {
				return ErrChanged
			}
			mode := previous.Mode & 0o7777
			if !staged.isDirectory() {
				mode = uint32(keepExecutableBit(fs.FileMode(mode).Perm(), fs.FileMode(staged.Mode)))
			}
			list := make([]byte, maxAttributeBytes)
			length, _ := unix.Listxattr(previous.path, list)
			err := errors.Join(staged.writeAttribute(accessACL, nil), staged.writeAttribute(defaultACL, nil))
			// An ACL may remove the write permission that setting the other attributes needs.
			for name := range strings.SplitSeq(string(list[:max(0, length)]), "\x00") {
				if name != "" && name != accessACL && !slices.Contains(contentBoundAttributes, name) {
					err = errors.Join(err, staged.writeAttribute(name, previous.readAttribute(name)))
				}
			}
			return errors.Join(err, ignoreRefusal(unix.Chown(staged.path, -1, int(previous.Gid))),
				staged.writeAttribute(accessACL, previous.readAttribute(accessACL)),
				ignoreRefusal(unix.Chmod(staged.path, mode)), ignoreRefusal(unix.Chown(staged.path, int(previous.Uid), -1)))
		})
	})
}

func (l *linuxRoot) InheritAttributes(stagedPath, targetPath string) error {
	return l.runOnInode(stagedPath, func(staged inode) error {
		return l.runOnInode(path.Dir(targetPath), func(parent inode) (err error) {
			group, acl := uint32(os.Getegid()), parent.readAttribute(defaultACL)
			if parent.Mode&unix.S_ISGID != 0 {
				group = parent.Gid
			}
			if staged.Gid != group {
				err = ignoreRefusal(unix.Chown(staged.path, -1, int(group)))
			}
			// The staged entry has inherited from the staging directory instead.
			mode := 0o777 &^ processUmask
			if err = errors.Join(err, staged.writeAttribute(accessACL, acl)); acl != nil {
				var withACL unix.Stat_t
				err = errors.Join(err, unix.Stat(staged.path, &withACL))
				mode = withACL.Mode & 0o777
			}
			if staged.isDirectory() {
				mode, err = mode|parent.Mode&unix.S_ISGID, errors.Join(err, staged.writeAttribute(defaultACL, acl))
			} else {
				mode = uint32(ApplyExecutableBit(fs.FileMode(mode), staged.Mode&0o100 != 0))
			}
			if acl == nil && mode == staged.Mode&0o7777 {
				return err
			}
			return errors.Join(err, ignoreRefusal(unix.Chmod(staged.path, mode)))
		})
	})
}
