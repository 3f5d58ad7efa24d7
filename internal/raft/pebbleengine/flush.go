package pebbleengine

import (
	"bufio"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/raft/memtable"
)

const (
	// The size of each memtable is random, because the replicas of a group apply the
	// same writes and would otherwise all flush at once, which delays its quorum.
	minMemtableSize = 40 << 20
	maxMemtableSize = 88 << 20
	// Commits wait while this many memtables exist and the newest is full.
	maxMemtableCount = 4
	// flushFileName holds a table until Pebble links it under a name of its own.
	flushFileName = "flush.tmp"
)

func chooseMemtableSize() int { return minMemtableSize + rand.IntN(maxMemtableSize-minMemtableSize) }

// commitWrites atomically adds writes to the newest memtable.
func (e *Engine) commitWrites(writes *memtable.Table) {
	delay := computeCommitDelay(writes.Size(), e.statistics.Load().SublevelCount)
	time.Sleep(delay)
	e.commitDelay.Add(int64(delay))
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for e.memtables[0].Size() >= e.memtableSize && e.getFailure() == nil {
		if len(e.memtables) < maxMemtableCount {
			e.rotateMemtableLocked()
		} else {
			startTime := time.Now()
			e.flushEnded.Wait()
			e.commitDelay.Add(int64(time.Since(startTime)))
		}
	}
	e.memtables[0].AppendTable(writes)
}

// Flush implements state.Engine.
func (e *Engine) Flush() error {
	if err := e.acquire(); err != nil {
		return err
	}
	defer e.users.Done()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.memtables[0].Size() > 0 {
		e.rotateMemtableLocked()
	}
	for _, pending := range e.memtables[1:] {
		for slices.Contains(e.memtables, pending) && e.getFailure() == nil {
			e.flushEnded.Wait()
		}
	}
	return e.getFailure()
}

// rotateMemtableLocked requires that its caller has acquired the engine.
func (e *Engine) rotateMemtableLocked() {
	e.memtableSize = chooseMemtableSize()
	e.memtables = append([]*memtable.Table{e.memtables[0].NewSuccessor()}, e.memtables...)
	if len(e.memtables) == 2 {
		oldest := e.memtables[1]
		e.users.Go(func() { e.flushMemtables(oldest) })
	}
}

// flushMemtables ingests memtables from the oldest, so the disk always holds a
// prefix of the commits. It returns when only the newest remains or the engine fails.
func (e *Engine) flushMemtables(oldest *memtable.Table) {
	for hasMore := true; hasMore; {
		path := e.options.FS.PathJoin(e.directory, flushFileName)
		err := e.writeMemtable(oldest, path)
		e.ingestMutex.Lock()
		beforeFlush := e.database.NewSnapshot()
		e.mutex.Lock()
		e.beforeFlush = beforeFlush
		e.mutex.Unlock()
		if err == nil {
			err = e.ingestTableLocked(path)
		}
		if err != nil {
			e.fail(err)
		}
		e.mutex.Lock()
		e.beforeFlush = nil
		if hasMore = e.getFailure() == nil; hasMore {
			e.memtables = slices.Clone(e.memtables[:len(e.memtables)-1])
			oldest, hasMore = e.memtables[len(e.memtables)-1], len(e.memtables) > 1
		}
		e.flushEnded.Broadcast()
		e.mutex.Unlock()
		e.ingestMutex.Unlock()
		_ = beforeFlush.Close() // It never fails. Its open iterators keep their tables.
	}
}

func (e *Engine) writeMemtable(table *memtable.Table, path string) error {
	writer, err := e.createTable(path)
	if err != nil {
		return err
	}
	return errors.Join(table.WriteSorted(writer), writer.Close())
}

// bufferedWritable avoids the system call that Pebble makes for each block of 4 KiB.
type bufferedWritable struct {
	objstorage.Writable
	buffer *bufio.Writer
}

func newBufferedWritable(file vfs.File) bufferedWritable {
	const bufferSize = 256 << 10
	writable := objstorageprovider.NewFileWritable(file)
	return bufferedWritable{Writable: writable, buffer: bufio.NewWriterSize(file, bufferSize)}
}

func (w bufferedWritable) Write(data []byte) error {
	_, err := w.buffer.Write(data)
	return err
}

func (w bufferedWritable) Finish() error { return errors.Join(w.buffer.Flush(), w.Writable.Finish()) }
