package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

const (
	lockName = "lock"
	// stagingName is the directory of unfinished objects.
	stagingName    = ".tessera-staging"
	listPageLength = 1024
	// maxDirectoryDepth is that of packs/XX. It ends a listing in a loop of symlinks.
	maxDirectoryDepth = 2
)

var errRootReplaced = errors.New("the repository's directory was unmounted, moved or replaced during the command")

// directoryStore is bound to the directory that it first finds at root. It resolves paths, because an operator
// may link a part of the repository to another directory, which os.Root would refuse.
type directoryStore struct {
	root string

	mutex sync.Mutex
	// openedRoot keeps the filesystem from giving the identity of that directory to another.
	openedRoot *os.File
}

func (s *directoryStore) getPath(name string) string {
	return filepath.Join(s.root, filepath.FromSlash(name))
}

// checkRoot fails with errRootReplaced unless root is the directory that the first successful call found.
func (s *directoryStore) checkRoot() (err error) {
	s.mutex.Lock()
	if s.openedRoot == nil {
		s.openedRoot, err = os.Open(s.root)
	}
	opened := s.openedRoot
	if s.mutex.Unlock(); err != nil {
		return err
	}
	expected, err := opened.Stat()
	actual, pathError := os.Stat(s.root)
	if err = cmp.Or(err, pathError); err != nil {
		return fmt.Errorf("%w: %s", errRootReplaced, err.Error()) // It must not read as an absent object.
	} else if !os.SameFile(expected, actual) {
		return errRootReplaced
	}
	return nil
}

func (s *directoryStore) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.openedRoot != nil {
		_ = s.openedRoot.Close() // It was only read.
	}
}

func (s *directoryStore) Put(ctx context.Context, name string, data []byte) (err error) {
	if err := cmp.Or(ctx.Err(), s.checkRoot()); err != nil {
		return err
	}
	target := s.getPath(name)
	if err := errors.Join(os.MkdirAll(s.getPath(stagingName), 0o700), atomicfile.CreateDirectory(filepath.Dir(target), 0o700)); err != nil {
		return err
	}
	file, err := os.CreateTemp(s.getPath(stagingName), "")
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	// After this check the file is in the opened directory, so the rename cannot succeed in another one.
	if err = errors.Join(err, file.Close(), s.checkRoot()); err == nil {
		err = os.Rename(file.Name(), target)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // The next Lock removes it otherwise.
		return err
	}
	return errors.Join(atomicfile.SyncDirectory(filepath.Dir(target)), s.checkRoot())
}

func (s *directoryStore) Create(ctx context.Context, name string, data []byte) error {
	if _, err := os.Lstat(s.getPath(name)); err == nil {
		return fs.ErrExist
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.Put(ctx, name, data)
}

func (s *directoryStore) Read(ctx context.Context, name string, offset int64, buffer []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	file, err := os.Open(s.getPath(name))
	if err == nil {
		defer file.Close()
		_, err = file.ReadAt(buffer, offset)
	}
	if err := s.checkRoot(); err != nil {
		return err
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %s", ErrUnreadable, err.Error()) // No reader may take it for the end of its input.
	} else if mayBeDamage(err) {
		return fmt.Errorf("%w: %w", ErrReadFailed, err)
	}
	return err
}

// mayBeDamage is false for the errors that concern this process or its connection. Filesystems report damage with many others.
func mayBeDamage(err error) bool {
	number, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && !number.Temporary() && !errors.Is(number, fs.ErrPermission) &&
		!slices.Contains([]syscall.Errno{syscall.ENFILE, syscall.ENOMEM, syscall.ENOTCONN, syscall.ESTALE, syscall.EHOSTDOWN}, number)
}

func (s *directoryStore) List(ctx context.Context, directory string, visit func(name string, size int64) error) error {
	if err := s.checkRoot(); errors.Is(err, fs.ErrNotExist) {
		return nil // Lock has yet to create it.
	} else if err != nil {
		return err
	}
	err := s.listDirectory(ctx, directory, visit)
	return cmp.Or(s.checkRoot(), err)
}

// listDirectory reads in pages, because a directory may have millions of entries. It follows symlinks, as Put and Read do.
func (s *directoryStore) listDirectory(ctx context.Context, directory string, visit func(name string, size int64) error) error {
	file, err := os.Open(s.getPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for ctx.Err() == nil {
		entryNames, err := file.Readdirnames(listPageLength)
		if errors.Is(err, io.EOF) {
			return nil
		}
		for index := 0; err == nil && index < len(entryNames); index++ {
			err = s.visitEntry(ctx, path.Join(directory, entryNames[index]), visit)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *directoryStore) visitEntry(ctx context.Context, name string, visit func(name string, size int64) error) error {
	if name == lockName || name == "lost+found" || strings.HasPrefix(name, ".") { // Not objects.
		return nil
	}
	switch info, err := os.Stat(s.getPath(name)); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case mayBeDamage(err):
		return visit(name, UnknownSize)
	case err != nil:
		return err
	case info.IsDir() && strings.Count(name, "/") < maxDirectoryDepth:
		return s.listDirectory(ctx, name, visit)
	default:
		return visit(name, info.Size())
	}
}

func (s *directoryStore) Lock(ctx context.Context) (context.Context, func(), error) {
	err := s.checkRoot()
	if errors.Is(err, fs.ErrNotExist) {
		if err = atomicfile.CreateDirectory(s.root, 0o700); err == nil {
			err = s.checkRoot()
		}
	}
	if err != nil {
		return nil, nil, err
	}
	lock := flock.New(s.getPath(lockName), flock.SetFlag(os.O_CREATE|os.O_RDWR)) // On NFS, an exclusive lock requires write access.
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, nil, fmt.Errorf("lock %s: %w", lock.Path(), err)
	} else if !isLocked {
		return nil, nil, ErrLocked
	}
	if err := os.RemoveAll(s.getPath(stagingName)); err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return ctx, func() { _ = lock.Close() }, nil
}

func (s *directoryStore) Retain(context.Context, string, time.Time) error {
	return errors.New("a directory has no Object Lock; use an S3 bucket")
}
