package segment

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/tessera-drive/tessera/block"
)

var (
	// ErrNotFound is returned by Read and View for a block that the store does not hold.
	ErrNotFound = errors.New("block not found")
	// ErrCorrupt is returned by Read and View for a copy that is damaged or unreadable.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrFull is returned by Put and Compact when the disk has no space for the write.
	ErrFull = errors.New("disk is full")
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
	// PartitionCount is the length of the cluster's partition table. It is not stored on disk.
	PartitionCount int
	// SegmentSize is the size at which a segment is sealed. Larger segments mean fewer files, but a
	// longer scan after a crash. Zero selects 256 MiB, or 1/64 of a smaller disk.
	SegmentSize int64
	// ReservedBytes is the free space that only compaction may use. Zero selects twice SegmentSize.
	ReservedBytes int64
	// GetSyncInterval, if set, returns the shortest time between the starts of two batches while
	// writes are concurrent. An fsync costs more CPU than the small writes that it covers.
	GetSyncInterval func() time.Duration
	// AllowsDirectWrites, if set, reports whether a sustained flow of large blocks may bypass the page cache.
	AllowsDirectWrites func() bool
	// GetWriteCacheSize, if set, returns how many of the newest written bytes stay in the page cache. 0 means no limit.
	GetWriteCacheSize func() int64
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
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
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
	options    Options
	partitions []partitionIndex
	files      *fileSet
	space      *spaceMonitor
	writer     *writer

	live, trashed total
	// readSemaphore holds maxConcurrentReadBytes.
	readSemaphore *semaphore.Weighted
	// compactionSlot holds a token while Compact runs.
	compactionSlot chan struct{}
	closeOnce      sync.Once
}

// Open rebuilds the index from the segments in options.Directory. It needs no free disk space.
func Open(options Options) (*Store, error) {
	if err := options.FS.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	store := &Store{
		options:        options,
		partitions:     make([]partitionIndex, options.PartitionCount),
		files:          newFileSet(options.FS, options.Directory),
		space:          &spaceMonitor{filesystem: options.FS, directory: options.Directory, reservedBytes: options.ReservedBytes},
		readSemaphore:  semaphore.NewWeighted(maxConcurrentReadBytes),
		compactionSlot: make(chan struct{}, 1),
	}
	lastSegmentID, err := store.recoverSegments()
	if err != nil {
		return nil, fmt.Errorf("open segments in %s: %w", options.Directory, err)
	}
	store.writer = startWriter(store, lastSegmentID)
	return store, nil
}

// Close finishes the queued writes and seals the active segment.
func (s *Store) Close() error {
	s.closeOnce.Do(func() {
		s.writer.stop()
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
	// DiskBytes is the size of all segments, of which Compact can reclaim DeadBytes.
	DiskBytes, DeadBytes int64
	// AvailableBytes is the space left for new blocks, or 0 if the filesystem does not report it.
	AvailableBytes int64
	// IsFull is set while new blocks are refused.
	IsFull bool
	// WriteError is the I/O error of the latest write, or nil.
	WriteError error
}

// GetWriteError returns the I/O error of the latest write, or nil.
func (s *Store) GetWriteError() error {
	if err := s.writer.lastError.Load(); err != nil {
		return *err
	}
	return nil
}

// Stats returns the current totals and measures the free space.
func (s *Store) Stats() Stats {
	stats := Stats{
		BlockCount: s.live.count.Load(), LiveBytes: s.live.bytes.Load(),
		TrashedCount: s.trashed.count.Load(), TrashedBytes: s.trashed.bytes.Load(),
	}
	stats.AvailableBytes, stats.IsFull = s.space.getStatus()
	stats.WriteError = s.GetWriteError()
	for _, file := range s.files.list() {
		stats.DiskBytes += file.size.Load()
		stats.DeadBytes += file.getDeadBytes()
	}
	return stats
}
