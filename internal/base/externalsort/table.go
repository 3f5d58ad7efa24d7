package externalsort

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"iter"
	"slices"
	"sort"
	"sync/atomic"
)

// Table holds pairs in key order. It is safe for concurrent use.
// After a failed read, Get finds nothing or a scan ends early, and Err is not nil.
type Table struct {
	// offsets holds the offset of each pair in pairs, and then the size of pairs.
	pairs, offsets *temporaryFile
	length         int
	err            atomic.Pointer[error]
}

// Cursor reads consecutive pairs.
type Cursor struct {
	input          *bufio.Reader
	remainingBytes int64
	pair           []byte
	err            error
	// table receives err. It is nil during a merge.
	table *Table
}

// Next reads the next pair, and reports whether there is one.
func (c *Cursor) Next() bool {
	if c.remainingBytes <= 0 || c.err != nil {
		return false
	}
	var header []byte
	if header, c.err = c.input.Peek(headerSize); c.err == nil {
		size := getPairSize(header)
		c.pair, c.remainingBytes = slices.Grow(c.pair[:0], size)[:size], c.remainingBytes-int64(size)
		_, c.err = io.ReadFull(c.input, c.pair)
	}
	if c.table != nil {
		c.table.recordError(c.err)
	}
	return c.err == nil
}

// Key is valid until the next call of Next.
func (c *Cursor) Key() []byte { return getKey(c.pair) }

// Value is valid until the next call of Next.
func (c *Cursor) Value() []byte { return c.pair[headerSize+len(c.Key()):] }

func (t *Table) recordError(err error) {
	if err != nil {
		t.err.CompareAndSwap(nil, new(wrapError(err)))
	}
}

// Err returns the first error of any read.
func (t *Table) Err() error {
	if err := t.err.Load(); err != nil {
		return *err
	}
	return nil
}

// Len returns the number of pairs.
func (t *Table) Len() int { return t.length }

// NewCursor returns a cursor before the first pair.
func (t *Table) NewCursor() *Cursor { return t.newCursor(0, t.length) }

// newCursor covers the pairs from startIndex up to, and not including, endIndex.
func (t *Table) newCursor(startIndex, endIndex int) *Cursor {
	start, end := t.readOffset(startIndex), t.readOffset(endIndex)
	if t.Err() != nil {
		start, end = 0, 0
	}
	cursor := t.pairs.newCursor(start, end, int(min(end-start, maxBufferSize)))
	cursor.table = t
	return cursor
}

func (t *Table) readOffset(index int) int64 {
	var encoded [offsetSize]byte
	_, err := t.offsets.file.ReadAt(encoded[:], int64(index)*offsetSize)
	t.recordError(err)
	return int64(binary.BigEndian.Uint64(encoded[:]))
}

// findIndex returns the index of the first pair whose key is at least key.
func (t *Table) findIndex(key []byte) int {
	// A comparison needs no more of a stored key than the length of key.
	buffer := make([]byte, headerSize+len(key))
	return sort.Search(t.length, func(index int) bool {
		count, err := t.pairs.file.ReadAt(buffer, t.readOffset(index))
		comparedLength := min(len(key), int(binary.BigEndian.Uint16(buffer)))
		if count < headerSize+comparedLength {
			t.recordError(err)
		}
		return bytes.Compare(buffer[headerSize:][:comparedLength], key) >= 0
	})
}

func (t *Table) findRange(lower, upper []byte) (startIndex, endIndex int) {
	if startIndex = t.findIndex(lower); upper == nil {
		return startIndex, t.length
	}
	return startIndex, max(startIndex, t.findIndex(upper))
}

// Get returns a copy of the value of the first pair with key.
func (t *Table) Get(key []byte) (value []byte, isFound bool) {
	index := t.findIndex(key)
	if cursor := t.newCursor(index, min(index+1, t.length)); cursor.Next() && bytes.Equal(cursor.Key(), key) {
		return cursor.Value(), true
	}
	return nil, false
}

// Scan yields the pairs in [lower, upper), where nil is unbounded. The slices are valid for one iteration.
func (t *Table) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		cursor := t.newCursor(t.findRange(lower, upper))
		for cursor.Next() && yield(cursor.Key(), cursor.Value()) {
		}
	}
}

// ScanReverse is Scan in descending order.
func (t *Table) ScanReverse(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for startIndex, endIndex := t.findRange(lower, upper); endIndex > startIndex; endIndex-- {
			if cursor := t.newCursor(endIndex-1, endIndex); !cursor.Next() || !yield(cursor.Key(), cursor.Value()) {
				return
			}
		}
	}
}
