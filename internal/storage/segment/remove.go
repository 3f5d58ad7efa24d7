package segment

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/index"
)

var processStart = time.Now()

// getTrashTime converts instant to the index's clock, which advances only while the store is open and
// follows the monotonic clock. A wrong wall clock thus empties no trash.
func (s *Store) getTrashTime(instant time.Time) int64 { return int64(instant.Sub(s.trashTimeOrigin)) }

// loadTrash continues the clock and the trash of the index.
func (s *Store) loadTrash() error {
	err, clock := s.loadTrashMark(), s.index.GetFlushedClock()
	if logged := s.trashMark.loaded; logged != nil {
		clock = max(clock, logged.clock)
	}
	s.trashTimeOrigin = s.options.GetTime().Add(-time.Duration(clock))
	for _, partition := range s.index.ListPartitionsWithTrash() {
		s.trash.add(partition, math.MinInt64)
	}
	return err
}

// trashSchedule lets EmptyTrash scan only the partitions that have expired blocks.
type trashSchedule struct {
	mutex sync.Mutex
	// oldestTimes is at most the earliest trash time in each partition.
	oldestTimes map[placement.PartitionID]int64
}

func (t *trashSchedule) add(partition placement.PartitionID, trashTime int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if oldest, isKnown := t.oldestTimes[partition]; !isKnown || trashTime < oldest {
		t.oldestTimes[partition] = trashTime
	}
}

func (t *trashSchedule) takeExpired(cutoff int64) (partitions []placement.PartitionID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.oldestTimes, func(partition placement.PartitionID, oldest int64) bool {
		if oldest <= cutoff {
			partitions = append(partitions, partition)
		}
		return oldest <= cutoff
	})
	slices.Sort(partitions)
	return partitions
}

// Trash moves to the trash each of hashes whose stamp is below belowEpoch, atomically with respect
// to pins and writes, and returns their number. A trashed block stays readable until EmptyTrash.
func (s *Store) Trash(hashes []block.Hash, belowEpoch uint64, now time.Time) (trashedCount int) {
	s.trashMark.mutex.Lock()
	defer s.trashMark.mutex.Unlock()
	trashTime := s.getTrashTime(now)
	for _, hash := range hashes {
		s.visitEntry(hash, func(found *index.Entry) {
			if info := getInfo(found); !info.IsTrashed && info.Stamp < belowEpoch {
				s.trashEntry(found, trashTime)
				s.trashMark.unwritten.addEntry(newTrashEntry(entryTrashed, found))
				trashedCount++
			}
		})
	}
	return trashedCount
}

// trashEntry runs inside a visit.
func (s *Store) trashEntry(found *index.Entry, trashTime int64) {
	found.Flags, found.TrashTime = found.Flags|index.FlagTrashed, trashTime
	s.trash.add(s.FindPartition(found.Hash), trashTime)
}

// EmptyTrash removes the blocks that were trashed at or before cutoff, and returns their number.
// Compact and PunchHoles return their space. Compact also makes the remaining trash and its age durable.
func (s *Store) EmptyTrash(cutoff time.Time) (removedCount int) {
	s.trashMutex.Lock()
	defer s.trashMutex.Unlock()
	cutoffTime := s.getTrashTime(cutoff)
	for _, partition := range s.trash.takeExpired(cutoffTime) {
		removeIfExpired := func(found *index.Entry) {
			if found.HasAnyFlag(index.FlagTrashed) && found.TrashTime <= cutoffTime {
				s.removeEntry(found)
				removedCount++
			}
		}
		// GetIndexError reports a failure.
		_ = s.index.Scan(s.GetRange(partition), func(listed *index.Entry) bool {
			if listed.HasAnyFlag(index.FlagTrashed) && listed.TrashTime <= cutoffTime {
				s.visitEntry(listed.Hash, removeIfExpired)
			} else if listed.HasAnyFlag(index.FlagTrashed) {
				s.trash.add(partition, listed.TrashTime)
			}
			return true
		})
	}
	if s.index.GetTotals().Trashed.BlockCount > 0 {
		s.hasUnsyncedRemovals.Store(true)
	}
	return removedCount
}

// PrepareDrop marks hashes for Drop. Any later pin or write of a block clears its mark.
func (s *Store) PrepareDrop(hashes []block.Hash) {
	for _, hash := range hashes {
		s.visitEntry(hash, func(found *index.Entry) { found.Flags |= index.FlagDropPrepared })
	}
}

// Drop removes each of hashes that still has the mark of PrepareDrop, and returns their number.
func (s *Store) Drop(hashes []block.Hash) (droppedCount int) {
	for _, hash := range hashes {
		s.visitEntry(hash, func(found *index.Entry) {
			if found.HasAnyFlag(index.FlagDropPrepared) {
				s.removeEntry(found)
				droppedCount++
			}
		})
	}
	return droppedCount
}

// Quarantine stops listing, pinning and serving the copy of hash, which the caller found to be
// corrupt, and reports it to Options.OnDamage. A later Put stores a new copy.
func (s *Store) Quarantine(hash block.Hash) {
	var quarantined record
	s.visitEntry(hash, func(found *index.Entry) {
		quarantined = getRecord(found)
		s.quarantineEntry(found)
	})
	if quarantined.Size != 0 {
		s.reportDamage(quarantined, ErrCorrupt)
	}
}

// quarantineEntry runs inside a visit.
func (s *Store) quarantineEntry(found *index.Entry) {
	s.corrupt.add(getRecord(found).location)
	s.removeEntry(found)
}

func (s *Store) reportDamage(damaged record, err error) {
	s.options.Logger.Warn("quarantined a block", "hash", damaged.Hash, "segment", damaged.segmentID, "offset", damaged.offset, "error", err)
	s.options.OnDamage(damaged.Hash)
	s.marks.add(damaged.Hash)
	wait.SendSignal(s.quarantineSignal)
}
