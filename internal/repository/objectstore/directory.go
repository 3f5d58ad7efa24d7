package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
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
)

type directoryStore struct{ root string }

func (s directoryStore) getPath(name string) string {
	return filepath.Join(s.root, filepath.FromSlash(name))
}

func (s directoryStore) Put(ctx context.Context, name string, data []byte) (err error) {
	if err := ctx.Err(); err != nil {
		return err
	}
	target := s.getPath(name)
	// Only Lock creates the root, so a volume that is unmounted during a backup does not fill the disk beneath it.
	if _, err := os.Stat(s.root); err != nil {
		return err
	}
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
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), target)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // The next Lock removes it otherwise.
		return err
	}
	return atomicfile.SyncDirectory(filepath.Dir(target))
}

func (s directoryStore) Create(ctx context.Context, name string, data []byte) error {
	if _, err := os.Lstat(s.getPath(name)); err == nil {
		return fs.ErrExist
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.Put(ctx, name, data)
}

func (s directoryStore) Read(ctx context.Context, name string, offset int64, buffer []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	file, err := os.Open(s.getPath(name))
	if err == nil {
		defer file.Close()
		_, err = file.ReadAt(buffer, offset)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %s", ErrUnreadable, err.Error()) // No reader may take it for the end of its input.
	}
	return err
}

// List reads a directory in pages, because one may have millions of entries.
func (s directoryStore) List(ctx context.Context, directory string, visit func(name string, size int64) error) error {
	file, err := os.Open(s.getPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for ctx.Err() == nil {
		entries, err := file.Readdir(listPageLength)
		if errors.Is(err, io.EOF) {
			return nil
		}
		for index := 0; err == nil && index < len(entries); index++ {
			switch name := path.Join(directory, entries[index].Name()); {
			case name == lockName || name == "lost+found" || strings.HasPrefix(name, "."): // Not objects.
			case entries[index].IsDir():
				err = s.List(ctx, name, visit)
			default:
				err = visit(name, entries[index].Size())
			}
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s directoryStore) Lock(ctx context.Context) (context.Context, func(), error) {
	if err := atomicfile.CreateDirectory(s.root, 0o700); err != nil {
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

func (s directoryStore) Retain(context.Context, string, time.Time) error {
	return errors.New("a directory has no Object Lock; use an S3 bucket")
}
