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
	"encoding/binary"
	"hash/maphash"
	"iter"
	"sync"
)

const (
	headerSize = 13
	// minSlotCount is a power of two, as every slot count is.
	minSlotCount = 256
	// maxReusedSlotCount bounds the hash index that Reset clears instead of replacing.
	maxReusedSlotCount = 1 << 13
)

type recordKind byte

const (
	kindSet recordKind = iota
	kindDelete
	// kindDeleteRange has the lower bound as its key and the upper bound as its value.
	kindDeleteRange
)

var hashSeed = maphash.MakeSeed()

// hashKey never returns 0, which marks an empty slot.
func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) | 1<<31 }

type record struct {
	offset, previousOffset uint32
	kind                   recordKind
	key, value             []byte
}

// recordLog is a sequence of records. Its bytes are never modified.
type recordLog []byte

func (l recordLog) getKey(offset uint32) []byte {
	keySize := binary.LittleEndian.Uint32(l[offset+4:])
	return l[offset+headerSize:][:keySize:keySize]
}

func (l recordLog) getRecord(offset uint32) record {
	header, key := l[offset:][:headerSize], l.getKey(offset)
	valueSize := binary.LittleEndian.Uint32(header[8:])
	return record{
		offset: offset, previousOffset: binary.LittleEndian.Uint32(header), kind: recordKind(header[12]),
		key: key, value: l[int(offset)+headerSize+len(key):][:valueSize:valueSize],
	}
}

func (l recordLog) scanRecords(offset int) iter.Seq[record] {
	return func(yield func(record) bool) {
		for offset < len(l) {
			current := l.getRecord(uint32(offset))
			if !yield(current) {
				return
			}
			offset += headerSize + len(current.key) + len(current.value)
		}
	}
}

// slot locates the newest record of a key.
type slot struct{ hash, offset uint32 }

// Table holds less than 4 GiB of writes. It is safe for concurrent use.
type Table struct {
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

// New returns an empty table.
func New() *Table { return &Table{slots: make([]slot, minSlotCount)} }

// NewSuccessor returns an empty table that holds as many writes as t without growing.
func (t *Table) NewSuccessor() *Table {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	slotCount := minSlotCount
	for slotCount < 2*t.keyCount {
		slotCount *= 2
	}
	return &Table{log: make(recordLog, 0, len(t.log)+len(t.log)/16), slots: make([]slot, slotCount)}
}

// Reset empties t and invalidates its snapshots. It must not run concurrently with other methods.
func (t *Table) Reset() {
	if len(t.slots) > maxReusedSlotCount {
		t.slots, t.log = make([]slot, minSlotCount), nil
	}
	clear(t.slots)
	t.log, t.keyCount, t.rangeDeletions = t.log[:0], 0, nil
	t.order = orderIndex{}
}

// Size returns the length of the log in bytes.
func (t *Table) Size() int { return len(t.NewSnapshot().log) }

// Set stores a copy of key and value.
func (t *Table) Set(key, value []byte) { t.appendRecord(kindSet, key, value) }

// Delete hides key in this table and in older ones.
func (t *Table) Delete(key []byte) { t.appendRecord(kindDelete, key, nil) }

// DeleteRange is Delete for the keys in [lower, upper). upper must not be nil.
func (t *Table) DeleteRange(lower, upper []byte) {
	if bytes.Compare(lower, upper) < 0 {
		t.appendRecord(kindDeleteRange, lower, upper)
	}
}

// AppendTable atomically applies the writes of source, which must not change during the call, to t.
func (t *Table) AppendTable(source *Table) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// These independent loads overlap the CPU cache misses that the insertions would take one at a time.
	for _, pending := range source.slots {
		t.prefetchSum += t.slots[pending.hash&uint32(len(t.slots)-1)].hash
	}
	for write := range source.log.scanRecords(0) {
		t.appendRecordLocked(write.kind, write.key, write.value)
	}
}

func (t *Table) appendRecord(kind recordKind, key, value []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.appendRecordLocked(kind, key, value)
}

func (t *Table) appendRecordLocked(kind recordKind, key, value []byte) {
	offset := uint32(len(t.log))
	previousOffset := offset
	if kind != kindDeleteRange {
		previousOffset = t.updateSlotLocked(key, offset)
	}
	var header [headerSize]byte
	binary.LittleEndian.PutUint32(header[0:], previousOffset)
	binary.LittleEndian.PutUint32(header[4:], uint32(len(key)))
	binary.LittleEndian.PutUint32(header[8:], uint32(len(value)))
	header[12] = byte(kind)
	t.log = append(append(append(t.log, header[:]...), key...), value...)
	if kind == kindDeleteRange {
		t.rangeDeletions = append(t.rangeDeletions, t.log.getRecord(offset))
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
	}
	*target = slot{hash: hash, offset: offset}
	return previousOffset
}

// findSlotLocked returns the slot of key, or the empty slot that it would take.
func (t *Table) findSlotLocked(key []byte, hash uint32) *slot {
	for index := hash; ; index++ {
		candidate := &t.slots[index&uint32(len(t.slots)-1)]
		if candidate.hash == 0 || (candidate.hash == hash && bytes.Equal(t.log.getKey(candidate.offset), key)) {
			return candidate
		}
	}
}

func (t *Table) doubleSlotsLocked() {
	slots := make([]slot, 2*len(t.slots))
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
