// Package archive keeps the applied Raft entries that have left the write-ahead
// log, so that a replica that was away catches up without a snapshot.
//
// Each truncation of the log adds one immutable segment. The state already holds
// the effect of its entries, so a lost or damaged segment only shortens retention.
package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

const (
	segmentSuffix = ".entries"
	// maxSegmentCount bounds the indexes that Open reads and that memory holds.
	maxSegmentCount = 4096
	// holdFactor is how many times the retention the archive may hold for replicas that are catching up.
	holdFactor = 4
)

// Holds maps a group to the index after which some replica still needs its entries.
type Holds map[group.ID]uint64

// Archive is an open archive. ReadPage and GetSize may be called concurrently with any method.
type Archive struct {
	// IgnoreChecksums is the deliberate defect that serves damaged pages.
	IgnoreChecksums bool

	filesystem vfs.FS
	directory  string
	logger     *slog.Logger
	lastNumber uint64

	mutex sync.Mutex
	// segments is ordered from the oldest. Its elements are never overwritten.
	segments []*segment
}

// Open reads the index of each segment in directory. It deletes the segments that are damaged, and those
// that are ahead of states: after a rollback of all voters their entries belong to an abandoned history.
func Open(filesystem vfs.FS, directory string, states map[group.ID]*replicapb.AppliedState, logger *slog.Logger) (*Archive, error) {
	archive := &Archive{filesystem: filesystem, directory: directory, logger: logger}
	if err := archive.loadSegments(states); err != nil {
		return nil, fmt.Errorf("open the log archive %s: %w", directory, err)
	}
	return archive, nil
}

func (a *Archive) loadSegments(states map[group.ID]*replicapb.AppliedState) error {
	if err := a.filesystem.MkdirAll(a.directory, 0o700); err != nil {
		return err
	}
	names, err := a.filesystem.List(a.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64)
		if err != nil {
			continue
		}
		a.lastNumber = max(a.lastNumber, number)
		path := a.filesystem.PathJoin(a.directory, name)
		loaded, err := loadSegment(a.filesystem, path)
		if errors.Is(err, group.ErrUnsupportedFormat) {
			return err
		}
		if err == nil && loaded.isAheadOf(states) {
			err = errors.New("its entries are newer than the database")
		}
		if err == nil {
			a.segments = append(a.segments, loaded)
			continue
		}
		a.logger.Warn("deleting a segment of the log archive", "path", path, "reason", err)
		if err := a.filesystem.Remove(path); err != nil {
			return err
		}
	}
	return errors.Join(atomicfile.SyncDirectoryOn(a.filesystem, a.directory), atomicfile.SyncDirectoryOn(a.filesystem, a.filesystem.PathDir(a.directory)))
}

func (a *Archive) listSegments() []*segment {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.segments
}

func (a *Archive) setSegments(segments []*segment) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.segments = segments
}

// GetSize returns the total size of the segments in bytes.
func (a *Archive) GetSize() (size int64) {
	for _, stored := range a.listSegments() {
		size += stored.size
	}
	return size
}

// Append durably adds one segment with pages, whose entries the state engine must have flushed.
// A failure is logged, and leaves a gap.
func (a *Archive) Append(pages []*replicapb.LogRecord) {
	if len(pages) == 0 {
		return
	}
	a.lastNumber++
	path := a.filesystem.PathJoin(a.directory, fmt.Sprintf("%012d%s", a.lastNumber, segmentSuffix))
	written, err := writeSegment(a.filesystem, path, pages)
	if err == nil {
		err = atomicfile.SyncDirectoryOn(a.filesystem, a.directory)
	}
	if err != nil {
		a.logger.Warn("log entries were not archived", "path", path, "error", errors.Join(err, a.removeFile(path)))
		return
	}
	a.setSegments(append(a.listSegments(), written))
}

func (a *Archive) removeFile(path string) error {
	if err := a.filesystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Trim deletes the oldest segments beyond retentionBytes, or beyond holdFactor times that if holds
// needs them. In either case the archive takes at most half of the space that is free without it.
func (a *Archive) Trim(retentionBytes int64, holds Holds) {
	segments, size := a.listSegments(), a.GetSize()
	maxBytes := holdFactor * min(retentionBytes, 1<<60)
	if usage, err := a.filesystem.GetDiskUsage(a.directory); err == nil {
		maxBytes = min(maxBytes, (int64(usage.AvailBytes)+size)/2)
	}
	for ; len(segments) > 0; segments = segments[1:] {
		oldest := segments[0]
		if len(segments) <= maxSegmentCount && size <= maxBytes && (size <= retentionBytes || oldest.isHeldBy(holds)) {
			return
		}
		size -= oldest.size
		a.setSegments(segments[1:])
		if err := a.removeFile(oldest.path); err != nil {
			a.logger.Warn("a segment of the log archive was not deleted", "error", err)
		}
	}
}

// ReadPage returns entries that the replica replicaID has applied, from afterIndex+1 on. BaseIndex and
// BaseTerm identify the entry before them. The result is nil if they are missing or damaged.
func (a *Archive) ReadPage(id group.ID, replicaID, afterIndex uint64) *replicapb.LogRecord {
	for _, stored := range slices.Backward(a.listSegments()) {
		position := slices.IndexFunc(stored.pages, func(page *replicapb.ArchivePage) bool {
			return group.ID(page.Group) == id && page.ReplicaId == replicaID && page.AfterIndex <= afterIndex && afterIndex < page.LastIndex
		})
		if position < 0 {
			continue
		}
		record, err := stored.readPage(a.filesystem, stored.pages[position], a.IgnoreChecksums)
		if err != nil {
			a.logger.Warn("a page of the log archive is unreadable", "path", stored.path, "error", err)
			continue
		}
		if skippedCount := afterIndex - record.BaseIndex; skippedCount > 0 {
			record.BaseIndex, record.BaseTerm = afterIndex, record.Entries[skippedCount-1].Term
			record.Entries = record.Entries[skippedCount:]
		}
		return record
	}
	return nil
}

func (s *segment) isAheadOf(states map[group.ID]*replicapb.AppliedState) bool {
	return slices.ContainsFunc(s.pages, func(page *replicapb.ArchivePage) bool {
		applied := states[group.ID(page.Group)]
		return applied == nil || applied.ReplicaId == page.ReplicaId && applied.Index < page.LastIndex
	})
}

func (s *segment) isHeldBy(holds Holds) bool {
	return slices.ContainsFunc(s.pages, func(page *replicapb.ArchivePage) bool {
		return cmp.Or(holds[group.ID(page.Group)], page.LastIndex) < page.LastIndex
	})
}
