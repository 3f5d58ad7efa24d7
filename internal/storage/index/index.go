// Package index maps the hashes of a disk's blocks to their records, in hash order, on disk.
//
// Changes collect in a memtable. Flush writes it as a run, and Merge joins runs of similar size:
//
//	ID.run:  { { hash (32) | segment (4) | offset (4) | size and flags (4) | stamp (4) | trash time (8) }... | checksum (4) }...
//	         | first 8 bytes of each page | Bloom filter
//
// Only the footers stay in memory, 2.1 bytes per entry. The kernel caches the 4 KiB pages.
// The manifest names the runs, and holds the totals and the segment states at the last flush.
//
// The index is derived data and has no log: after a crash it is in the state of the last flush, and
// if a file is missing or damaged Open returns an empty one. It needs no free space to open or to
// take changes. Stamps and flags go to the runs like the rest of an entry, which bounds their
// memory, but a later process decodes only the trash state.
package index

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/block"
)

var (
	// ErrDamaged means that a run is unreadable. Every later call fails, and the next Open starts empty.
	ErrDamaged = errors.New("block index is damaged")
	// ErrWouldBlock is returned by TryUpdate if the entry may be on disk.
	ErrWouldBlock = errors.New("block index entry is not in memory")
)

const (
	defaultMemtableLength = 128 << 10
	// maxUnflushedBytes bounds the segments that a restart replays when blocks are large.
	maxUnflushedBytes = 8 << 30
)

// Options configures an Index.
type Options struct {
	FS vfs.FS
	// ManifestDirectory is on the disk of the segments, so that it never outlives or predates them.
	ManifestDirectory string
	// RunDirectory may be on another disk. No other index may use it.
	RunDirectory   string
	PartitionCount int
	// MemtableLength is the number of changes at which a flush is due. Zero selects 131,072.
	MemtableLength int
	// GetClock, if set, returns the current value of Entry.TrashTime. Each flush records it.
	GetClock func() int64
	Logger   *slog.Logger
}

// Index is safe for concurrent use. It starts no goroutine, and does no I/O under its mutex.
type Index struct {
	options       Options
	flushRequests chan struct{}
	failure       atomic.Pointer[error]

	pageReadCount, writtenBytes atomic.Int64

	mutex    sync.Mutex
	memtable memtable
	// scratch is the argument of a change function, which would otherwise escape to the heap.
	scratch Entry
	// frozen is the memtable that Flush writes, or failed to write.
	frozen *frozenState
	// runs is newest first. The slice is immutable.
	runs []*run
	// flushCount changes whenever entries leave memory.
	flushCount     uint64
	isDirty        bool
	unflushedBytes int64
	partitions     []partitionTotals
	segments       map[uint32]Segment
	totals         Totals
	// unreadableRanges is keyed by segment ID.
	unreadableRanges map[uint32]unreadableRange

	flushMutex, mergeMutex sync.Mutex
	// manifestMutex guards the fields below, and is held to change runs.
	manifestMutex sync.Mutex
	// flushed matches the entries in runs.
	flushed         checkpoint
	isManifestStale bool
	// obsoleteRuns are deleted once the manifest no longer names them.
	obsoleteRuns []runHeader
}

// Get returns the entry of hash.
func (x *Index) Get(hash block.Hash) (result Entry, err error) {
	err = x.Update(hash, func(found *Entry) { result = *found })
	return result, err
}

// Update calls change once, under the index's mutex, with the entry of hash, and stores the result.
func (x *Index) Update(hash block.Hash, change func(*Entry)) error {
	return x.updateEntry(hash, change, true)
}

// TryUpdate is Update for a caller that must not wait for the disk.
func (x *Index) TryUpdate(hash block.Hash, change func(*Entry)) error {
	return x.updateEntry(hash, change, false)
}

func (x *Index) updateEntry(hash block.Hash, change func(*Entry), mayBlock bool) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	previous, err := x.findLocked(hash, mayBlock)
	if err != nil {
		return err
	}
	x.scratch = previous
	updated := &x.scratch
	if change(updated); updated.Size == 0 {
		*updated = Entry{Hash: hash}
	}
	if *updated != previous {
		x.countLocked(&previous, -1)
		x.countLocked(updated, 1)
		x.memtable.set(updated)
		x.isDirty = true
		x.requestFlushLocked()
	}
	return nil
}

// findLocked releases the mutex while it reads runs. The result is current when it returns.
func (x *Index) findLocked(hash block.Hash, mayBlock bool) (Entry, error) {
	var stored Entry
	for isRead, readFlushCount := false, uint64(0); ; isRead = true {
		if err := x.GetError(); err != nil {
			return Entry{}, err
		}
		found, isFound := x.memtable.get(&hash)
		if !isFound && x.frozen != nil {
			found, isFound = x.frozen.memtable.get(&hash)
		}
		if isFound {
			return found, nil
		}
		if isRead && readFlushCount == x.flushCount {
			return stored, nil
		}
		runs := x.runs
		for len(runs) > 0 && !runs[0].filter.mayContain(&hash) {
			runs = runs[1:]
		}
		if len(runs) == 0 {
			return Entry{Hash: hash}, nil
		}
		if !mayBlock {
			return Entry{}, ErrWouldBlock
		}
		readFlushCount = x.flushCount
		acquireRuns(runs)
		x.mutex.Unlock()
		stored = x.findInRuns(runs, hash)
		releaseRuns(runs)
		x.mutex.Lock()
	}
}

// findInRuns records any failure for GetError.
func (x *Index) findInRuns(runs []*run, hash block.Hash) Entry {
	result := Entry{Hash: hash}
	for _, source := range runs {
		if source.filter.mayContain(&hash) {
			x.pageReadCount.Add(1)
			if isFound, err := source.find(&result); x.noteError(err) != nil || isFound {
				break
			}
		}
	}
	return result
}

// GetError returns ErrDamaged once a read has failed, and an error after Close.
func (x *Index) GetError() error {
	if err := x.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// noteError returns err. For ErrDamaged it first discards the manifest.
func (x *Index) noteError(err error) error {
	if errors.Is(err, ErrDamaged) && x.failure.CompareAndSwap(nil, new(err)) {
		x.manifestMutex.Lock()
		defer x.manifestMutex.Unlock()
		x.options.Logger.Error("the next start rebuilds the block index", "error", errors.Join(err, x.options.FS.Remove(x.getManifestPath())))
	}
	return err
}

// Stats describes the files and the memory of an index.
type Stats struct {
	RunCount, DiskBytes, MemoryBytes int64
	// UnflushedCount is the number of changes in memory.
	UnflushedCount int64
	// PageReadCount counts the reads of lookups, and WrittenBytes the output of flushes and merges.
	PageReadCount, WrittenBytes int64
}

// GetStats returns the current figures.
func (x *Index) GetStats() Stats {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	stats := Stats{
		RunCount: int64(len(x.runs)), UnflushedCount: int64(len(x.memtable.log)),
		PageReadCount: x.pageReadCount.Load(), WrittenBytes: x.writtenBytes.Load(),
	}
	if x.frozen != nil {
		stats.UnflushedCount += int64(len(x.frozen.memtable.log))
	}
	stats.MemoryBytes = stats.UnflushedCount * 2 * entrySize // The map takes about as much as the log.
	for _, listed := range x.runs {
		stats.DiskBytes += listed.getFileSize()
		stats.MemoryBytes += int64(len(listed.fences) + len(listed.filter))
	}
	return stats
}

// Close releases the files without a flush. A Flush in progress fails. No Merge may be in progress.
func (x *Index) Close() {
	x.failure.CompareAndSwap(nil, new(errors.New("block index is closed")))
	x.manifestMutex.Lock()
	defer x.manifestMutex.Unlock()
	x.mutex.Lock()
	runs := x.runs
	x.runs = nil
	x.mutex.Unlock()
	releaseRuns(runs)
}
