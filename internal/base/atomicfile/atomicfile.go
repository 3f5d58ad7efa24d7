// Package atomicfile replaces files so that a crash leaves the old or the new content.
package atomicfile

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Write durably replaces path with what fill writes. The umask applies to mode.
func Write(path string, mode os.FileMode, fill func(*os.File) error) error {
	temporaryPath := filepath.Join(filepath.Dir(path), ".tessera-"+rand.Text()+".tmp")
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return &os.PathError{Op: "create", Path: path, Err: errors.Unwrap(err)}
	}
	defer os.Remove(temporaryPath)
	if err = fill(file); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error { return SyncDirectoryOn(vfs.Default, path) }

// SyncDirectoryOn is SyncDirectory for a path of filesystem.
func SyncDirectoryOn(filesystem vfs.FS, path string) error {
	directory, err := filesystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory is os.MkdirAll that also makes each directory that it creates durable.
func CreateDirectory(path string, mode os.FileMode) error {
	return createDirectory(vfs.Default, path, mode)
}

func createDirectory(filesystem vfs.FS, path string, mode os.FileMode) error {
	var changedParents []string
	for current := filepath.Clean(path); current != filesystem.PathDir(current); current = filesystem.PathDir(current) {
		if _, err := filesystem.Stat(current); !errors.Is(err, os.ErrNotExist) {
			break
		}
		changedParents = append(changedParents, filesystem.PathDir(current))
	}
	if err := filesystem.MkdirAll(path, mode); err != nil {
		return err
	}
	for _, parent := range changedParents {
		if err := SyncDirectoryOn(filesystem, parent); err != nil {
			return err
		}
	}
	return nil
}

// WriteBytes durably replaces path with data.
func WriteBytes(path string, mode os.FileMode, data []byte) error {
	return Write(path, mode, func(file *os.File) error {
		_, err := file.Write(data)
		return err
	})
}

// WriteJSON durably replaces path with value, readable only by its owner.
func WriteJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return WriteBytes(path, 0o600, append(data, '\n'))
}

// ReadJSON decodes the file at path into value.
func ReadJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), value); err != nil {
		return &os.PathError{Op: "parse", Path: path, Err: err}
	}
	return nil
}
