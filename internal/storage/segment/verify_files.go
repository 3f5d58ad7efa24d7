package segment

import (
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/storage/index"
)

const (
	// filesPerCheck bounds the work of a CheckFiles call that finds nothing.
	filesPerCheck = 64
	// maxVerificationAge is how long the check of a file serves the pins of its blocks.
	maxVerificationAge = 100 * time.Millisecond
)

// FileLoss describes segments that another program has deleted, replaced or truncated.
type FileLoss struct{ SegmentCount, BlockCount int }

func (f *segmentFile) isRecentlyVerified() bool {
	return f.isIdentified.Load() && time.Since(processStart) < time.Duration(f.verificationExpiry.Load())
}

// verifyFile reports whether the file at the path of a segment still has all its synced bytes. A
// descriptor is no evidence of that: it reads and writes an unlinked file. An I/O error is none either way.
func (s *Store) verifyFile(file *segmentFile) (isIntact bool) {
	syncedSize, expiry := file.syncedSize.Load(), time.Since(processStart)+maxVerificationAge
	if file.intactSize.Load() != nil {
		return false
	}
	var actualSize int64
	switch info, err := s.options.FS.Stat(s.files.getPath(file.id, segmentSuffix)); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return true
	case err == nil && file.matchInode(info):
		if actualSize = info.Size(); actualSize >= syncedSize {
			file.verificationExpiry.Store(int64(expiry))
			return true
		}
	}
	s.noteLostFile(file, actualSize)
	return false
}

// noteLostFile records that only intactSize bytes of file remain. CountLostFiles sees both effects or neither.
func (s *Store) noteLostFile(file *segmentFile, intactSize int64) {
	s.lossMutex.Lock()
	defer s.lossMutex.Unlock()
	if previous := file.intactSize.Load(); previous != nil && *previous <= intactSize {
		return
	}
	file.intactSize.Store(&intactSize)
	// Compaction deletes only unreferenced segments.
	if s.index.GetSegment(file.id).BlockCount > 0 {
		s.lostFileCount.Add(1)
	}
}

// verifyIdentity is verifyFile after a check, once in each process, that the file is the segment that was indexed.
func (s *Store) verifyIdentity(file *segmentFile) (isIntact bool) {
	if !file.isIdentified.Load() {
		isForeign, err := s.isForeign(file.id)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false
		}
		if isForeign && !file.isPartiallyIndexed.Swap(true) {
			s.noteLostFile(file, 0)
		}
		file.isIdentified.Store(!isForeign)
	}
	return s.verifyFile(file)
}

// isForeign reports whether a segment starts with another record than when it was indexed. A
// damaged or unreadable header is no evidence of that.
func (s *Store) isForeign(id uint32) (bool, error) {
	file, err := s.options.FS.Open(s.files.getPath(id, segmentSuffix))
	if err != nil {
		return false, err
	}
	defer file.Close()
	prefix := make([]byte, headerSize)
	_, _ = io.ReadFull(file, prefix)
	header, isValid := decodeHeader(prefix, 0)
	fingerprint := s.index.GetSegment(id).Fingerprint
	return isValid && fingerprint != 0 && fingerprint != index.GetDigest(&header.Hash), checkFormatVersion(prefix)
}

// verifyFileOf reports whether a restart would find the record of hash.
func (s *Store) verifyFileOf(hash block.Hash) bool {
	if s.checkDirectory() != nil {
		return false
	}
	// Compaction may move the record and delete its segment meanwhile.
	for previous := (*segmentFile)(nil); ; {
		var file *segmentFile
		s.visitEntry(hash, func(found *index.Entry) { file = s.files.get(found.SegmentID) })
		if file == nil || file == previous {
			return false
		}
		if s.verifyIdentity(file) {
			return true
		}
		previous = file
	}
}

// checkDirectory also stores its result for TryPin, which must not wait for the disk.
func (s *Store) checkDirectory() error {
	err := s.options.CheckDirectory()
	if err != nil {
		s.directoryError.Store(&err)
	} else if s.directoryError.Load() != nil {
		s.directoryError.Store(nil)
	}
	return err
}

// CheckFiles compares the next few segments with their files, and all of them once one differs. It
// quarantines the blocks that the files no longer hold. Calls must not overlap.
func (s *Store) CheckFiles() (loss FileLoss) {
	if s.checkDirectory() != nil {
		return loss
	}
	for range filesPerCheck {
		if len(s.uncheckedFiles) == 0 {
			s.uncheckedFiles = s.files.list()
			break
		}
		s.verifyFile(s.uncheckedFiles[0])
		s.uncheckedFiles = s.uncheckedFiles[1:]
	}
	if s.CountLostFiles() == s.quarantinedFileCount {
		return loss
	}
	for _, file := range s.files.list() {
		s.verifyFile(file)
	}
	loss.SegmentCount = int(s.lostFileCount.Load() - s.quarantinedFileCount)
	s.quarantinedFileCount += int64(loss.SegmentCount)
	intactSizes := map[uint32]int64{}
	for _, file := range s.files.list() {
		if size := file.intactSize.Load(); size != nil {
			intactSizes[file.id] = *size
		}
	}
	// GetIndexError reports a failure.
	_ = s.removeRecordsBeyond(intactSizes, func(hash block.Hash) {
		loss.BlockCount++
		s.options.OnDamage(hash)
	})
	return loss
}

// removeRecordsBeyond removes the records that end after the size that intactSizes has for their
// segment, and makes the next Open scan those segments.
func (s *Store) removeRecordsBeyond(intactSizes map[uint32]int64, onRemoval func(block.Hash)) error {
	err := s.scanAllEntries(func(listed *index.Entry) {
		stored := getRecord(listed)
		if size, isDamaged := intactSizes[stored.segmentID]; isDamaged && stored.getEnd() > size && s.visitRecord(stored, s.removeEntry) {
			onRemoval(stored.Hash)
		}
	})
	if err != nil {
		return err
	}
	for id, size := range intactSizes {
		// The summary may describe a file that was replaced. Without a segment, it is evidence of the loss.
		if _, err := s.options.FS.Stat(s.files.getPath(id, segmentSuffix)); err == nil {
			_ = s.options.FS.Remove(s.files.getPath(id, summarySuffix)) // Otherwise the first pin finds the mismatch again.
		}
		s.index.UpdateSegment(id, func(state *index.Segment) {
			*state = index.Segment{BlockCount: state.BlockCount, ByteCount: state.ByteCount, Size: min(size, state.Size)}
		})
	}
	return nil
}
