package segment

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
)

// recoverSegments indexes every segment, oldest first so that a replacement copy wins, and returns the highest ID in use.
func (s *Store) recoverSegments() (lastID uint32, err error) {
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
		case err != nil:
			continue
		case suffix == segmentSuffix:
			err = s.recoverSegment(uint32(id))
		case suffix == summarySuffix && uint32(id) != lastID:
			err = filesystem.Remove(filesystem.PathJoin(s.options.Directory, name))
		}
		if err != nil {
			return 0, fmt.Errorf("%s: %w", name, err)
		}
		lastID = max(lastID, uint32(id))
	}
	return lastID, nil
}

func (s *Store) recoverSegment(id uint32) error {
	info, err := s.options.FS.Stat(s.files.getPath(id, segmentSuffix))
	if err != nil {
		return err
	}
	entries, err := readSummary(s.options.FS, s.files.getPath(id, summarySuffix))
	if err != nil && !errors.Is(err, ErrUnknownFormat) {
		entries, err = s.rebuildSummary(id, info.Size())
	}
	if err != nil {
		return err
	}
	file := s.files.add(id, false)
	file.size.Store(info.Size())
	for stored := range entries.iterateRecords(id) {
		// A copy of a running node's directory can hold a summary that is newer than its segment.
		if int64(stored.offset)+stored.getDiskSize() <= info.Size() {
			s.insertRecord(file, stored, 0)
		}
	}
	return nil
}

// rebuildSummary scans a segment that was active at a crash, or whose summary is damaged.
func (s *Store) rebuildSummary(id uint32, fileSize int64) (summary, error) {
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
	evictPageCache(file)
	entries, err := scanRecords(file, fileSize)
	if err == nil {
		s.saveSummary(id, entries)
	}
	return entries, err
}

// saveSummary only logs a failure, whose cost is a scan at the next start.
func (s *Store) saveSummary(id uint32, entries summary) {
	if err := writeSummary(s.options.FS, s.files.getPath(id, summarySuffix), entries); err != nil {
		s.options.Logger.Warn("writing a segment summary failed", "segment", id, "error", err)
	}
}
