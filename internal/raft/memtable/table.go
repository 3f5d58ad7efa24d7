// Package memtable buffers the writes of a key-value store in memory.
//
// A table is an append-only log with a hash index, so a write or a lookup costs
// about two CPU cache misses, against one for each level of a skip list. Keys are
// sorted only when a scan or a flush needs them. journal/namespace-apply-cost.md
// has the measurements.
//
// A record's offset in the log is its sequence number, so a snapshot is a log
// length. A record has this layout, with little-endian integers:
//
//	| offset of the key's previous record, or its own (4) | key size (4) | value size (4) | kind (1) | key | value |
package memtable

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"sync"

	"github.com/tessera-drive/tessera/internal/raft/kv"
)

const (
	// minSlotCount is a power of two, as every slot count is.
	minSlotCount = 256
	// maxReusedSlotBits bounds the hash indexes that a batch keeps for its next use.
	maxReusedSlotBits = 15
)

var hashSeed = maphash.MakeSeed()

// hashKey never returns 0, which marks an empty slot.
func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) | 1<<31 }

// slot locates the newest record of a key.
type slot struct{ hash, offset uint32 }

// Table holds less than 4 GiB of writes.
type Table struct {
	// isBatch marks a table that has one user, and therefore skips mutex.
	isBatch bool
	// keyHashes holds the hash of each key if isBatch is set.
	keyHashes []uint32
	// reusedSlots holds a batch's hash indexes by the logarithm of their size.
	reusedSlots [maxReusedSlotBits + 1][]slot

	mutex sync.RWMutex
	log   recordLog
	// slots is a hash table with linear probing that is at most half full.
	slots          []slot
	keyCount       int
	rangeDeletions []record
	// prefetchSum keeps the compiler from removing loads whose only purpose is to fill the CPU cache.
	prefetchSum uint32

	order orderIndex
}

// New returns an empty table that is safe for concurrent use.
func New() *Table { return &Table{slots: make([]slot, minSlotCount)} }

// NewBatch returns an empty table that is not safe for concurrent use.
func NewBatch() *Table { return &Table{isBatch: true, slots: make([]slot, minSlotCount)} }

// NewSuccessor returns an empty table whose hash index holds as many keys as t without growing.
func (t *Table) NewSuccessor() *Table {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	slotCount := minSlotCount
	for slotCount < 2*t.keyCount {
		slotCount *= 2
	}
	return &Table{slots: make([]slot, slotCount)}
}

// Reset empties a table from NewBatch and invalidates its snapshots.
func (t *Table) Reset() {
	t.slots = t.allocateSlots(minSlotCount)
	t.log.reset()
	t.keyCount, t.keyHashes, t.rangeDeletions, t.order = 0, t.keyHashes[:0], nil, orderIndex{}
}

func (t *Table) allocateSlots(count int) []slot {
	bitCount := bits.TrailingZeros(uint(count))
	if !t.isBatch || bitCount > maxReusedSlotBits {
		return make([]slot, count)
	}
	t.reusedSlots[bitCount] = append(t.reusedSlots[bitCount][:0], make([]slot, count)...)
	return t.reusedSlots[bitCount]
}

func (t *Table) getSlot(index uint32) *slot { return &t.slots[index&uint32(len(t.slots)-1)] }

// Size returns the length of the log in bytes.
func (t *Table) Size() int { return int(t.NewSnapshot().log.size) }

// Set stores a copy of key and value.
func (t *Table) Set(key, value []byte) { t.appendRecord(kindSet, key, value) }

// Merge implements kv.Writer.
func (t *Table) Merge(key, operand []byte) { t.appendRecord(kindMerge, key, operand) }

// Delete hides key in this table and in older ones.
func (t *Table) Delete(key []byte) { t.appendRecord(kindDelete, key, nil) }

// DeleteRange is Delete for the keys in [lower, upper). upper must not be nil.
func (t *Table) DeleteRange(lower, upper []byte) {
	if bytes.Compare(lower, upper) < 0 {
		t.appendRecord(kindDeleteRange, lower, upper)
	}
}

// AppendTable atomically applies the writes of source, which is from NewBatch, to t.
func (t *Table) AppendTable(source *Table) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// These independent loads overlap the CPU cache misses that the insertions would take one at a time.
	var sum uint32
	for _, hash := range source.keyHashes {
		sum += t.getSlot(hash).hash
	}
	for _, hash := range source.keyHashes {
		if existing := t.getSlot(hash); existing.hash == hash {
			sum += uint32(t.log.getBytes(existing.offset)[kindOffset])
		}
	}
	t.prefetchSum = sum
	for write := range source.log.scanRecords(0) {
		if write.kind == kindMerge && source.findSlotLocked(write.key, hashKey(write.key)).offset != write.offset {
			continue // A later record includes or replaces this operand.
		}
		t.appendRecordLocked(write.kind, write.key, write.value)
	}
}

func (t *Table) appendRecord(kind recordKind, key, value []byte) {
	if !t.isBatch {
		t.mutex.Lock()
		defer t.mutex.Unlock()
	}
	t.appendRecordLocked(kind, key, value)
}

func (t *Table) appendRecordLocked(kind recordKind, key, value []byte) {
	if kind == kindMerge {
		kind, value = t.foldOperandLocked(key, value)
	}
	offset := t.log.reserveRecord(key, value)
	previousOffset := offset
	if kind != kindDeleteRange {
		previousOffset = t.updateSlotLocked(key, offset)
	}
	t.log.storeRecord(record{offset: offset, previousOffset: previousOffset, kind: kind, key: key, value: value})
	if kind == kindDeleteRange {
		t.rangeDeletions = append(t.rangeDeletions, t.log.getRecord(offset))
	}
}

// foldOperandLocked returns the net effect of the table's writes to key followed by a merge.
func (t *Table) foldOperandLocked(key, operand []byte) (recordKind, []byte) {
	var last record
	newest := t.findSlotLocked(key, hashKey(key))
	if newest.hash != 0 {
		last = t.log.getRecord(newest.offset)
	}
	switch current := (Snapshot{rangeDeletions: t.rangeDeletions}); {
	case last.kind == kindDelete || current.isRangeDeleted(key, last.offset):
		return kindSet, operand
	case newest.hash == 0:
		return kindMerge, operand
	default:
		return last.kind, kv.AddCounters(last.value, operand)
	}
}

// updateSlotLocked points the slot of key to offset. It returns the replaced offset, or offset for a new key.
func (t *Table) updateSlotLocked(key []byte, offset uint32) (previousOffset uint32) {
	if 2*t.keyCount >= len(t.slots) {
		t.doubleSlotsLocked()
	}
	hash := hashKey(key)
	target := t.findSlotLocked(key, hash)
	if previousOffset = target.offset; target.hash == 0 {
		t.keyCount++
		previousOffset = offset
		if t.isBatch {
			t.keyHashes = append(t.keyHashes, hash)
		}
	}
	*target = slot{hash: hash, offset: offset}
	return previousOffset
}

// findSlotLocked returns the slot of key, or the empty slot that it would take.
func (t *Table) findSlotLocked(key []byte, hash uint32) *slot {
	for index := hash; ; index++ {
		candidate := t.getSlot(index)
		if candidate.hash == 0 || (candidate.hash == hash && bytes.Equal(t.log.getKey(candidate.offset), key)) {
			return candidate
		}
	}
}

func (t *Table) doubleSlotsLocked() {
	slots := t.allocateSlots(2 * len(t.slots))
	mask := uint32(len(slots) - 1)
	for _, moved := range t.slots {
		if moved.hash == 0 {
			continue
		}
		index := moved.hash
		for slots[index&mask].hash != 0 {
			index++
		}
		slots[index&mask] = moved
	}
	t.slots = slots
}
