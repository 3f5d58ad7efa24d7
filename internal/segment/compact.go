package segment

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tessera-drive/tessera/internal/atomicfile"
)

const (
	// maxRecordsPerPass bounds the records that one walk of the index collects, to 11 MiB.
	maxRecordsPerPass = 256 << 10
	// moveBatchSize is the amount that compaction copies between two calls of its throttle.
	moveBatchSize = 1 << 20
)

// Compact copies the remaining blocks out of each segment in which dead bytes make up at least
// minDeadFraction, deletes it, and returns the net number of bytes freed. If the active segment
// qualifies it is sealed first. Copies use the reserved space, so Compact works on a full disk.
// throttle, if set, is called before each copy with its size, and its error ends the compaction.
func (s *Store) Compact(ctx context.Context, minDeadFraction float64, throttle func(bytes int) error) (reclaimedBytes int64, err error) {
	select {
	case s.compactionSlot <- struct{}{}:
		defer func() { <-s.compactionSlot }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	candidates := s.selectCandidates(minDeadFraction)
	if len(candidates) == 0 {
		return 0, nil
	}
	shouldSeal := slices.ContainsFunc(candidates, func(file *segmentFile) bool { return file.isActive.Load() })
	if err := s.writer.enqueueAndWait(&writeRequest{shouldSeal: shouldSeal}); errors.Is(err, ErrClosed) {
		return 0, err // Any other error belongs to a write in the same batch, and also seals the segment.
	}
	var recordsBySegment map[uint32][]record
	for index, file := range candidates {
		if _, isCollected := recordsBySegment[file.id]; !isCollected {
			recordsBySegment = s.collectRecords(candidates[index:])
		}
		deadBytes := file.getDeadBytes()
		if err := s.moveRecords(ctx, recordsBySegment[file.id], throttle); err != nil {
			return reclaimedBytes, err
		}
		if file.referenced.count.Load() > 0 {
			continue // A record is unreadable. The segment stays until repair replaces it or a read succeeds.
		}
		if err := s.files.remove(file); err != nil {
			return reclaimedBytes, err
		}
		reclaimedBytes += deadBytes
	}
	return reclaimedBytes, atomicfile.SyncDirectoryOn(s.options.FS, s.options.Directory)
}

// selectCandidates orders segments by the amount to copy, so that a full disk gains space before it needs any.
func (s *Store) selectCandidates(minDeadFraction float64) []*segmentFile {
	referencedBytes := map[uint32]int64{}
	candidates := slices.DeleteFunc(s.files.list(), func(file *segmentFile) bool {
		if file.isPartiallyIndexed {
			return true
		}
		referencedBytes[file.id] = file.referenced.bytes.Load()
		if referencedBytes[file.id] == 0 && !file.isActive.Load() {
			return false
		}
		deadBytes := file.getDeadBytes()
		return deadBytes == 0 || float64(deadBytes) < minDeadFraction*float64(file.size.Load())
	})
	slices.SortStableFunc(candidates, func(a, b *segmentFile) int { return cmp.Compare(referencedBytes[a.id], referencedBytes[b.id]) })
	return candidates
}

// collectRecords returns the referenced records of a non-empty prefix of files, which are sealed.
// It uses the index, not the summaries, which may be damaged.
func (s *Store) collectRecords(files []*segmentFile) map[uint32][]record {
	recordsBySegment := map[uint32][]record{}
	recordCount := int64(0)
	for _, file := range files {
		count := file.referenced.count.Load()
		recordsBySegment[file.id] = make([]record, 0, count)
		if recordCount += count; recordCount >= maxRecordsPerPass {
			break
		}
	}
	for index := 0; index < len(s.partitions) && recordCount > 0; index++ {
		partition := &s.partitions[index]
		partition.mutex.Lock()
		for listed := range partition.iterateEntries() {
			if records, isSelected := recordsBySegment[listed.segmentID]; isSelected {
				recordsBySegment[listed.segmentID] = append(records, listed.getRecord())
			}
		}
		partition.mutex.Unlock()
	}
	return recordsBySegment
}

// moveRecords copies the intact records of one segment to the active segment.
func (s *Store) moveRecords(ctx context.Context, records []record, throttle func(bytes int) error) error {
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.offset, b.offset) })
	var buffer []byte
	for len(records) > 0 {
		count, size := 0, 0
		for ; count < len(records) && size < moveBatchSize; count++ {
			size += int(records[count].getDiskSize())
		}
		err := ctx.Err()
		if err == nil && throttle != nil {
			err = throttle(size)
		}
		if err != nil {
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
		if moved, err := s.readRecord(source, buffer[:source.getDiskSize()]); err == nil {
			request.blocks, request.sources = append(request.blocks, moved), append(request.sources, source)
		}
		buffer = buffer[source.getDiskSize():]
	}
	return s.writer.enqueueAndWait(request)
}

// moveRecord points the entry of source at its durable copy in file, keeping its stamp and its
// trash state. It reports false if the block was removed or replaced in the meantime.
func (s *Store) moveRecord(source record, file *segmentFile, destination location) bool {
	return s.visitRecord(source, func(partition *partitionIndex, found *entry) {
		s.files.dereference(source)
		file.referenced.add(1, source.getDiskSize())
		found.location = destination
		s.changeFlagsLocked(partition, found, 0, flagUnreadable)
	})
}
