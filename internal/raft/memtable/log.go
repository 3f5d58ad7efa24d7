package memtable

import (
	"encoding/binary"
	"iter"
	"slices"
)

const (
	headerSize = 13
	kindOffset = 12
	pageSize   = 64 << 10
	// maxReusedPageCount bounds the pages that reset keeps.
	maxReusedPageCount = 16
)

type recordKind byte

const (
	kindSet recordKind = iota
	kindDelete
	// kindMerge holds the sum of a key's operands. The table has no earlier write or deletion of that key.
	kindMerge
	// kindDeleteRange has the lower bound as its key and the upper bound as its value.
	kindDeleteRange
	// kindPadding fills the rest of a page, unless that is shorter than a header.
	kindPadding
)

type record struct {
	offset, previousOffset uint32
	kind                   recordKind
	key, value             []byte
}

// recordLog is a sequence of immutable records, and a copy of it is a snapshot.
// It grows by pages, so no write waits for the log to be copied.
type recordLog struct {
	// pages[index] starts at offset index*pageSize and ends with its allocation,
	// which spans several pages for a large record. Every record is contiguous.
	pages [][]byte
	size  uint32
}

// reset empties l. Its first pages stay beyond the length of l.pages, where addPages finds them.
func (l *recordLog) reset() {
	isLarge := func(page []byte) bool { return len(page) > pageSize }
	if len(l.pages) > maxReusedPageCount || slices.ContainsFunc(l.pages, isLarge) {
		l.pages = nil
	}
	l.pages, l.size = l.pages[:0], 0
}

// addPages appends contiguous pages for a record of recordSize bytes.
func (l *recordLog) addPages(recordSize int) {
	if spare := l.pages[len(l.pages):cap(l.pages)]; len(spare) > 0 && len(spare[0]) >= recordSize {
		l.pages = l.pages[:len(l.pages)+1]
		return
	}
	for pages := make([]byte, (recordSize+pageSize-1)/pageSize*pageSize); len(pages) > 0; pages = pages[pageSize:] {
		l.pages = append(l.pages, pages)
	}
}

func (l *recordLog) getBytes(offset uint32) []byte { return l.pages[offset/pageSize][offset%pageSize:] }

func (l *recordLog) getKey(offset uint32) []byte {
	encoded := l.getBytes(offset)
	keySize := binary.LittleEndian.Uint32(encoded[4:])
	return encoded[headerSize:][:keySize:keySize]
}

func (l *recordLog) getRecord(offset uint32) record {
	encoded, key := l.getBytes(offset), l.getKey(offset)
	valueSize := binary.LittleEndian.Uint32(encoded[8:])
	return record{
		offset: offset, previousOffset: binary.LittleEndian.Uint32(encoded), kind: recordKind(encoded[kindOffset]),
		key: key, value: encoded[headerSize+len(key):][:valueSize:valueSize],
	}
}

// reserveRecord returns the offset at which the caller must store the next record.
func (l *recordLog) reserveRecord(key, value []byte) uint32 {
	recordSize := headerSize + len(key) + len(value)
	if freeBytes := len(l.pages)*pageSize - int(l.size); freeBytes < recordSize {
		if freeBytes >= headerSize {
			l.getBytes(l.size)[kindOffset] = byte(kindPadding)
		}
		l.size += uint32(freeBytes)
		l.addPages(recordSize)
	}
	l.size += uint32(recordSize)
	return l.size - uint32(recordSize)
}

func (l *recordLog) storeRecord(stored record) {
	encoded := l.getBytes(stored.offset)
	binary.LittleEndian.PutUint32(encoded[0:], stored.previousOffset)
	binary.LittleEndian.PutUint32(encoded[4:], uint32(len(stored.key)))
	binary.LittleEndian.PutUint32(encoded[8:], uint32(len(stored.value)))
	encoded[kindOffset] = byte(stored.kind)
	copy(encoded[headerSize:], stored.key)
	copy(encoded[headerSize+len(stored.key):], stored.value)
}

// scanRecords yields the records from offset, which is 0 or an earlier size of the log.
func (l *recordLog) scanRecords(offset uint32) iter.Seq[record] {
	return func(yield func(record) bool) {
		for offset < l.size {
			if encoded := l.getBytes(offset); len(encoded) < headerSize || recordKind(encoded[kindOffset]) == kindPadding {
				offset += uint32(len(encoded))
			}
			current := l.getRecord(offset)
			if !yield(current) {
				return
			}
			offset += uint32(headerSize + len(current.key) + len(current.value))
		}
	}
}
