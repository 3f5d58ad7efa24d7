package segment

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/index"
)

// indexRetryDelay follows a failed flush or merge, so that a full or failing disk is not kept busy.
const indexRetryDelay = 5 * time.Second

// quarantineSyncInterval limits the flushes that a disk with many corrupt copies causes.
const quarantineSyncInterval = time.Second

// Info describes a stored block.
type Info struct {
	Hash block.Hash
	Size uint32
	// Stamp is the highest GC epoch of a write or pin since the store was opened, or 0.
	Stamp     uint64
	IsTrashed bool
	// IsUnreadable is set while the last read of the block has failed with an I/O error.
	IsUnreadable bool
}

// Ref returns the hash and size of the block.
func (i Info) Ref() block.Ref { return block.Ref{Hash: i.Hash, Size: i.Size} }

func getRecord(found *index.Entry) record {
	return record{Ref: block.Ref{Hash: found.Hash, Size: found.Size}, location: location{found.SegmentID, found.Offset}, hasPieceTable: found.HasPieceTable}
}

func getInfo(found *index.Entry) Info {
	info := Info{Hash: found.Hash, Size: found.Size, Stamp: uint64(found.Stamp), IsTrashed: found.HasAnyFlag(index.FlagTrashed)}
	info.IsUnreadable = found.HasAnyFlag(index.FlagUnreadable)
	if found.Stamp == math.MaxUint32 {
		info.Stamp = math.MaxUint64
	}
	return info
}

// raiseStamp saturates. A saturated stamp is higher than every epoch.
func raiseStamp(found *index.Entry, epoch uint64) {
	found.Stamp = max(found.Stamp, uint32(min(epoch, math.MaxUint32)))
}

// removeEntry runs inside a visit.
func (s *Store) removeEntry(found *index.Entry) {
	found.Size = 0
	s.hasUnsyncedRemovals.Store(true)
}

// visitEntry calls visit, under the index's mutex, if hash has an entry. A damaged index has none,
// and GetIndexError reports it.
func (s *Store) visitEntry(hash block.Hash, visit func(*index.Entry)) {
	_ = s.index.Update(hash, func(found *index.Entry) {
		if found.Size != 0 {
			visit(found)
		}
	})
}

// visitRecord is visitEntry on the condition that the entry still refers to stored.
func (s *Store) visitRecord(stored record, visit func(*index.Entry)) (isCurrent bool) {
	s.visitEntry(stored.Hash, func(found *index.Entry) {
		if isCurrent = getRecord(found) == stored; isCurrent {
			visit(found)
		}
	})
	return isCurrent
}

// insertRecord makes a durable record the copy of its block, unless the index has a later one.
func (s *Store) insertRecord(stored record, epoch uint64) error {
	return s.index.Update(stored.Hash, func(found *index.Entry) {
		if found.Size == 0 || getRecord(found).compare(stored.location) < 0 {
			found.SegmentID, found.Offset, found.Size, found.HasPieceTable = stored.segmentID, stored.offset, stored.Size, stored.hasPieceTable
			found.Volatile = index.Volatile{Stamp: found.Stamp}
			raiseStamp(found, epoch)
		}
	})
}

// Lookup returns the block with hash, which may be live or trashed. It may read the disk.
func (s *Store) Lookup(hash block.Hash) (info Info, isFound bool) {
	s.visitEntry(hash, func(found *index.Entry) {
		if isFound = !found.HasAnyFlag(index.FlagUnreadable); isFound {
			info = getInfo(found)
		}
	})
	return info, isFound
}

// FindPartition returns the partition of hash.
func (s *Store) FindPartition(hash block.Hash) placement.PartitionID {
	return placement.FindPartition(hash, s.options.PartitionCount)
}

// GetRange returns the hashes of a partition.
func (s *Store) GetRange(id placement.PartitionID) index.Range {
	return index.GetPartitionRange(int(id), s.options.PartitionCount)
}

// Scan calls visit in hash order, until it returns false, for the blocks within bounds that were
// live or unreadable at the time of the call. It holds no lock meanwhile.
func (s *Store) Scan(bounds index.Range, visit func(Info) bool) error {
	return s.index.Scan(bounds, func(listed *index.Entry) bool { return !listed.IsHeld() || visit(getInfo(listed)) })
}

// ListByLocation returns the live and unreadable blocks within bounds in the order of their records on disk, which
// shortens the seeks between their reads.
func (s *Store) ListByLocation(bounds index.Range) ([]Info, error) {
	type key struct {
		location
		position int
	}
	var infos []Info
	var keys []key
	err := s.index.Scan(bounds, func(listed *index.Entry) bool {
		if listed.IsHeld() {
			keys, infos = append(keys, key{getRecord(listed).location, len(infos)}), append(infos, getInfo(listed))
		}
		return true
	})
	slices.SortFunc(keys, func(a, b key) int { return a.compare(b.location) })
	sorted := make([]Info, len(keys))
	for position, next := range keys {
		sorted[position] = infos[next.position]
	}
	return sorted, err
}

func (s *Store) scanAllEntries(visit func(*index.Entry)) error {
	return s.index.Scan(index.MakeRange(0, math.MaxUint64), func(listed *index.Entry) bool {
		visit(listed)
		return true
	})
}

// Summarize returns the number, size and digest of the live blocks of a partition, in constant time.
func (s *Store) Summarize(id placement.PartitionID) (index.Summary, error) {
	return s.index.Summarize(id), s.index.GetError()
}

// SummarizeHeld is Summarize for the live and the unreadable blocks.
func (s *Store) SummarizeHeld(id placement.PartitionID) (index.Summary, error) {
	return s.index.SummarizeHeld(id), s.index.GetError()
}

// Count returns the number of live and unreadable blocks of a partition, in constant time.
func (s *Store) Count(id placement.PartitionID) int { return int(s.index.SummarizeHeld(id).BlockCount) }

// GetIndexError returns an error once the index is unreadable. The store then holds no block and
// takes none, and the next Open rebuilds the index.
func (s *Store) GetIndexError() error { return s.index.GetError() }

// GetFlushError returns the error of the latest SyncIndex, or nil.
func (s *Store) GetFlushError() error {
	if err := s.flushError.Load(); err != nil {
		return *err
	}
	return nil
}

// GetIndexStats describes the index.
func (s *Store) GetIndexStats() index.Stats { return s.index.GetStats() }

// SyncIndex makes the removals durable, and leaves no record for the next Open to replay.
func (s *Store) SyncIndex() error {
	s.syncDamageMarks()
	s.hasUnsyncedRemovals.Store(false)
	restorationCount := s.trashMark.restorationCount.Load()
	err := s.index.Flush()
	if s.flushError.Store(&err); err == nil {
		s.saveTrashMark(restorationCount)
		s.pruneSummaries()
	} else {
		s.hasUnsyncedRemovals.Store(true)
		s.options.Logger.Warn("writing the block index failed; its changes stay in memory", "error", err)
	}
	wait.SendSignal(s.mergeRequests)
	return err
}

// startIndexWorkers flushes and merges separately, so that a long merge lets no changes accumulate.
func (s *Store) startIndexWorkers() {
	ctx, cancel := context.WithCancel(context.Background())
	s.stopIndexWorkers = cancel
	serve := func(requests <-chan struct{}, work func() error) {
		for {
			select {
			case <-requests:
				_ = retry.DoUntilSuccess(ctx, indexRetryDelay, work)
			case <-ctx.Done():
				return
			}
		}
	}
	s.indexWorkers.Go(func() { serve(s.index.GetFlushRequests(), s.SyncIndex) })
	// Without a flush, a crash would make a corrupt copy count again.
	s.indexWorkers.Go(func() {
		if s.options.DisablesEarlyFlushes {
			return
		}
		serve(s.quarantineSignal, func() error {
			defer wait.SleepUntil(ctx, time.Now().Add(quarantineSyncInterval))
			if s.syncDamageMarks(); !s.hasUnsyncedRemovals.Load() {
				return nil
			}
			return s.SyncIndex()
		})
	})
	s.indexWorkers.Go(func() {
		serve(s.mergeRequests, func() error {
			err := s.index.Merge(ctx)
			if err != nil && ctx.Err() == nil {
				s.options.Logger.Warn("merging the block index failed", "error", err)
			}
			return err
		})
	})
}
