package segment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/index"
)

var (
	// ErrNotFound is returned by Read and View for a block that the store does not hold.
	ErrNotFound = errors.New("block not found")
	// ErrCorrupt is returned by Read and View for a copy that is damaged or unreadable.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrUnreadable is the ErrCorrupt of an I/O error. The copy may be intact, and a later read may succeed.
	ErrUnreadable = fmt.Errorf("%w or unreadable", ErrCorrupt)
	// ErrFull is returned by Put and Compact when the disk has no space for the write.
	ErrFull = errors.New("disk is full")
	// ErrExpired means that a queued write was discarded, because the disk finished nothing for its Schedule.Timeout.
	ErrExpired = errors.New("the write timed out in the disk's queue")
	// ErrClosed is returned by Put and Compact after Close.
	ErrClosed = errors.New("segment store is closed")
	// ErrUnknownFormat is returned by Open for files of another format version.
	ErrUnknownFormat = errors.New("unknown segment format")
)

const (
	defaultSegmentSize = 256 << 20
	// A segment ends within one batch of its size limit, and offsets have 32 bits.
	maxSegmentSize = 1 << 30
	maxPutSize     = 1 << 30
)

// Options configures a Store.
type Options struct {
	FS vfs.FS
	// Directory holds the segments. Open creates it; the caller ensures that no other store uses it.
	Directory string
	// IndexDirectory holds the runs of the index, and is Directory if empty. No other store may use it.
	IndexDirectory string
	// ImportDirectory, if it exists, holds the segments of another store on the same filesystem. Open moves them to Directory.
	ImportDirectory string
	// WasUsed tells that an earlier process has opened a store in Directory.
	WasUsed bool
	// IndexMemtableLength is index.Options.MemtableLength.
	IndexMemtableLength int
	// PartitionCount is the length of the cluster's partition table. Another value rebuilds the index.
	PartitionCount int
	// SegmentSize is the size at which a segment is sealed. Larger segments mean fewer files, but a
	// longer scan after a crash. Zero selects 256 MiB, or 1/64 of a smaller disk.
	SegmentSize int64
	// ReservedBytes is the free space that only compaction may use. Zero selects twice SegmentSize.
	ReservedBytes int64
	// BusySyncInterval is the shortest time between the starts of two batches at BusyWriteRate and
	// above. An fsync costs more CPU than the small writes that it covers.
	BusySyncInterval time.Duration
	// AllowsDirectWrites, if set, reports whether a sustained flow of large blocks may bypass the page cache.
	AllowsDirectWrites func() bool
	// AllowsTrashLog, if set, reports whether the cluster version permits the format of trash_log.go.
	AllowsTrashLog func() bool
	// AllowsPieceTables, if set, reports whether the cluster version permits records of version 2.
	AllowsPieceTables func() bool
	// GetMinSegmentAge, if set, returns the time after its last write during which only Compact with a minDeadFraction of 0 frees a segment's space.
	GetMinSegmentAge func() time.Duration
	// WriteCacheSize is how many of the newest written bytes stay in the page cache. 0 means no limit.
	WriteCacheSize int64
	// CheckDirectory, if set, fails while a restart would not find Directory. The store then pins nothing.
	CheckDirectory func() error
	// DisablesEarlyFlushes leaves quarantines and restored trash to the next SyncIndex, so that no
	// goroutine decides what survives a crash in a deterministic simulation.
	DisablesEarlyFlushes bool
	// GetTime is the clock of the times that Trash and EmptyTrash receive. Nil selects time.Now.
	GetTime func() time.Time
	// Logger may be nil.
	Logger *slog.Logger
	// OnDamage, if set, is called for each quarantined block. It must not block.
	OnDamage func(block.Hash)
	// OnFlush, if set, is called after each fsync that served StartPut, with the longest time that
	// such a write waited. It must not block.
	OnFlush func(latency time.Duration)
}

func (o *Options) applyDefaults() error {
	if o.PartitionCount <= 0 || o.SegmentSize < 0 || o.SegmentSize > maxSegmentSize {
		return fmt.Errorf("PartitionCount %d must be positive and SegmentSize %d at most %d", o.PartitionCount, o.SegmentSize, maxSegmentSize)
	}
	if o.SegmentSize == 0 {
		o.SegmentSize = defaultSegmentSize
		if usage, err := o.FS.GetDiskUsage(o.Directory); err == nil && usage.TotalBytes > 0 {
			o.SegmentSize = int64(min(usage.TotalBytes/64, defaultSegmentSize))
		}
	}
	if o.ReservedBytes == 0 {
		o.ReservedBytes = 2 * o.SegmentSize
	}
	if o.GetTime == nil {
		o.GetTime = time.Now
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	if o.CheckDirectory == nil {
		o.CheckDirectory = func() error { return nil }
	}
	if o.OnDamage == nil {
		o.OnDamage = func(block.Hash) {}
	}
	if o.OnFlush == nil {
		o.OnFlush = func(time.Duration) {}
	}
	return nil
}

// Store is the block engine of one disk. Its methods are safe for concurrent use.
type Store struct {
	options Options
	index   *index.Index
	files   *fileSet
	space   *spaceMonitor
	writer  *writer
	marks   damageMarks
	corrupt corruptRecords

	mergeRequests       chan struct{}
	quarantineSignal    chan struct{}
	indexWorkers        sync.WaitGroup
	stopIndexWorkers    context.CancelFunc
	hasUnsyncedRemovals atomic.Bool
	flushError          atomic.Pointer[error]
	// hasRebuildFlushFailed is used only during Open.
	hasRebuildFlushFailed bool
	trash                 trashSchedule
	trashMark             trashMark
	trashTimeOrigin       time.Time
	// trashMutex makes EmptyTrash wait for a concurrent call, which has taken the expired partitions.
	trashMutex sync.Mutex
	// summaryMutex keeps a summary that predates a hole from being written after it.
	summaryMutex sync.Mutex
	// isPunchUnsupported is guarded by compactionSlot.
	isPunchUnsupported bool
	// readSemaphore and interactiveReadSemaphore each hold maxConcurrentReadBytes.
	readSemaphore, interactiveReadSemaphore *semaphore.Weighted
	// compactionSlot holds a token while Compact or PunchHoles runs.
	compactionSlot chan struct{}
	closeOnce      sync.Once

	// directoryError holds the latest failure of Options.CheckDirectory until that succeeds.
	directoryError atomic.Pointer[error]
	// lostFileCount counts the damaged files. CheckFiles has quarantined the blocks of quarantinedFileCount of them.
	lostFileCount        atomic.Int64
	quarantinedFileCount int64
	lossMutex            sync.Mutex
	directoryCheck       directoryCheck
	mayLackSegments      atomic.Bool
	// uncheckedFiles is the rest of the current round of CheckFiles.
	uncheckedFiles []*segmentFile
}

// Open loads the index and adds the records that it lacks. It needs no free disk space.
func Open(options Options) (*Store, error) {
	options.IndexDirectory = cmp.Or(options.IndexDirectory, options.Directory)
	if err := cmp.Or(options.FS.MkdirAll(options.Directory, 0o700), options.FS.MkdirAll(options.IndexDirectory, 0o700)); err != nil {
		return nil, err
	}
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	store := &Store{
		options:          options,
		mergeRequests:    make(chan struct{}, 1),
		quarantineSignal: make(chan struct{}, 1),
		trash:            trashSchedule{oldestTimes: map[placement.PartitionID]int64{}},
		marks:            damageMarks{current: Damage{}, stored: map[string]bool{}},
		files:            newFileSet(options.FS, options.Directory),
		space:            &spaceMonitor{filesystem: options.FS, directory: options.Directory, reservedBytes: options.ReservedBytes},
		readSemaphore:    semaphore.NewWeighted(maxConcurrentReadBytes),
		compactionSlot:   make(chan struct{}, 1),
	}
	store.interactiveReadSemaphore = semaphore.NewWeighted(maxConcurrentReadBytes)
	store.index = index.Open(index.Options{
		FS: options.FS, ManifestDirectory: options.Directory, RunDirectory: options.IndexDirectory,
		PartitionCount: options.PartitionCount, MemtableLength: options.IndexMemtableLength, Logger: options.Logger,
		GetClock: func() int64 { return store.getTrashTime(options.GetTime()) },
	})
	store.loadClosedMark()
	var lastSegmentID uint32
	err := store.loadTrash()
	if err == nil {
		lastSegmentID, err = store.recoverSegments()
	}
	if err == nil {
		err = store.applyTrashLog()
	}
	if err == nil {
		err = store.loadDamageMarks(lastSegmentID > 0)
	}
	if err != nil {
		store.index.Close()
		return nil, fmt.Errorf("open segments in %s: %w", options.Directory, err)
	}
	store.writer = startWriter(store, lastSegmentID)
	store.startIndexWorkers()
	return store, nil
}

// Close finishes the queued writes, seals the active segment and flushes the index.
func (s *Store) Close() error {
	s.closeOnce.Do(func() {
		s.writer.stop()
		s.stopIndexWorkers()
		s.indexWorkers.Wait()
		if s.SyncIndex() == nil { // After a failure, the next Open replays more.
			s.saveClosedMark()
		}
		s.index.Close()
		s.files.close()
	})
	return nil
}

// Stats summarizes a store.
type Stats struct {
	// BlockCount and LiveBytes cover the data of live blocks.
	BlockCount, LiveBytes int64
	// TrashedCount and TrashedBytes cover the data of trashed blocks.
	TrashedCount, TrashedBytes int64
	// DiskBytes is the size of all segments without their holes, of which Compact can reclaim DeadBytes.
	DiskBytes, DeadBytes int64
	// AvailableBytes is the space left for new blocks, or 0 if the filesystem does not report it.
	AvailableBytes int64
	// IsFull is set while new blocks are refused.
	IsFull bool
	// WriteError is the I/O error of the latest write, or nil.
	WriteError error
}

// GetWriteError returns the error of Options.CheckDirectory or of the latest write, or nil.
func (s *Store) GetWriteError() error {
	if err := cmp.Or(s.directoryError.Load(), s.writer.lastError.Load()); err != nil {
		return *err
	}
	return nil
}

// CountSyncs returns the number of batches, of any class, that the store has fsynced.
func (s *Store) CountSyncs() int64 { return s.writer.syncCount.Load() }

// Stats returns the current totals and measures the free space.
func (s *Store) Stats() Stats {
	totals := s.index.GetTotals()
	stats := Stats{
		BlockCount: totals.Live.BlockCount, LiveBytes: totals.Live.ByteCount,
		TrashedCount: totals.Trashed.BlockCount, TrashedBytes: totals.Trashed.ByteCount,
		DiskBytes: totals.SegmentBytes, DeadBytes: max(totals.SegmentBytes-totals.ReferencedBytes-headerSize*totals.Stored.BlockCount, 0),
	}
	stats.AvailableBytes, stats.IsFull = s.space.getStatus()
	stats.WriteError = s.GetWriteError()
	return stats
}
