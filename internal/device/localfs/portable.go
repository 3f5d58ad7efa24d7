package localfs

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// Root is a Filesystem on a directory of the operating system.
type Root interface {
	Filesystem
	io.Closer
}

// OpenRoot opens directory, which must contain names.StateDirectory.
// hasWindowsNames enforces the name rules of Windows on any platform.
func OpenRoot(directory string, hasWindowsNames bool) (Root, error) {
	portable, err := openPortableRoot(directory)
	if err != nil {
		return nil, err
	}
	portable.traits.HasWindowsNames = hasWindowsNames || runtime.GOOS == "windows"
	return wrapPortableRoot(portable)
}

// OpenRootForReading is OpenRoot without the probes of Traits, which write to the state directory.
func OpenRootForReading(directory string) (Root, error) {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	return wrapPortableRoot(&portableRoot{root: root})
}

// portableRoot uses only os.Root, which confines paths but follows symlinks
// within the root. Every method therefore checks the ancestors first.
type portableRoot struct {
	root   *os.Root
	traits Traits
	// isOpen, if set, is the IsOpen of the platform.
	isOpen func(path string, usage Usage) bool
	// renameExclusively, if set, is a rename of the platform that fails if newPath exists. A volume may not support it.
	renameExclusively func(oldPath, newPath string) error
}

func openPortableRoot(directory string) (*portableRoot, error) {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	var traits Traits
	// libfuse gives each spelling its own inode number, so only a listing shows that there is one entry.
	upperName := strings.ToUpper(names.StateDirectory)
	if _, err := root.Lstat(upperName); err == nil {
		entries, _ := fs.ReadDir(root.FS(), ".") // The scan reports the error.
		traits.IsCaseInsensitive = !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == upperName })
	}
	traits.LacksExecutableBit = !probeExecutableBit(root)
	return &portableRoot{root: root, traits: traits}, nil
}

func probeExecutableBit(root *os.Root) bool {
	file, err := root.OpenFile(names.StateDirectory+"/probe", os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return runtime.GOOS != "windows"
	}
	defer file.Close()
	for _, mode := range []fs.FileMode{0o700, 0o600} {
		if file.Chmod(mode) != nil {
			return false
		}
		if info, err := file.Stat(); err != nil || info.Mode()&0o100 != mode&0o100 {
			return false
		}
	}
	return true
}

func (p *portableRoot) Close() error   { return p.root.Close() }
func (p *portableRoot) Traits() Traits { return p.traits }

func (p *portableRoot) checkAncestors(paths ...string) error {
	for _, entryPath := range paths {
		if err := checkDirectories(p.root, entryPath, 0); err != nil {
			return err
		}
	}
	return nil
}

// checkDirectories checks the ancestors of entryPath that follow offset, where parent is open. Each is resolved once.
func checkDirectories(parent *os.Root, entryPath string, offset int) error {
	name, remainder, isAncestor := strings.Cut(entryPath[offset:], "/")
	if !isAncestor {
		return nil
	}
	info, err := parent.Lstat(name)
	if err == nil && !info.IsDir() {
		err = &fs.PathError{Op: "open", Path: entryPath[:offset+len(name)], Err: syscall.ENOTDIR}
	}
	if err != nil || !strings.Contains(remainder, "/") {
		return err
	}
	child, err := parent.OpenRoot(name)
	if err != nil {
		return err
	}
	defer child.Close()
	return checkDirectories(child, entryPath, offset+len(name)+1)
}

// checkKind fails with an error for which IsAbsent is true unless entryPath has the expected kind.
func (p *portableRoot) checkKind(entryPath string, expected Kind) error {
	info, err := p.Stat(entryPath)
	if err == nil && info.Kind != expected {
		return &fs.PathError{Op: "open", Path: entryPath, Err: fs.ErrNotExist}
	}
	return err
}

func (p *portableRoot) Stat(entryPath string) (Info, error) {
	if err := p.checkAncestors(entryPath); err != nil {
		return Info{}, err
	}
	return p.statEntry(entryPath)
}

func (p *portableRoot) statEntry(entryPath string) (Info, error) {
	info, err := p.root.Lstat(entryPath)
	if err != nil {
		return Info{}, err
	}
	return p.convertInfo(entryPath, info), nil
}

func (p *portableRoot) convertInfo(entryPath string, source fs.FileInfo) Info {
	info := Info{
		Name: path.Base(entryPath), Kind: KindSpecial, Permissions: source.Mode().Perm(),
		Size: source.Size(), ModifiedTime: ConvertTime(source.ModTime()),
	}
	switch source.Mode().Type() {
	case 0:
		info.Kind = KindFile
	case fs.ModeDir:
		info.Kind = KindDirectory
	case fs.ModeSymlink:
		info.Kind = KindSymlink
	}
	addPlatformInfo(&info, p.root, entryPath, source)
	return info
}

func (p *portableRoot) ReadDirectory(directoryPath string) ([]Info, error) {
	if err := p.checkKind(directoryPath, KindDirectory); err != nil {
		return nil, err
	}
	directory, err := p.root.Open(directoryPath)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return statEntries(directory, func(name string) (Info, error) { return p.statEntry(JoinPath(directoryPath, name)) })
}

func (p *portableRoot) ReadLink(linkPath string) (string, error) {
	if err := p.checkAncestors(linkPath); err != nil {
		return "", err
	}
	return p.root.Readlink(linkPath)
}

func (p *portableRoot) Open(filePath string) (File, error) {
	if err := p.checkKind(filePath, KindFile); err != nil {
		return nil, err
	}
	return p.openFile(filePath, os.O_RDONLY)
}

func (p *portableRoot) OpenWritable(filePath string) (File, error) {
	if err := p.checkAncestors(filePath); err != nil {
		return nil, err
	}
	return p.openFile(filePath, os.O_RDWR|os.O_CREATE)
}

func (p *portableRoot) openFile(filePath string, flags int) (File, error) {
	file, err := p.root.OpenFile(filePath, flags, 0o666)
	if err != nil {
		return nil, err
	}
	return portableFile{File: file, root: p, path: filePath}, nil
}

// runChecked calls operation if the ancestors of all paths are directories.
func (p *portableRoot) runChecked(operation func() error, paths ...string) error {
	if err := p.checkAncestors(paths...); err != nil {
		return err
	}
	return operation()
}

func (p *portableRoot) MakeDirectory(directoryPath string) error {
	return p.runChecked(func() error { return p.root.Mkdir(directoryPath, 0o777) }, directoryPath)
}

func (p *portableRoot) MakeSymlink(target, linkPath string) error {
	return p.runChecked(func() error { return p.root.Symlink(target, linkPath) }, linkPath)
}

func (p *portableRoot) MakeHardLink(oldPath, newPath string) error {
	return p.runChecked(func() error { return p.root.Link(oldPath, newPath) }, oldPath, newPath)
}

func (p *portableRoot) Rename(oldPath, newPath string) error {
	source, err := p.Stat(oldPath)
	if err != nil {
		return err
	}
	if occupant, err := p.Stat(newPath); err == nil {
		if (p.traits.IsCaseInsensitive || occupant.Identity == source.Identity) && api.FoldName(oldPath) == api.FoldName(newPath) {
			return p.renameCase(oldPath, newPath, source)
		}
		return &fs.PathError{Op: "rename", Path: newPath, Err: fs.ErrExist}
	}
	// rename(2) lets a directory replace only an empty one, and no application creates files in the state directory.
	if source.Kind == KindDirectory || isInStateDirectory(newPath) {
		return p.runChecked(func() error { return p.root.Rename(oldPath, newPath) }, newPath)
	}
	// Unlinking oldPath could remove a save that has just replaced it, so the entry first gets a name that no application uses.
	temporaryPath := getTemporaryPath(oldPath, source)
	if isInStateDirectory(oldPath) {
		temporaryPath = oldPath + ".link"
	} else if _, err := p.statEntry(temporaryPath); err == nil {
		return &fs.PathError{Op: "rename", Path: temporaryPath, Err: fs.ErrExist}
	}
	if err := p.root.Rename(oldPath, temporaryPath); err != nil {
		return err
	}
	if err := p.renameByLink(temporaryPath, newPath); err != nil {
		return errors.Join(err, p.renameByLink(temporaryPath, oldPath))
	}
	return nil
}

func isInStateDirectory(entryPath string) bool {
	return strings.Contains("/"+entryPath, "/"+names.StateDirectory+"/")
}

func getTemporaryPath(entryPath string, source Info) string {
	return JoinPath(path.Dir(entryPath), names.FormatTemporaryName(path.Base(entryPath), int(source.Identity&math.MaxInt32)))
}

// entryCacheTimeout exceeds the second for which the kernel caches that another spelling exists on a FUSE volume.
const entryCacheTimeout = 1500 * time.Millisecond

// renameCase uses an intermediate name, because rename(2) does nothing if both paths name one file, as on exFAT in Linux.
func (p *portableRoot) renameCase(oldPath, newPath string, source Info) error {
	temporaryPath := getTemporaryPath(newPath, source)
	if err := p.Rename(oldPath, temporaryPath); err != nil {
		return err
	}
	err := p.Rename(temporaryPath, newPath)
	for deadline := time.Now().Add(entryCacheTimeout); errors.Is(err, fs.ErrExist) && time.Now().Before(deadline); {
		time.Sleep(entryCacheTimeout / 20)
		err = p.Rename(temporaryPath, newPath)
	}
	if err != nil {
		return errors.Join(err, p.Rename(temporaryPath, oldPath))
	}
	return nil
}

// renameByLink relies on link(2), which fails atomically if newPath exists. Without hard links and renameExclusively, it can only check first.
func (p *portableRoot) renameByLink(oldPath, newPath string) error {
	if p.MakeHardLink(oldPath, newPath) == nil {
		// libfuse gives each name its own kernel inode, so a lease on newPath would miss the descriptors of oldPath.
		// A rename moves that inode. The volume ignores it, because both names have one file.
		isRenamed := p.isOpen != nil && p.isOpen(oldPath, OpenForReading) && p.root.Rename(oldPath, newPath) == nil
		if err := p.root.Remove(oldPath); !isRenamed || !IsAbsent(err) {
			return err
		}
		return nil
	}
	if _, err := p.Stat(newPath); !IsAbsent(err) {
		return &fs.PathError{Op: "rename", Path: newPath, Err: cmp.Or(err, fs.ErrExist)}
	}
	if err := p.tryExclusiveRename(oldPath, newPath); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return p.runChecked(func() error { return p.root.Rename(oldPath, newPath) }, newPath)
}

func (p *portableRoot) Exchange(stagedPath, targetPath string) error {
	displacedPath := stagedPath + ExchangeSuffix
	if err := p.Rename(targetPath, displacedPath); err != nil {
		return err
	}
	if err := p.Rename(stagedPath, targetPath); err != nil {
		return errors.Join(err, p.Rename(displacedPath, targetPath))
	}
	return p.Rename(displacedPath, stagedPath)
}

func (p *portableRoot) RemoveFile(filePath string) error {
	return p.runChecked(func() error { return p.root.Remove(filePath) }, filePath)
}

func (p *portableRoot) RemoveDirectory(directoryPath string) error {
	if err := p.checkKind(directoryPath, KindDirectory); err != nil {
		return err
	}
	return p.root.Remove(directoryPath)
}

func (p *portableRoot) SetModifiedTime(filePath string, modifiedTime int64) error {
	if err := p.checkKind(filePath, KindFile); err != nil {
		return err
	}
	return p.root.Chtimes(filePath, time.Time{}, time.Unix(0, modifiedTime))
}

func (p *portableRoot) SetPermissions(filePath string, permissions fs.FileMode) error {
	if err := p.checkKind(filePath, KindFile); err != nil && p.checkKind(filePath, KindDirectory) != nil {
		return err
	}
	return p.root.Chmod(filePath, permissions)
}

func (p *portableRoot) SyncDirectory(directoryPath string) error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot flush a directory; NTFS journals its entries.
	}
	if err := p.checkKind(directoryPath, KindDirectory); err != nil {
		return err
	}
	directory, err := p.root.Open(directoryPath)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (p *portableRoot) IsOpen(string, Usage) bool { return false }
func (p *portableRoot) GetFreeBytes(string) int64 { return math.MaxInt64 }

func (p *portableRoot) HidesMappedWrites(string) bool { return false }
func (p *portableRoot) IsKnownClosed(string) bool     { return false }
func (p *portableRoot) SeemsClosed(string) bool       { return false }
func (p *portableRoot) DescribeVolume(string) Volume  { return Volume{TotalBytes: math.MaxInt64} }

type portableFile struct {
	*os.File
	root *portableRoot
	path string
}

func (f portableFile) Stat() (Info, error) {
	info, err := f.File.Stat()
	if err != nil {
		return Info{}, err
	}
	return f.root.convertInfo(f.path, info), nil
}

// Sync opens the file again if Windows refuses to flush it through a read-only handle.
func (f portableFile) Sync() error {
	if err := f.File.Sync(); runtime.GOOS != "windows" || !errors.Is(err, fs.ErrPermission) {
		return err
	}
	writable, err := f.root.root.OpenFile(f.path, os.O_WRONLY, 0)
	if err != nil {
		return errors.Join(errors.ErrUnsupported, err)
	}
	return errors.Join(writable.Sync(), writable.Close())
}

func (portableFile) StartWriteback(_, _ int64) {}
func (portableFile) Preallocate(_, _ int64)    {}
