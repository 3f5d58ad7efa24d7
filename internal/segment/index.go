package segment

import (
	"math"
	"sync"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/placement"
)

// Info describes a stored block.
type Info struct {
	Hash block.Hash
	Size uint32
	// Stamp is the highest GC epoch of a write or pin since the store was opened, or 0.
	Stamp     uint64
	IsTrashed bool
}

// partitionIndex is the part of the index for one partition. No I/O happens under its mutex.
type partitionIndex struct {
	mutex sync.Mutex
	table
	// trashTimes holds the Unix time in nanoseconds of every entry that has flagTrashed.
	trashTimes map[block.Hash]int64
	// liveCount excludes trashed and unreadable entries.
	liveCount int
}

// lockPartition returns the locked index for hash.
func (s *Store) lockPartition(hash block.Hash) *partitionIndex {
	partition := &s.partitions[placement.FindPartition(hash, len(s.partitions))]
	partition.mutex.Lock()
	return partition
}

// visitEntry calls visit, under the partition's mutex, if hash has an entry.
func (s *Store) visitEntry(hash block.Hash, visit func(*partitionIndex, *entry)) {
	partition := s.lockPartition(hash)
	defer partition.mutex.Unlock()
	if found := partition.find(&hash); found != nil {
		visit(partition, found)
	}
}

// visitRecord is visitEntry on the condition that the entry still refers to stored.
func (s *Store) visitRecord(stored record, visit func(*partitionIndex, *entry)) (isCurrent bool) {
	s.visitEntry(stored.Hash, func(partition *partitionIndex, found *entry) {
		if isCurrent = found.location == stored.location; isCurrent {
			visit(partition, found)
		}
	})
	return isCurrent
}

// countEntryLocked adds (sign 1) or subtracts (sign -1) an entry in the totals for its state.
func (s *Store) countEntryLocked(partition *partitionIndex, counted *entry, sign int64) {
	switch {
	case counted.hasAnyFlag(flagTrashed):
		s.trashed.add(sign, sign*int64(counted.getSize()))
	case !counted.hasAnyFlag(flagUnreadable):
		s.live.add(sign, sign*int64(counted.getSize()))
		partition.liveCount += int(sign)
	}
}

func (s *Store) changeFlagsLocked(partition *partitionIndex, changed *entry, set, cleared entryFlags) {
	s.countEntryLocked(partition, changed, -1)
	if changed.hasAnyFlag(cleared & flagTrashed) {
		partition.removeTrashTime(changed.hash)
	}
	changed.setFlags(set)
	changed.clearFlags(cleared)
	s.countEntryLocked(partition, changed, 1)
}

func (p *partitionIndex) removeTrashTime(hash block.Hash) {
	delete(p.trashTimes, hash)
	if len(p.trashTimes) == 0 {
		p.trashTimes = nil // A map never shrinks.
	}
}

// insertRecord makes a durable record in file the copy of its block, in place of any older one.
func (s *Store) insertRecord(file *segmentFile, stored record, epoch uint64) {
	partition := s.lockPartition(stored.Hash)
	defer partition.mutex.Unlock()
	found := partition.findOrInsert(&stored.Hash)
	if found.getSize() != 0 {
		s.detachEntryLocked(partition, found)
	}
	found.location, found.sizeAndFlags = stored.location, stored.Size
	found.raiseStamp(epoch)
	file.referenced.add(1, stored.getDiskSize())
	s.countEntryLocked(partition, found, 1)
}

// detachEntryLocked subtracts an entry from every total, before it is replaced or removed.
func (s *Store) detachEntryLocked(partition *partitionIndex, detached *entry) {
	s.countEntryLocked(partition, detached, -1)
	s.files.dereference(detached.getRecord())
	if detached.hasAnyFlag(flagTrashed) {
		partition.removeTrashTime(detached.hash)
	}
}

func (s *Store) removeEntryLocked(partition *partitionIndex, removed *entry) {
	s.detachEntryLocked(partition, removed)
	partition.remove(removed.hash)
}

// raiseStamp saturates. A saturated stamp is higher than every epoch.
func (e *entry) raiseStamp(epoch uint64) { e.stamp = max(e.stamp, uint32(min(epoch, math.MaxUint32))) }

func (e *entry) getInfo() Info {
	info := Info{Hash: e.hash, Size: e.getSize(), Stamp: uint64(e.stamp), IsTrashed: e.hasAnyFlag(flagTrashed)}
	if e.stamp == math.MaxUint32 {
		info.Stamp = math.MaxUint64
	}
	return info
}

// Pin reports whether the store holds a durable block with the hash and size of ref. If so, it
// raises the block's stamp to epoch, restores it from the trash and cancels a prepared drop.
func (s *Store) Pin(ref block.Ref, epoch uint64) (isPinned bool) {
	s.visitEntry(ref.Hash, func(partition *partitionIndex, found *entry) {
		if isPinned = found.getSize() == ref.Size && !found.hasAnyFlag(flagUnreadable); !isPinned {
			return
		}
		found.raiseStamp(epoch)
		if found.hasAnyFlag(flagTrashed | flagDropPrepared) {
			s.changeFlagsLocked(partition, found, 0, flagTrashed|flagDropPrepared)
		}
	})
	return isPinned
}

// Lookup returns the block with hash, which may be live or trashed.
func (s *Store) Lookup(hash block.Hash) (info Info, isFound bool) {
	s.visitEntry(hash, func(_ *partitionIndex, found *entry) {
		if isFound = !found.hasAnyFlag(flagUnreadable); isFound {
			info = found.getInfo()
		}
	})
	return info, isFound
}

// List returns the live blocks of a partition, in no particular order.
func (s *Store) List(id placement.PartitionID) []Info { return s.listEntries(id, false) }

func (s *Store) listEntries(id placement.PartitionID, isTrashed bool) []Info {
	partition := &s.partitions[id]
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	count := partition.liveCount
	if isTrashed {
		count = len(partition.trashTimes)
	}
	if count == 0 {
		return nil
	}
	infos := make([]Info, 0, count)
	for listed := range partition.iterateEntries() {
		if listed.hasAnyFlag(flagTrashed) == isTrashed && !listed.hasAnyFlag(flagUnreadable) {
			infos = append(infos, listed.getInfo())
		}
	}
	return infos
}

// Count returns the number of live blocks of a partition, in constant time.
func (s *Store) Count(id placement.PartitionID) int {
	partition := &s.partitions[id]
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	return partition.liveCount
}
