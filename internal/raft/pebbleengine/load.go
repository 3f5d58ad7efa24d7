package pebbleengine

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/raft/state"
)

// loadFilePrefix names the tables of loaders until Pebble links them under names of its own.
const loadFilePrefix = "load-"

// loader implements state.Loader. Its tables overlap no data, so Pebble puts them
// in a low level and no compaction rewrites them.
type loader struct {
	engine *Engine
	path   string
	writer *sstable.Writer // Nil between tables.
	err    error
}

// NewLoader implements state.Engine.
func (e *Engine) NewLoader() state.Loader {
	if err := e.acquire(); err != nil {
		return &loader{err: err}
	}
	return &loader{engine: e, path: e.options.FS.PathJoin(e.directory, fmt.Sprint(loadFilePrefix, e.loaderCount.Add(1), ".tmp"))}
}

func (l *loader) Set(key, value []byte) error {
	if l.err == nil && l.writer == nil {
		l.writer, l.err = l.engine.createTable(l.path)
	}
	if l.err == nil {
		l.err = l.writer.Set(key, value)
	}
	if l.err == nil && l.writer.Raw().EstimatedSize() >= maxTableSize {
		return l.Commit()
	}
	return l.err
}

func (l *loader) Commit() error {
	if l.err == nil && l.writer != nil {
		l.err, l.writer = l.engine.ingestTable(l.writer, l.path), nil
		if l.err != nil {
			l.engine.fail(l.err)
		}
	}
	return l.err
}

func (l *loader) Close() {
	if l.writer != nil {
		_ = l.writer.Close() // the table is discarded
		_ = l.engine.options.FS.Remove(l.path)
	}
	if l.engine != nil {
		l.engine.users.Done()
	}
	*l = loader{err: errClosed}
}

func (e *Engine) createTable(path string) (*sstable.Writer, error) {
	file, err := e.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// Gradual writeback keeps the final fsync from delaying those of the Raft log.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: e.options.BytesPerSync})
	return sstable.NewWriter(newBufferedWritable(file), e.options.MakeWriterOptions(0, e.database.TableFormat())), nil
}

// ingestTable closes writer and durably adds its table to the database.
func (e *Engine) ingestTable(writer *sstable.Writer, path string) error {
	if err := writer.Close(); err != nil {
		return err
	}
	e.ingestMutex.Lock()
	defer e.ingestMutex.Unlock()
	return e.ingestTableLocked(path)
}

// ingestTableLocked requires e.ingestMutex.
func (e *Engine) ingestTableLocked(path string) error {
	if err := e.getFailure(); err != nil {
		return err
	}
	if err := e.database.Ingest(context.Background(), []string{path}); err != nil {
		return err
	}
	return e.getFailure()
}

// removeLoadFiles deletes the tables that a crash left.
func (e *Engine) removeLoadFiles() error {
	names, err := e.options.FS.List(e.directory)
	for _, name := range names {
		if strings.HasPrefix(name, loadFilePrefix) {
			err = errors.Join(err, e.options.FS.Remove(e.options.FS.PathJoin(e.directory, name)))
		}
	}
	return err
}

// EstimateSize implements state.Engine. It ignores the memtables.
func (e *Engine) EstimateSize(lower, upper []byte) uint64 {
	if e.acquire() != nil {
		return 0
	}
	defer e.users.Done()
	size, _ := e.database.EstimateDiskUsage(lower, upper) // zero after an error, which the next read reports
	return size
}
