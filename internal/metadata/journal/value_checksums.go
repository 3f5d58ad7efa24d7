package journal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// From version 4 a stored value ends with the CRC-32C of its key and of itself, which includes its revision:
//
//	value | checksum (4 bytes, big-endian)
//
// The storage engine computes its own checksums anew in each flush, compaction and snapshot. This one is
// computed once, in Apply. See journal/bugs/J16-replica-wrong-under-valid-checksums.md.
const checksumSize = 4

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// hasChecksum follows from the progress of the migration, so no value needs a marker that damage could remove.
// The shard state has none, because it holds that progress and the format version. Block references are merge operands.
func hasChecksum(shard *journalpb.ShardState, key []byte) bool {
	return key[0] > prefixShardState && key[0] != prefixBlockReference && (shard.IsMigrated || bytes.Compare(key, shard.MigrationCursor) < 0)
}

func computeChecksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Update(uint32(len(key)), checksumTable, key), checksumTable, value)
}

// checkedReader verifies the checksums of a shard's values. A mismatch is a storage error of the underlying reader.
type checkedReader struct {
	kv.Reader
	shard *journalpb.ShardState
	// keepsChecksums makes it return the stored bytes.
	keepsChecksums bool
}

func newCheckedReader(state kv.Reader) *checkedReader {
	return &checkedReader{Reader: state, shard: getShardState(&writeBuffer{Reader: state})}
}

// NewCopyReader returns a reader of the stored bytes of a shard that fails at a damaged value,
// so that a snapshot or backup does not pass that value to other replicas.
func NewCopyReader(state kv.Reader) kv.Reader {
	reader := newCheckedReader(state)
	reader.keepsChecksums = true
	return reader
}

func (r *checkedReader) verifyValue(key, stored []byte) (value []byte, isIntact bool) {
	if !hasChecksum(r.shard, key) {
		return stored, true
	}
	length := len(stored) - checksumSize
	if length < 0 || binary.BigEndian.Uint32(stored[length:]) != computeChecksum(key, stored[:length]) {
		kv.ReportCorruption(r.Reader, fmt.Errorf("the value of shard key %x does not match its checksum", key))
		return nil, false
	}
	if r.keepsChecksums {
		return stored, true
	}
	return stored[:length], true
}

// Get implements kv.Reader.
func (r *checkedReader) Get(key []byte) ([]byte, bool) {
	stored, found := r.Reader.Get(key)
	if !found {
		return nil, false
	}
	return r.verifyValue(key, stored)
}

// Scan implements kv.Reader.
func (r *checkedReader) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return r.verifyPairs(r.Reader.Scan(lower, upper))
}

// ScanReverse implements kv.Reader.
func (r *checkedReader) ScanReverse(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return r.verifyPairs(r.Reader.ScanReverse(lower, upper))
}

func (r *checkedReader) verifyPairs(pairs iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		pairs(func(key, stored []byte) bool {
			value, isIntact := r.verifyValue(key, stored)
			return isIntact && yield(key, value)
		})
	}
}

// checkedState is a checkedReader that also adds the checksums.
type checkedState struct {
	checkedReader
	kv.Writer
	buffer []byte
}

// Set implements kv.Writer.
func (s *checkedState) Set(key, value []byte) {
	if hasChecksum(s.shard, key) {
		value = s.appendChecksum(key, value)
	}
	s.Writer.Set(key, value)
}

// appendChecksum returns the stored form of value, which is valid until the next call.
func (s *checkedState) appendChecksum(key, value []byte) []byte {
	stored := binary.BigEndian.AppendUint32(append(s.buffer[:0], value...), computeChecksum(key, value))
	if cap(stored) <= arenaSize {
		s.buffer = stored
	}
	return stored
}
