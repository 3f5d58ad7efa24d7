package segment

import (
	"errors"
	"fmt"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tessera-drive/tessera/internal/pagecache"
	"github.com/tessera-drive/tessera/internal/placement"
)

const minRecordsPerLoader = 16 << 10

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
	s.countLoadedEntries()
	return lastID, nil
}

func (s *Store) recoverSegment(id uint32) error {
	info, err := s.options.FS.Stat(s.files.getPath(id, segmentSuffix))
	if err != nil {
		return err
	}
	file := s.files.add(id, false)
	file.size.Store(info.Size())
	entries, err := readSummary(s.options.FS, s.files.getPath(id, summarySuffix))
	if err != nil && !errors.Is(err, ErrUnknownFormat) {
		entries, err = s.rebuildSummary(file)
	}
	if err != nil {
		return err
	}
	s.loadSummary(id, entries, info.Size())
	return nil
}

// loadSummary fills the tables in parallel. It takes no lock, because each worker has its own
// partitions, and leaves the totals to countLoadedEntries.
func (s *Store) loadSummary(id uint32, entries summary, fileSize int64) {
	workerCount := min(1+entries.countRecords()/minRecordsPerLoader, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for worker := range workerCount {
		firstID, endID := worker*len(s.partitions)/workerCount, (worker+1)*len(s.partitions)/workerCount
		workers.Go(func() {
			for stored := range entries.iterateRecords(id) {
				partitionID := int(placement.FindPartition(stored.Hash, len(s.partitions)))
				// A copy of a running node's directory can hold a summary that is newer than its segment.
				if partitionID >= firstID && partitionID < endID && int64(stored.offset)+stored.getDiskSize() <= fileSize {
					loaded := s.partitions[partitionID].findOrInsert(&stored.Hash)
					loaded.location, loaded.sizeAndFlags = stored.location, stored.Size
				}
			}
		})
	}
	workers.Wait()
}

func (s *Store) countLoadedEntries() {
	for index := range s.partitions {
		partition, file := &s.partitions[index], &segmentFile{}
		for loaded := range partition.iterateEntries() {
			if file.id != loaded.segmentID {
				file = s.files.get(loaded.segmentID)
			}
			file.referenced.add(1, loaded.getRecord().getDiskSize())
			s.countEntryLocked(partition, loaded, 1)
		}
	}
}

// rebuildSummary scans a segment that was active at a crash, or whose summary is damaged.
func (s *Store) rebuildSummary(scanned *segmentFile) (summary, error) {
	id, fileSize := scanned.id, scanned.size.Load()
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
	if sectorCount := len(reader.isUnreadable); sectorCount > 0 {
		scanned.isPartiallyIndexed = true
		s.options.Logger.Warn("skipped unreadable sectors of a segment", "segment", id, "sector_count", sectorCount)
	} else {
		s.saveSummary(id, entries)
	}
	return entries, nil
}

// saveSummary only logs a failure, whose cost is a scan at the next start.
func (s *Store) saveSummary(id uint32, entries summary) {
	if err := writeSummary(s.options.FS, s.files.getPath(id, summarySuffix), entries); err != nil {
		s.options.Logger.Warn("writing a segment summary failed", "segment", id, "error", err)
	}
}
