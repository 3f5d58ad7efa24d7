// Package pebbleengine implements state.Engine on Pebble. Pebble's own
// write-ahead log is off: the Raft log already holds every unflushed entry.
// Writes go to tables of package memtable, which Pebble ingests as sorted files.
package pebbleengine

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/memtable"
	"github.com/tessera-drive/tessera/internal/raft/state"
)

var (
	// ErrCorrupt marks a failure that reopening cannot repair.
	ErrCorrupt = errors.New("the metadata database is corrupt")
	errClosed  = errors.New("the metadata database is closed")
)

// Engine is an open database. After its first storage error it writes nothing
// more to the disk and fails every operation.
type Engine struct {
	database  *pebble.DB
	options   *pebble.Options
	directory string
	onFailure func(error)
	failure   atomic.Pointer[error]
	// loaderCount numbers the files of loaders.
	loaderCount atomic.Uint64
	statistics  atomic.Pointer[Statistics]
	commitDelay atomic.Int64 // A time.Duration.

	mutex sync.Mutex
	// memtables is ordered from the newest, which alone accepts writes. The slice is replaced, never modified.
	memtables []*memtable.Table
	// memtableSize is the size at which the newest memtable is full.
	memtableSize int
	flushEnded   *sync.Cond
	// beforeFlush is set while a memtable may be both in memtables and in database. Views
	// read it instead of database, which would apply that memtable's merges twice.
	beforeFlush *pebble.Snapshot
	// ingestMutex keeps beforeFlush from hiding a loader's table. It is locked before mutex.
	ingestMutex sync.Mutex

	closeMutex sync.RWMutex // orders users.Add before users.Wait
	users      sync.WaitGroup
	closed     chan struct{}
}

// Open opens or creates the database in directory. onFailure receives the
// first storage error, from any goroutine.
func Open(filesystem vfs.FS, directory string, logger *slog.Logger, onFailure func(error)) (*Engine, error) {
	return openWithCache(filesystem, directory, chooseCacheSize(), logger, onFailure)
}

func openWithCache(filesystem vfs.FS, directory string, cacheSize int64, logger *slog.Logger, onFailure func(error)) (*Engine, error) {
	engine := &Engine{directory: directory, onFailure: onFailure, memtables: []*memtable.Table{memtable.New()}, memtableSize: chooseMemtableSize()}
	engine.flushEnded, engine.closed = sync.NewCond(&engine.mutex), make(chan struct{})
	options := &pebble.Options{
		FS:                         &failStopFS{FS: filesystem, engine: engine},
		Logger:                     logAdapter{logger},
		Merger:                     counterMerger,
		DisableWAL:                 true,
		FormatMajorVersion:         pebble.FormatTableFormatV6,
		CacheSize:                  cacheSize,
		L0CompactionThreshold:      8, // A compaction after four flushes; see journal/metadata-cpu.md.
		L0StopWritesThreshold:      64,
		MaxOpenFiles:               maxOpenFiles,
		LBaseMaxBytes:              256 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, min(max(runtime.GOMAXPROCS(0)-1, 1), 3) }, // One core stays free for commits.
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { engine.fail(errors.Join(ErrCorrupt, info.Details)) },
		},
	}
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(int64(8<<20)<<level, maxTableSize)
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.EnsureDefaults()

	database, err := pebble.Open(directory, options)
	if err != nil {
		if writeError := engine.getFailure(); writeError != nil {
			err = writeError
		} else if strings.Contains(err.Error(), "unknown format major version") { // Pebble has no sentinel for it.
			err = errors.Join(group.ErrUnsupportedFormat, err)
		} else if isDamaged(err) {
			err = errors.Join(ErrCorrupt, err)
		}
		return nil, fmt.Errorf("open %s: %w", directory, err)
	}
	engine.database, engine.options = database, options
	engine.sampleStatistics()
	engine.users.Go(engine.sampleStatisticsUntilClosed)
	if err := engine.removeLoadFiles(); err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	return engine, nil
}

// isDamaged classifies an error of pebble.Open. Pebble does not mark every
// parse error as corruption, so anything but a failed system call counts.
func isDamaged(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || !errors.As(err, new(syscall.Errno))
}

func (e *Engine) fail(err error) {
	if pebble.IsCorruptionError(err) && !errors.Is(err, ErrCorrupt) {
		err = errors.Join(ErrCorrupt, err)
	}
	if e.failure.CompareAndSwap(nil, &err) {
		e.onFailure(err)
	}
}

func (e *Engine) getFailure() error {
	if err := e.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// acquire keeps the database open until e.users.Done, unless it returns an error.
func (e *Engine) acquire() error {
	e.closeMutex.RLock()
	defer e.closeMutex.RUnlock()
	err := e.getFailure()
	if err == nil {
		e.users.Add(1)
	}
	return err
}

// NewView implements state.Engine.
func (e *Engine) NewView() state.View {
	created := &view{}
	created.open(e)
	return created
}

// NewBatch implements state.Engine.
func (e *Engine) NewBatch() state.Batch { return openBatch(e) }

// Close fails open views and batches, waits until they are closed, and closes
// the database without flushing it.
func (e *Engine) Close() error {
	e.closeMutex.Lock()
	e.failure.CompareAndSwap(nil, &errClosed)
	e.closeMutex.Unlock()
	close(e.closed)
	e.users.Wait()
	return e.database.Close()
}

type logAdapter struct{ logger *slog.Logger }

func (a logAdapter) Infof(format string, arguments ...any) {
	a.logger.Debug("pebble: " + fmt.Sprintf(format, arguments...))
}

func (a logAdapter) Errorf(format string, arguments ...any) {
	a.logger.Warn("pebble: " + fmt.Sprintf(format, arguments...))
}

func (a logAdapter) Fatalf(format string, arguments ...any) {
	panic("pebble: " + fmt.Sprintf(format, arguments...))
}
