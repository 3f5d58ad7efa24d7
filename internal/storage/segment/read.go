package segment

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/storage/index"
)

// errRecordMoved means that a read failed, but the index no longer refers to that record.
var errRecordMoved = errors.New("record was moved or removed during the read")

var errChecksumMismatch = errors.New("checksum mismatch")

const (
	// maxCachedViewSize bounds the time that TryViewCached takes.
	maxCachedViewSize = 128 << 10
	// Each read that a hung disk blocks holds a buffer and a thread, and the Go runtime exits at
	// 10,000 threads. A read counts as at least minReadWeight bytes, so at most 128 are in progress.
	// Interactive reads of pieces have a second such allowance, so that they do not wait behind whole blocks.
	maxConcurrentReadBytes = 128 << 20
	minReadWeight          = 1 << 20
)

// Read returns the bytes of a live or trashed block after verifying their checksum. A copy that
// fails the checksum or cannot be read is quarantined, and the error is ErrCorrupt.
func (s *Store) Read(hash block.Hash) ([]byte, error) {
	stored, _, err := s.readBlock(hash, allocateBuffer, s.files.readAt)
	return stored.Data, err
}

// ReadUncached is Read from the device. The page cache can hold intact bytes that the device has lost.
func (s *Store) ReadUncached(hash block.Hash) ([]byte, error) {
	stored, _, err := s.readBlock(hash, allocateBuffer, s.files.readUncachedAt)
	return stored.Data, err
}

func allocateBuffer(size int) []byte { return make([]byte, size) }

// readFunc fills buffer from position.
type readFunc func(buffer []byte, position location) error

// View is Read without an allocation: the block's bytes are valid only until visit returns.
func (s *Store) View(hash block.Hash, visit func(Block)) error {
	return s.viewBlock(hash, s.files.readAt, visit)
}

// ReadPooled is Read into buffer, which the caller may pass to bufferpool.Put.
func (s *Store) ReadPooled(hash block.Hash) (data, buffer []byte, err error) {
	stored, buffer, err := s.readBlock(hash, bufferpool.Get, s.files.readAt)
	return stored.Data, buffer, err
}

func (s *Store) viewBlock(hash block.Hash, readAt readFunc, visit func(Block)) error {
	stored, buffer, err := s.readBlock(hash, bufferpool.Get, readAt)
	if err == nil {
		visit(stored)
		bufferpool.Put(buffer)
	}
	return err
}

// TryViewCached is View for a caller that must not block. It reports false, without calling visit,
// unless the block is small, live, intact, in the page cache and in the index's memtable.
func (s *Store) TryViewCached(hash block.Hash, visit func(Block)) bool {
	var stored record
	_ = s.index.TryUpdate(hash, func(found *index.Entry) { // After an error, stored is zero.
		if found.IsLive() {
			stored = getRecord(found)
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

func (s *Store) readBlock(hash block.Hash, allocate func(size int) []byte, readAt readFunc) (Block, []byte, error) {
	for {
		found, err := s.index.Get(hash)
		if err != nil {
			return Block{}, nil, err
		}
		stored := getRecord(&found)
		if stored.Size == 0 {
			return Block{}, nil, ErrNotFound
		}
		weight := max(int64(stored.Size), minReadWeight)
		_ = s.readSemaphore.Acquire(context.Background(), weight) // Fails only when its context ends.
		buffer := allocate(int(stored.getDiskSize()))
		result, err := s.readRecord(stored, buffer, readAt)
		s.readSemaphore.Release(weight)
		if err == nil && found.HasAnyFlag(index.FlagUnreadable) {
			s.visitRecord(stored, func(found *index.Entry) { found.Flags &^= index.FlagUnreadable })
		}
		if !errors.Is(err, errRecordMoved) {
			return result, buffer, err
		}
	}
}

// readRecord reads stored into buffer and verifies it. It returns errRecordMoved, or ErrCorrupt
// after it has quarantined the record.
func (s *Store) readRecord(stored record, buffer []byte, readAt readFunc) (Block, error) {
	result, err := readAndVerify(stored, buffer, readAt)
	// A quarantine is durable, so it needs a second read from the disk. The cache may hold a bad
	// transfer, or a page that a direct write did not invalidate.
	if errors.Is(err, errChecksumMismatch) && s.files.evictPages(stored.segmentID, 0, 0) {
		result, err = readAndVerify(stored, buffer, readAt)
	}
	if err == nil {
		return result, nil
	}
	isCertainlyCorrupt := errors.Is(err, errChecksumMismatch) || errors.Is(err, io.EOF)
	kind, isReported := ErrCorrupt, false
	isCurrent := s.visitRecord(stored, func(found *index.Entry) {
		if isCertainlyCorrupt {
			s.quarantineEntry(found)
		} else {
			kind, isReported = ErrUnreadable, found.HasAnyFlag(index.FlagUnreadable)
			found.Flags |= index.FlagUnreadable
		}
	})
	if !isCurrent {
		return Block{}, errRecordMoved
	}
	if !isReported {
		s.reportDamage(stored, err)
	}
	return Block{}, fmt.Errorf("%w: block %s in segment %d at offset %d: %w", kind, stored.Hash, stored.segmentID, stored.offset, err)
}

func readAndVerify(stored record, buffer []byte, readAt readFunc) (Block, error) {
	if err := readAt(buffer, stored.location); err != nil {
		return Block{}, err
	}
	return verifyRecord(stored, buffer)
}

// verifyRecord returns the block in buffer if that is an intact copy of stored.
func verifyRecord(stored record, buffer []byte) (Block, error) {
	header, isValid := decodeHeader(buffer, stored.offset)
	if isValid && header.locate(stored.location) == stored {
		if decoded, isIntact := header.decodeBody(buffer[headerSize:]); isIntact {
			return decoded, nil
		}
	}
	return Block{}, errChecksumMismatch
}
