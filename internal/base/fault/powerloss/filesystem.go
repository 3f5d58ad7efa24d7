// Package powerloss simulates the loss of the page cache for a real process.
// The process keeps an undo log of its writes through WrapFS. After it is
// killed, RevertUnsyncedWrites reverts those that no fsync covered.
//
// Only file content is reverted. Creations, renames and removals persist.
package powerloss

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// record is the header of an undo log record, followed by OldDataSize bytes.
type record struct {
	// Inode identifies the file across renames.
	Inode uint64
	// SyncedBefore makes the file's writes at lower log offsets durable. It is -1 in the record of a write.
	SyncedBefore int64
	// The remaining fields describe a write. Trailing zeros of the old data are omitted.
	Offset, Size, OldFileSize, OldDataSize int64
}

func getInode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// GetLogPath returns the undo log of the node that polls faultFile.
func GetLogPath(faultFile string) string { return faultFile + ".undo" }

type loggingFS struct {
	vfs.FS

	mutex   sync.Mutex
	log     *os.File
	logSize int64
}

// WrapFS returns a filesystem that appends to the undo log at logPath.
// filesystem must be backed by the operating system.
func WrapFS(filesystem vfs.FS, logPath string) (vfs.FS, error) {
	// Earlier records stay: a restart without power loss makes nothing durable.
	_, logSize, err := readUnsyncedWrites(logPath)
	if err != nil {
		return nil, err
	}
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	return &loggingFS{FS: filesystem, log: log, logSize: logSize}, log.Truncate(logSize)
}

func (f *loggingFS) appendRecord(header record, oldData []byte) error {
	encoded, err := binary.Append(nil, binary.LittleEndian, header)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	count, err := f.log.Write(append(encoded, oldData...))
	f.logSize += int64(count)
	return err
}

func (f *loggingFS) getLogSize() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.logSize
}

func (f *loggingFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &loggingFile{File: file, filesystem: f, inode: getInode(info)}, nil
}

func (f *loggingFS) Unwrap() vfs.FS { return f.FS }

func (f *loggingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.wrapFile(f.FS.Create(name, category))
	if err != nil {
		return nil, err
	}
	// The inode may have belonged to a removed file with unsynced writes.
	return file, file.(*loggingFile).logSync(func() error { return nil })
}

func (f *loggingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.wrapFile(f.FS.Open(name, options...))
}

func (f *loggingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.wrapFile(f.FS.OpenReadWrite(name, category, options...))
}

func (f *loggingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.ReuseForWrite(oldName, newName, category))
}

type loggingFile struct {
	vfs.File
	filesystem *loggingFS
	inode      uint64

	// mutex makes a record and its write atomic with respect to the start of an fsync.
	mutex    sync.Mutex
	position int64
}

func (f *loggingFile) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.position)
	f.position += int64(count)
	return count, err
}

func (f *loggingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	oldData := make([]byte, min(int64(len(data)), max(info.Size()-offset, 0)))
	if _, err := f.ReadAt(oldData, offset); err != nil {
		return 0, err
	}
	oldData = bytes.TrimRight(oldData, "\x00")
	header := record{
		Inode: f.inode, SyncedBefore: -1,
		Offset: offset, Size: int64(len(data)), OldFileSize: info.Size(), OldDataSize: int64(len(oldData)),
	}
	if err := f.filesystem.appendRecord(header, oldData); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *loggingFile) Sync() error { return f.logSync(f.File.Sync) }

func (f *loggingFile) SyncData() error { return f.logSync(f.File.SyncData) }

func (f *loggingFile) logSync(syncFile func() error) error {
	f.mutex.Lock()
	logSize := f.filesystem.getLogSize()
	f.mutex.Unlock()
	if err := syncFile(); err != nil {
		return err
	}
	return f.filesystem.appendRecord(record{Inode: f.inode, SyncedBefore: logSize}, nil)
}
