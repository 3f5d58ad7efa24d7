// Package sharedlog makes the segment writes of several storage nodes in one process durable with one fsync.
//
// The fsync of a segment is replaced by a copy of its new bytes in the log. The segments themselves are synced
// when they are closed, and before a log file is deleted. Open replays the log files of an earlier process.
//
// A log file is a sequence of records, with little-endian integers:
//
//	| CRC32C of the rest (4) | path size (4) | data size (4) | offset (8) | path | data |
package sharedlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	headerSize     = 20
	maxLogFileSize = 256 << 20
	// A segment with more new bytes than maxLoggedSize is synced itself.
	maxLoggedSize = 256 << 10
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type batch struct {
	records  []byte
	finished chan struct{}
	err      error
}

// Log is safe for concurrent use. After a failed write or checkpoint, every later sync fails.
type Log struct {
	filesystem vfs.FS
	directory  string
	signal     chan struct{}

	mutex      sync.Mutex
	pending    *batch
	dirtyFiles map[*loggedFile]bool
}

// Open replays and deletes the log files in directory. The log runs until the process ends.
func Open(filesystem vfs.FS, directory string) (*Log, error) {
	if err := filesystem.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	paths, err := filepath.Glob(filepath.Join(directory, "*.log"))
	for _, path := range paths {
		if err == nil {
			err = replayFile(path)
		}
	}
	if err != nil {
		return nil, err
	}
	log := &Log{filesystem: filesystem, directory: directory, signal: make(chan struct{}, 1), dirtyFiles: map[*loggedFile]bool{}}
	go log.writeBatches()
	return log, nil
}

func replayFile(logPath string) error {
	records, err := os.ReadFile(logPath)
	segments := map[string]*os.File{}
	for err == nil && len(records) >= headerSize {
		pathEnd := headerSize + int(binary.LittleEndian.Uint32(records[4:]))
		end := pathEnd + int(binary.LittleEndian.Uint32(records[8:]))
		if end > len(records) || crc32.Checksum(records[4:end], castagnoliTable) != binary.LittleEndian.Uint32(records) {
			break
		}
		path := string(records[headerSize:pathEnd])
		if segments[path] == nil {
			segments[path], err = os.OpenFile(path, os.O_WRONLY, 0)
		}
		if err == nil {
			_, err = segments[path].WriteAt(records[pathEnd:end], int64(binary.LittleEndian.Uint64(records[12:])))
		} else if errors.Is(err, fs.ErrNotExist) { // Compaction has deleted the segment.
			delete(segments, path)
			err = nil
		}
		records = records[end:]
	}
	for _, segment := range segments {
		err = errors.Join(err, segment.Sync(), segment.Close())
	}
	if err != nil {
		return err
	}
	return os.Remove(logPath)
}

func (l *Log) writeBatches() {
	var err error
	for number := 0; ; number++ {
		path := filepath.Join(l.directory, fmt.Sprintf("%010d.log", number))
		var file vfs.File
		if err == nil {
			file, err = l.filesystem.Create(path, vfs.WriteCategoryUnspecified)
		}
		if err == nil {
			err = errors.Join(file.Preallocate(0, maxLogFileSize), atomicfile.SyncDirectoryOn(l.filesystem, l.directory))
		}
		for size := 0; size < maxLogFileSize || err != nil; {
			current := l.takeBatch()
			if err == nil {
				_, err = file.WriteAt(current.records, int64(size))
			}
			if err == nil {
				err = file.SyncData()
			}
			size, current.err = size+len(current.records), err
			close(current.finished)
		}
		if err = errors.Join(file.Close(), l.syncSegments()); err == nil {
			err = l.filesystem.Remove(path)
		}
	}
}

func (l *Log) takeBatch() (taken *batch) {
	for taken == nil {
		<-l.signal
		runtime.Gosched() // The other nodes' windows end at the same instant.
		l.mutex.Lock()
		taken, l.pending = l.pending, nil
		l.mutex.Unlock()
	}
	return taken
}

func (l *Log) syncSegments() (err error) {
	l.mutex.Lock()
	files := maps.Clone(l.dirtyFiles)
	l.mutex.Unlock()
	for file := range files {
		file.closeMutex.Lock()
		if !file.isClosed {
			err = errors.Join(err, file.File.SyncData())
		}
		err = errors.Join(err, file.closeError)
		file.closeMutex.Unlock()
	}
	return err
}

// WrapFS returns filesystem, except that the segments that it creates are synced through the log.
func (l *Log) WrapFS(filesystem vfs.FS) vfs.FS { return &loggedFS{FS: filesystem, log: l} }

type loggedFS struct {
	vfs.FS
	log *Log
}

func (f *loggedFS) Unwrap() vfs.FS { return f.FS }

func (f *loggedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || filepath.Ext(path) != ".seg" {
		return file, err
	}
	return &loggedFile{File: file, log: f.log, path: path}, nil
}

type loggedFile struct {
	vfs.File
	log  *Log
	path string
	// records has the writes since the last SyncData, unless their unsyncedSize exceeds maxLoggedSize.
	records      []byte
	unsyncedSize int

	closeMutex sync.Mutex
	isClosed   bool
	closeError error
}

func (f *loggedFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.unsyncedSize += len(data); f.unsyncedSize <= maxLoggedSize {
		start := len(f.records)
		for _, value := range []int{0, len(f.path), len(data)} {
			f.records = binary.LittleEndian.AppendUint32(f.records, uint32(value))
		}
		f.records = append(append(binary.LittleEndian.AppendUint64(f.records, uint64(offset)), f.path...), data...)
		binary.LittleEndian.PutUint32(f.records[start:], crc32.Checksum(f.records[start+4:], castagnoliTable))
	}
	return f.File.WriteAt(data, offset)
}

func (f *loggedFile) SyncData() error {
	records, size := f.records, f.unsyncedSize
	if f.records, f.unsyncedSize = f.records[:0], 0; size > maxLoggedSize {
		return f.File.SyncData()
	}
	f.log.mutex.Lock()
	if f.log.pending == nil {
		f.log.pending = &batch{finished: make(chan struct{})}
	}
	joined := f.log.pending
	joined.records, f.log.dirtyFiles[f] = append(joined.records, records...), true
	f.log.mutex.Unlock()
	wait.SendSignal(f.log.signal)
	<-joined.finished
	return joined.err
}

func (f *loggedFile) Close() error {
	f.closeMutex.Lock()
	defer f.closeMutex.Unlock()
	if f.isClosed, f.closeError = true, f.File.SyncData(); f.closeError == nil {
		f.log.mutex.Lock()
		delete(f.log.dirtyFiles, f)
		f.log.mutex.Unlock()
	}
	return errors.Join(f.closeError, f.File.Close())
}
