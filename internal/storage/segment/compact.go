package segment

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/storage/index"
)

// moveBatchSize is the amount that compaction copies between two calls of its throttle.
const moveBatchSize = 1 << 20

// Compact copies the remaining blocks out of each segment in which dead bytes make up at least
// minDeadFraction, deletes it, and returns the net number of bytes freed. If the active segment
// qualifies it is sealed first. Copies use the reserved space, so Compact works on a full disk.
// throttle, if set, is called before each copy with its size, and its error ends the compaction.
func (s *Store) Compact(ctx context.Context, minDeadFraction float64, throttle func(bytes int) error) (reclaimedBytes int64, err error) {
	if err := s.acquireCompactionSlot(ctx); err != nil {
		return 0, err
	}
	defer func() { <-s.compactionSlot }()
	candidates := s.selectCandidates(minDeadFraction)
	if err := s.sealIfActive(candidates); err != nil {
		return 0, err
	}
	// The index is flushed before each unlink, so that a restart takes a missing segment for a lost
	// one. A full disk may refuse that. The restart then replays the copies, and only suspects a loss.
	if s.hasUnsyncedRemovals.Load() {
		_ = s.SyncIndex()
	}
	if len(candidates) == 0 {
		return 0, nil
	}
	for _, file := range candidates {
		deadBytes := getDeadBytes(file, s.index.GetSegment(file.id))
		if s.verifyIdentity(file); !file.isIdentified.Load() {
			file.hasFailedCompaction.Store(true)
			continue
		}
		records, err := s.listReferencedRecords(file)
		if err == nil {
			err = s.moveRecords(ctx, records, throttle)
		}
		if err != nil {
			return reclaimedBytes, err
		}
		if s.index.GetSegment(file.id).BlockCount > 0 {
			file.hasFailedCompaction.Store(true)
			continue // A record is unreadable. The segment stays until repair replaces it or a read succeeds.
		}
		if len(records) > 0 {
			_ = s.SyncIndex()
		}
		if err := s.removeSegment(file); err != nil {
			return reclaimedBytes, err
		}
		reclaimedBytes += deadBytes
	}
	return reclaimedBytes, atomicfile.SyncDirectoryOn(s.options.FS, s.options.Directory)
}

// AbandonUnreadableSectors lets Compact rewrite the segments of which Open skipped sectors. The
// caller has proof that other nodes hold every referenced block of those sectors.
func (s *Store) AbandonUnreadableSectors() {
	for _, file := range s.files.list() {
		if file.hasUnreadableSectors {
			file.isPartiallyIndexed.Store(false)
		}
	}
}

// CountUnreadableSegments returns the number of segments that Compact skips because they could not be read completely.
func (s *Store) CountUnreadableSegments() (count int) {
	for _, file := range s.files.list() {
		if file.isPartiallyIndexed.Load() || file.hasFailedCompaction.Load() {
			count++
		}
	}
	return count
}

func (s *Store) removeSegment(file *segmentFile) error {
	s.summaryMutex.Lock()
	defer s.summaryMutex.Unlock()
	err := s.files.remove(file)
	if err == nil {
		s.index.UpdateSegment(file.id, func(state *index.Segment) { *state = index.Segment{} })
	}
	return err
}

func (s *Store) acquireCompactionSlot(ctx context.Context) error {
	select {
	case s.compactionSlot <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Store) sealIfActive(files []*segmentFile) error {
	if len(files) == 0 {
		return nil
	}
	shouldSeal := slices.ContainsFunc(files, func(file *segmentFile) bool { return file.isActive.Load() })
	if err := s.writer.enqueueAndWait(&writeRequest{shouldSeal: shouldSeal}); errors.Is(err, ErrClosed) {
		return err // Any other error belongs to a write in the same batch, and also seals the segment.
	}
	return nil
}

func waitForThrottle(ctx context.Context, throttle func(bytes int) error, byteCount int) error {
	if err := ctx.Err(); err != nil || throttle == nil {
		return err
	}
	return throttle(byteCount)
}

// getDeadBytes returns the space that a rewrite of the segment would free.
func getDeadBytes(file *segmentFile, state index.Segment) int64 {
	if file.isActive.Load() {
		state.Size = state.IndexedSize // The rest is being indexed.
	}
	return max(state.Size-state.FreedBytes-state.ByteCount-headerSize*state.BlockCount, 0)
}

// listOldSegments returns the segments that have reached Options.GetMinSegmentAge.
func (s *Store) listOldSegments() []*segmentFile {
	if s.options.GetMinSegmentAge == nil {
		return s.files.list()
	}
	maxWriteTime := max(int64(time.Since(processStart)-s.options.GetMinSegmentAge()), 0)
	return slices.DeleteFunc(s.files.list(), func(file *segmentFile) bool { return file.writeTime.Load() > maxWriteTime })
}

// selectCandidates orders segments by the amount to copy, so that a full disk gains space before it needs any.
func (s *Store) selectCandidates(minDeadFraction float64) []*segmentFile {
	referencedBytes, listSegments := map[uint32]int64{}, s.listOldSegments
	if minDeadFraction == 0 {
		listSegments = s.files.list
	}
	candidates := slices.DeleteFunc(listSegments(), func(file *segmentFile) bool {
		if file.isPartiallyIndexed.Load() {
			return true
		}
		isActive := file.isActive.Load()
		state := s.index.GetSegment(file.id)
		if state.BlockCount == 0 && !isActive {
			return false
		}
		referencedBytes[file.id] = state.ByteCount
		// Holes leave no dead data, only the zeros that share a filesystem block with a live record.
		deadBytes := getDeadBytes(file, state)
		return deadBytes <= state.PunchedBytes-state.FreedBytes && minDeadFraction > 0 ||
			deadBytes == 0 || float64(deadBytes) < minDeadFraction*float64(state.Size-state.FreedBytes)
	})
	slices.SortStableFunc(candidates, func(a, b *segmentFile) int { return cmp.Compare(referencedBytes[a.id], referencedBytes[b.id]) })
	return candidates
}

// moveRecords copies the intact records of one segment to the active segment.
func (s *Store) moveRecords(ctx context.Context, records []record, throttle func(bytes int) error) error {
	var buffer []byte
	for len(records) > 0 {
		count, size := 0, 0
		for ; count < len(records) && size < moveBatchSize; count++ {
			size += int(records[count].getDiskSize())
		}
		if err := waitForThrottle(ctx, throttle, size); err != nil {
			return err
		}
		buffer = slices.Grow(buffer[:0], size)[:size]
		if err := s.moveBatch(records[:count], buffer); err != nil {
			return err
		}
		records = records[count:]
	}
	return nil
}

func (s *Store) moveBatch(records []record, buffer []byte) error {
	request := &writeRequest{}
	for _, source := range records {
		if moved, err := s.readRecord(source, buffer[:source.getDiskSize()], s.files.readAt); err == nil {
			request.blocks, request.sources = append(request.blocks, moved), append(request.sources, source)
		}
		buffer = buffer[source.getDiskSize():]
	}
	return s.writer.enqueueAndWait(request)
}

// moveRecord points the entry of source at its durable copy, keeping its stamp and its trash state,
// unless the block was removed or replaced in the meantime.
func (s *Store) moveRecord(source record, destination location) {
	s.visitRecord(source, func(found *index.Entry) {
		found.SegmentID, found.Offset = destination.segmentID, destination.offset
		found.Flags &^= index.FlagUnreadable
		if found.HasAnyFlag(index.FlagTrashed) {
			s.trashMark.unwritten.addEntry(newTrashEntry(entryMoved, found))
		}
	})
}
