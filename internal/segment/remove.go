package segment

import (
	"time"

	"github.com/tessera-drive/tessera/block"
)

// Trash moves to the trash each of hashes whose stamp is below belowEpoch, atomically with respect
// to pins and writes, and returns their number. A trashed block stays readable until EmptyTrash.
func (s *Store) Trash(hashes []block.Hash, belowEpoch uint64, now time.Time) (trashedCount int) {
	for _, hash := range hashes {
		s.visitEntry(hash, func(partition *partitionIndex, found *entry) {
			if info := found.getInfo(); info.IsTrashed || info.Stamp >= belowEpoch {
				return
			}
			if partition.trashTimes == nil {
				partition.trashTimes = map[block.Hash]int64{}
			}
			partition.trashTimes[hash] = now.UnixNano()
			s.changeFlagsLocked(partition, found, flagTrashed, 0)
			trashedCount++
		})
	}
	return trashedCount
}

// EmptyTrash removes the blocks that were trashed at or before cutoff, and returns their number.
// Compact returns their space.
func (s *Store) EmptyTrash(cutoff time.Time) (removedCount int) {
	for index := range s.partitions {
		for _, hash := range s.partitions[index].listTrashedHashes() {
			s.visitEntry(hash, func(partition *partitionIndex, found *entry) {
				if found.hasAnyFlag(flagTrashed) && partition.trashTimes[hash] <= cutoff.UnixNano() {
					s.removeEntryLocked(partition, found)
					removedCount++
				}
			})
		}
	}
	return removedCount
}

// listTrashedHashes walks the table instead of the map so that seeded simulations are repeatable.
func (p *partitionIndex) listTrashedHashes() []block.Hash {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hashes := make([]block.Hash, 0, len(p.trashTimes))
	for listed := range p.iterateEntries() {
		if len(hashes) == len(p.trashTimes) {
			break
		}
		if listed.hasAnyFlag(flagTrashed) {
			hashes = append(hashes, listed.hash)
		}
	}
	return hashes
}

// PrepareDrop marks hashes for Drop. Any later pin or write of a block clears its mark.
func (s *Store) PrepareDrop(hashes []block.Hash) {
	for _, hash := range hashes {
		s.visitEntry(hash, func(_ *partitionIndex, found *entry) { found.setFlags(flagDropPrepared) })
	}
}

// Drop removes each of hashes that still has the mark of PrepareDrop, and returns their number.
func (s *Store) Drop(hashes []block.Hash) (droppedCount int) {
	for _, hash := range hashes {
		s.visitEntry(hash, func(partition *partitionIndex, found *entry) {
			if found.hasAnyFlag(flagDropPrepared) {
				s.removeEntryLocked(partition, found)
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
	s.visitEntry(hash, func(partition *partitionIndex, found *entry) {
		quarantined = found.getRecord()
		s.removeEntryLocked(partition, found)
	})
	if quarantined.Size != 0 {
		s.reportDamage(quarantined, ErrCorrupt)
	}
}

func (s *Store) reportDamage(damaged record, err error) {
	s.options.Logger.Warn("quarantined a block", "hash", damaged.Hash, "segment", damaged.segmentID, "offset", damaged.offset, "error", err)
	s.options.OnDamage(damaged.Hash)
}
