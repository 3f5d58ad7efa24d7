package segment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/base/pagecache"
	"github.com/tessera-drive/tessera/internal/storage/index"
)

// Open checks the files of this many of the newest segments. The others are checked before their first pin.
const eagerCheckCount = 32

// recoverSegments brings the index in line with the directory, and returns the highest ID in use.
func (s *Store) recoverSegments() (lastID uint32, err error) {
	if lastID, err = s.listSegments(); err != nil {
		return 0, err
	}
	if logged := s.trashMark.loaded; logged != nil {
		lastID = max(lastID, logged.lastSegmentID)
	}
	files, staleSizes := s.files.list(), map[uint32]int64{}
	for _, id := range s.index.ListSegments() {
		if lastID = max(lastID, id); s.files.get(id) == nil {
			staleSizes[id] = 0
		}
	}
	for position, file := range files {
		if state := s.index.GetSegment(file.id); state != (index.Segment{}) && (!state.IsComplete || len(files)-position <= eagerCheckCount) {
			if isStale, err := s.isIndexStale(file, state); err != nil {
				return 0, fmt.Errorf("segment %d: %w", file.id, err)
			} else if isStale {
				staleSizes[file.id] = 0
			}
		}
	}
	if len(files) > 0 {
		if _, err := readSummary(s.options.FS, s.files.getPath(files[len(files)-1].id, summarySuffix)); errors.Is(err, ErrUnknownFormat) {
			return 0, err
		}
	}
	if err := s.forgetSegments(staleSizes); err != nil {
		return 0, err
	}
	if lastID, err = s.importSegments(lastID); err != nil {
		return 0, fmt.Errorf("import the segments in %s: %w", s.options.ImportDirectory, err)
	}
	files = s.files.list()
	progressLog := rate.Sometimes{Interval: 5 * time.Second}
	for position, file := range files {
		if !s.index.GetSegment(file.id).IsComplete {
			progressLog.Do(func() {
				s.options.Logger.Info("adding segments to the block index", "finished_count", position, "segment_count", len(files))
			})
			if err := s.replaySegment(file); err != nil {
				return 0, fmt.Errorf("segment %d: %w", file.id, err)
			}
		}
		file.syncedSize.Store(s.index.GetSegment(file.id).IndexedSize)
	}
	return lastID, nil
}

// listSegments adds the segments of the directory to files, without opening them.
func (s *Store) listSegments() (lastID uint32, err error) {
	filesystem := s.options.FS
	names, err := filesystem.List(s.options.Directory)
	if err != nil {
		return 0, err
	}
	slices.Sort(names) // A segment sorts directly before its summary.
	for _, name := range names {
		suffix := path.Ext(name)
		id, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 32)
		switch {
		case err != nil || suffix != segmentSuffix && suffix != summarySuffix:
			continue
		case suffix == segmentSuffix:
			s.files.add(&segmentFile{id: uint32(id)})
		case uint32(id) != lastID:
			s.noteLostRecords()
			if err := filesystem.Remove(filesystem.PathJoin(s.options.Directory, name)); err != nil {
				return 0, err
			}
		}
		lastID = max(lastID, uint32(id))
	}
	return lastID, nil
}

// isIndexStale reports whether the index may refer to records that file does not hold.
func (s *Store) isIndexStale(file *segmentFile, state index.Segment) (bool, error) {
	info, err := s.options.FS.Stat(s.files.getPath(file.id, segmentSuffix))
	if err != nil {
		return false, err
	}
	file.matchInode(info)
	if isForeign, err := s.isForeign(file.id); err != nil || isForeign || info.Size() < state.IndexedSize {
		return true, err
	}
	file.isIdentified.Store(true)
	if state.IsComplete {
		return false, nil
	}
	// The records of a segment that was being written have no gaps.
	records, _, err := s.loadRecords(file)
	coveredSize := int64(0)
	for _, stored := range records {
		if stored.getEnd() <= state.Size {
			coveredSize += stored.getDiskSize()
		}
	}
	return coveredSize < state.Size, err
}

// forgetSegments removes all that the index has about the keys of sizes, whose values are 0.
func (s *Store) forgetSegments(sizes map[uint32]int64) error {
	for id := range sizes {
		if s.index.GetSegment(id).BlockCount == 0 {
			s.index.UpdateSegment(id, func(state *index.Segment) { *state = index.Segment{} })
			delete(sizes, id)
		}
	}
	if len(sizes) == 0 {
		return nil
	}
	s.noteLostRecords()
	return s.removeRecordsBeyond(sizes, func(block.Hash) { s.flushIndexIfDue() })
}

// replaySegment adds the records of file that follow the index's last flush.
func (s *Store) replaySegment(file *segmentFile) error {
	s.noteSuspicion()
	records, fileSize, err := s.loadRecords(file)
	if err != nil {
		return err
	}
	indexedSize := s.index.GetSegment(file.id).IndexedSize
	if indexedSize > 0 && fault.IsDefectEnabled(fault.SkipIndexReplay) {
		records = nil
	}
	s.index.UpdateSegment(file.id, func(state *index.Segment) { state.Size = fileSize })
	for _, stored := range records {
		if int64(stored.offset) >= indexedSize {
			if err := s.insertRecord(stored, 0); err != nil {
				return err
			}
		}
	}
	s.index.UpdateSegment(file.id, func(state *index.Segment) {
		if state.IsComplete = !file.isPartiallyIndexed.Load(); state.IsComplete {
			noteIndexedRecords(state, records)
		}
	})
	file.isIdentified.Store(false) // The summary may belong to another file.
	s.flushIndexIfDue()
	return nil
}

// noteIndexedRecords advances state past records, which are in offset order.
func noteIndexedRecords(state *index.Segment, records []record) {
	if len(records) == 0 {
		return
	}
	if state.IndexedSize = records[len(records)-1].getEnd(); records[0].offset == 0 {
		state.Fingerprint = index.GetDigest(&records[0].Hash)
	}
}

// flushIndexIfDue bounds the memory of a rebuild, and lets it resume after a crash. Without free space, it continues in memory.
func (s *Store) flushIndexIfDue() {
	select {
	case <-s.index.GetFlushRequests():
		if !s.hasRebuildFlushFailed {
			s.hasRebuildFlushFailed = s.SyncIndex() != nil
			_ = s.index.Merge(context.Background()) // The worker retries and logs.
		}
	default:
	}
}

// loadRecords returns the records of a segment that is not active, from its summary or from a scan.
func (s *Store) loadRecords(file *segmentFile) (records []record, fileSize int64, err error) {
	info, err := s.options.FS.Stat(s.files.getPath(file.id, segmentSuffix))
	if err != nil {
		return nil, 0, err
	}
	file.matchInode(info)
	entries, err := readSummary(s.options.FS, s.files.getPath(file.id, summarySuffix))
	if err != nil && !errors.Is(err, ErrUnknownFormat) {
		entries, err = s.rebuildSummary(file, info.Size())
	}
	// A copy of a running node's directory can hold a summary that is newer than its segment.
	return slices.DeleteFunc(slices.Collect(entries.iterateRecords(file.id)), func(stored record) bool {
		return stored.getEnd() > info.Size()
	}), info.Size(), err
}

// rebuildSummary scans a segment that was active at a crash, or whose summary is damaged.
func (s *Store) rebuildSummary(scanned *segmentFile, fileSize int64) (summary, error) {
	id := scanned.id
	file, err := s.options.FS.OpenReadWrite(s.files.getPath(id, segmentSuffix), writeCategory)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// After a process crash the page cache holds records that are not on disk: dirty ones, which
	// this fsync writes, and ones that a failed fsync marked clean, which only eviction reveals.
	if err := syncSegment(file); err != nil {
		return nil, err
	}
	pagecache.EvictRange(file, 0, 0)
	releasePreallocation(file, fileSize)
	reader := &sectorReader{file: file, fileSize: fileSize, isUnreadable: map[int64]bool{}}
	entries, err := scanRecords(reader, fileSize)
	if err != nil {
		return nil, err
	}
	s.noteSkippedBytes(reader, entries, fileSize)
	sectorCount := len(reader.isUnreadable)
	if scanned.isPartiallyIndexed.Store(sectorCount > 0); sectorCount > 0 {
		scanned.hasUnreadableSectors = true
		s.noteLostRecords()
		s.options.Logger.Warn("skipped unreadable sectors of a segment", "segment", id, "sector_count", sectorCount)
	} else {
		s.saveSummary(id, entries)
	}
	return entries, nil
}

// noteSkippedBytes records a loss if file has anything but entries and padding. A last record
// that the end of the file cuts short is usually a torn write, which the suspicion of every replay covers.
func (s *Store) noteSkippedBytes(file io.ReaderAt, entries summary, fileSize int64) {
	var end int64
	for stored := range entries.iterateRecords(0) {
		if int64(stored.offset) != end {
			s.noteLostRecords()
			return
		}
		end = stored.getEnd()
	}
	tail := make([]byte, sectorSize)
	byteCount, _ := file.ReadAt(tail, end) // The scan has read these bytes.
	switch header, isValid := decodeHeader(tail, uint32(end)); {
	case !slices.ContainsFunc(tail, func(value byte) bool { return value != 0 }):
	case byteCount < headerSize || (isValid && end+headerSize+int64(header.getBodySize()) > fileSize):
	default:
		s.noteLostRecords()
	}
}

// saveSummary only logs a failure, whose cost is a scan of the segment or of the index.
func (s *Store) saveSummary(id uint32, entries summary) {
	if err := writeSummary(s.options.FS, s.files.getPath(id, summarySuffix), entries, false); err != nil {
		s.options.Logger.Warn("writing a segment summary failed", "segment", id, "error", err)
	}
}
