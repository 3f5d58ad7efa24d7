package segment

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/bufferpool"
)

// errRecordMoved means that a read failed, but the index no longer refers to that record.
var errRecordMoved = errors.New("record was moved or removed during the read")

var errChecksumMismatch = errors.New("checksum mismatch")

const (
	// maxCachedViewSize bounds the time that TryViewCached takes.
	maxCachedViewSize = 128 << 10
	// Each read that a hung disk blocks holds a buffer and a thread, and the Go runtime exits at
	// 10,000 threads. A read counts as at least minReadWeight bytes, so at most 128 are in progress.
	maxConcurrentReadBytes = 128 << 20
	minReadWeight          = 1 << 20
)

// Read returns the bytes of a live or trashed block after verifying their checksum. A copy that
// fails the checksum or cannot be read is quarantined, and the error is ErrCorrupt.
func (s *Store) Read(hash block.Hash) ([]byte, error) {
	stored, _, err := s.readBlock(hash, func(size int) []byte { return make([]byte, size) })
	return stored.Data, err
}

// View is Read without an allocation: the block's bytes are valid only until visit returns.
func (s *Store) View(hash block.Hash, visit func(Block)) error {
	stored, buffer, err := s.readBlock(hash, bufferpool.Get)
	if err == nil {
		visit(stored)
		bufferpool.Put(buffer)
	}
	return err
}

// TryViewCached is View for a caller that must not block. It reports false, without calling visit,
// unless the block is small, live, intact and in the page cache.
func (s *Store) TryViewCached(hash block.Hash, visit func(Block)) bool {
	var stored record
	s.visitEntry(hash, func(_ *partitionIndex, found *entry) {
		if !found.hasAnyFlag(flagTrashed | flagUnreadable) {
			stored = found.getRecord()
		}
	})
	if stored.Size == 0 || stored.Size > maxCachedViewSize {
		return false
	}
	buffer := bufferpool.Get(int(stored.getDiskSize()))
	defer bufferpool.Put(buffer)
	if !s.files.readCached(buffer, stored.location) {
		return false
	}
	result, err := verifyRecord(stored, buffer)
	if err == nil {
		visit(result)
	}
	return err == nil
}

// PinVerified is Pin on the further condition that the stored copy passes its checksum.
func (s *Store) PinVerified(ref block.Ref, epoch uint64) bool {
	// The pin comes last, so that the stamp is on the entry that exists after any quarantine.
	return s.View(ref.Hash, func(Block) {}) == nil && s.Pin(ref, epoch)
}

func (s *Store) readBlock(hash block.Hash, allocate func(size int) []byte) (Block, []byte, error) {
	for {
		var stored record
		var wasUnreadable bool
		s.visitEntry(hash, func(_ *partitionIndex, found *entry) {
			stored, wasUnreadable = found.getRecord(), found.hasAnyFlag(flagUnreadable)
		})
		if stored.Size == 0 {
			return Block{}, nil, ErrNotFound
		}
		weight := max(int64(stored.Size), minReadWeight)
		_ = s.readSemaphore.Acquire(context.Background(), weight) // Fails only when its context ends.
		buffer := allocate(int(stored.getDiskSize()))
		result, err := s.readRecord(stored, buffer)
		s.readSemaphore.Release(weight)
		if err == nil && wasUnreadable {
			s.visitRecord(stored, func(partition *partitionIndex, found *entry) {
				s.changeFlagsLocked(partition, found, 0, flagUnreadable)
			})
		}
		if !errors.Is(err, errRecordMoved) {
			return result, buffer, err
		}
	}
}

// readRecord reads stored into buffer and verifies it. It returns errRecordMoved, or ErrCorrupt
// after it has quarantined the record.
func (s *Store) readRecord(stored record, buffer []byte) (Block, error) {
	result, err := s.readAndVerify(stored, buffer)
	if errors.Is(err, errChecksumMismatch) && s.files.evictStalePages(stored.segmentID) {
		result, err = s.readAndVerify(stored, buffer)
	}
	if err == nil {
		return result, nil
	}
	isCertainlyCorrupt := errors.Is(err, errChecksumMismatch) || errors.Is(err, io.EOF)
	isCurrent := s.visitRecord(stored, func(partition *partitionIndex, found *entry) {
		if isCertainlyCorrupt {
			s.removeEntryLocked(partition, found)
		} else {
			s.changeFlagsLocked(partition, found, flagUnreadable, 0)
		}
	})
	if !isCurrent {
		return Block{}, errRecordMoved
	}
	s.reportDamage(stored, err)
	return Block{}, fmt.Errorf("%w: block %s in segment %d at offset %d: %w", ErrCorrupt, stored.Hash, stored.segmentID, stored.offset, err)
}

func (s *Store) readAndVerify(stored record, buffer []byte) (Block, error) {
	if err := s.files.readAt(buffer, stored.location); err != nil {
		return Block{}, err
	}
	return verifyRecord(stored, buffer)
}

// verifyRecord returns the block in buffer if that is an intact copy of stored.
func verifyRecord(stored record, buffer []byte) (Block, error) {
	header, isValid := decodeHeader(buffer, stored.offset)
	if data := buffer[headerSize:]; isValid && header.Ref == stored.Ref && ComputeChecksum(data) == header.checksum {
		return Block{Hash: stored.Hash, Data: data, Checksum: header.checksum}, nil
	}
	return Block{}, errChecksumMismatch
}
