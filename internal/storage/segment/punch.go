package segment

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/storage/index"
)

const (
	// A hole frees only whole filesystem blocks, so segments with a smaller mean record size are left to Compact.
	minPunchedRecordSize = 16 << 10
	filesystemBlockSize  = 4 << 10
	// A segment is punched again once 1/punchDivisor of it has died.
	punchDivisor = 512
	// segmentsPerPunchRound share one flush of the index.
	segmentsPerPunchRound = 32
	// punchCostPerRecord is what the throttle is charged for looking up one record.
	punchCostPerRecord = 512
)

// PunchHoles returns the space of dead records to the filesystem without copying the live ones, and
// returns the number of bytes freed. It does nothing on a filesystem without holes.
func (s *Store) PunchHoles(ctx context.Context, throttle func(bytes int) error) (freedBytes int64, err error) {
	if err := s.acquireCompactionSlot(ctx); err != nil {
		return 0, err
	}
	defer func() { <-s.compactionSlot }()
	candidates := slices.DeleteFunc(s.listOldSegments(), func(file *segmentFile) bool {
		state := s.index.GetSegment(file.id)
		return s.isPunchUnsupported || state.BlockCount == 0 || state.ByteCount < state.BlockCount*minPunchedRecordSize ||
			getDeadBytes(file, state)+state.FreedBytes-state.PunchedBytes <= state.Size/punchDivisor
	})
	if err := s.sealIfActive(candidates); err != nil {
		return 0, err
	}
	for files := range slices.Chunk(candidates, segmentsPerPunchRound) {
		roundBytes, err := s.punchRound(ctx, files, throttle)
		if freedBytes += roundBytes; errors.Is(err, errors.ErrUnsupported) {
			s.isPunchUnsupported = true
			break
		} else if err != nil {
			return freedBytes, err
		}
	}
	return freedBytes, nil
}

// punchRound first makes the index and the summaries forget the dead records durably. A pin does
// not read its block, so neither may refer to a hole after a crash.
func (s *Store) punchRound(ctx context.Context, files []*segmentFile, throttle func(bytes int) error) (freedBytes int64, err error) {
	recordsByFile := map[*segmentFile][]record{}
	for _, file := range files {
		if err := waitForThrottle(ctx, throttle, int(s.index.GetSegment(file.id).BlockCount)*punchCostPerRecord); err != nil {
			return 0, err
		}
		if recordsByFile[file], err = s.listReferencedRecords(file); err != nil {
			return 0, err
		}
	}
	if !fault.IsDefectEnabled(fault.SkipIndexSync) {
		if err := s.SyncIndex(); err != nil {
			return 0, err
		}
	}
	for _, file := range files {
		if !s.verifyIdentity(file) || !s.index.GetSegment(file.id).IsComplete {
			continue
		}
		segmentBytes, err := s.punchSegment(file, recordsByFile[file])
		if err != nil {
			return freedBytes, err
		}
		freedBytes += segmentBytes
	}
	return freedBytes, nil
}

// punchSegment zeroes everything in file except records, headers included.
func (s *Store) punchSegment(punched *segmentFile, records []record) (freedBytes int64, err error) {
	s.summaryMutex.Lock()
	defer s.summaryMutex.Unlock()
	filesystem := s.options.FS
	if err := writeSummary(filesystem, s.files.getPath(punched.id, summarySuffix), summarize(records), true); err != nil {
		return 0, err
	}
	if err := atomicfile.SyncDirectoryOn(filesystem, s.options.Directory); err != nil {
		return 0, err
	}
	file, err := filesystem.OpenReadWrite(s.files.getPath(punched.id, segmentSuffix), writeCategory)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	previous := s.index.GetSegment(punched.id)
	var punchedBytes, start int64
	for _, next := range append(records, record{location: location{offset: uint32(previous.Size)}}) {
		if end := int64(next.offset); end > start {
			if err := punchHole(file, start, end-start); err != nil {
				return 0, err
			}
			punchedBytes += end - start
			freedBytes += max(end/filesystemBlockSize-(start+filesystemBlockSize-1)/filesystemBlockSize, 0) * filesystemBlockSize
		}
		start = next.getEnd()
	}
	if err := file.Sync(); err != nil {
		return 0, err
	}
	s.index.UpdateSegment(punched.id, func(state *index.Segment) { state.PunchedBytes, state.FreedBytes = punchedBytes, freedBytes })
	return freedBytes - previous.FreedBytes, nil
}

// punchHole writes zeros to a file in memory, which has no descriptor.
func punchHole(file vfs.File, offset, length int64) error {
	if file.Fd() != vfs.InvalidFd {
		return deallocateRange(file, offset, length)
	}
	_, err := file.WriteAt(make([]byte, length), offset)
	return err
}
