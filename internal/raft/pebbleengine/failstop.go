package pebbleengine

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failStopFS hides write errors from Pebble, which exits the process on a failed
// manifest write and retries a failed flush without delay. The first error
// fails the engine instead, and every later modification is discarded, so the
// directory looks as if the process had crashed at that point.
type failStopFS struct {
	vfs.FS
	engine *Engine
}

// runModification runs modify unless the engine has failed. It always returns nil.
func (e *Engine) runModification(modify func() error) error {
	if failure := e.getFailure(); failure == nil || errors.Is(failure, errClosed) {
		if err := modify(); err != nil {
			e.fail(err)
			e.failure.CompareAndSwap(&errClosed, &err)
		}
	}
	return nil
}

func (f *failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file := vfs.NewMemFile(nil)
	err := f.engine.runModification(func() error {
		created, err := f.FS.Create(name, category)
		if err == nil {
			file = created
		}
		return err
	})
	return &failStopFile{File: file, engine: f.engine}, err
}

func (f *failStopFS) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &failStopFile{File: file, engine: f.engine}, nil
}

func (f *failStopFS) Remove(name string) error {
	return f.engine.runModification(func() error {
		if err := f.FS.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

func (f *failStopFS) Rename(oldName, newName string) error {
	return f.engine.runModification(func() error { return f.FS.Rename(oldName, newName) })
}

// Link reports its errors, because Pebble then copies the file or fails the ingestion.
func (f *failStopFS) Link(oldName, newName string) error {
	if err := f.engine.getFailure(); err != nil {
		return err
	}
	return f.FS.Link(oldName, newName)
}

func (f *failStopFS) Unwrap() vfs.FS { return f.FS }

type failStopFile struct {
	vfs.File
	engine *Engine
}

func (f *failStopFile) Write(data []byte) (int, error) {
	return len(data), f.engine.runModification(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f *failStopFile) Sync() error { return f.engine.runModification(f.File.Sync) }

func (f *failStopFile) SyncData() error { return f.engine.runModification(f.File.SyncData) }

func (f *failStopFile) SyncTo(length int64) (bool, error) {
	return false, f.engine.runModification(func() error {
		_, err := f.File.SyncTo(length)
		return err
	})
}
