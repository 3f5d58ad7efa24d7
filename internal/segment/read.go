package segment

import (
	"errors"
	"fmt"
	"io"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/bufferpool"
)

// errRecordMoved means that a read failed, but the index no longer refers to that record.
var errRecordMoved = errors.New("record was moved or removed during the read")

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
		buffer := allocate(int(stored.getDiskSize()))
		result, err := s.readRecord(stored, buffer)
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
	err := s.files.readAt(buffer, stored.location)
	isCertainlyCorrupt := err == nil || errors.Is(err, io.EOF)
	if err == nil {
		header, isValid := decodeHeader(buffer, stored.offset)
		if data := buffer[headerSize:]; isValid && header.Ref == stored.Ref && ComputeChecksum(data) == header.checksum {
			return Block{Hash: stored.Hash, Data: data, Checksum: header.checksum}, nil
		}
		err = errors.New("checksum mismatch")
	}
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
