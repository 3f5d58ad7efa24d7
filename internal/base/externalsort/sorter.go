// Package externalsort sorts any number of key-value pairs in bounded memory.
//
// The pairs go to files in os.TempDir that have no name, so a killed process leaves nothing behind.
// A pair is stored as: key length (2 bytes) | value length (4 bytes) | key | value.
package externalsort

import (
	"bufio"
	"bytes"
	"container/heap"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"
)

const (
	// defaultRunBytes is the size of the pairs that are sorted in memory, and of the buffers of the merge.
	defaultRunBytes = 16 << 20
	headerSize      = 6
	offsetSize      = 8
	minBufferSize   = 4 << 10
	maxBufferSize   = 256 << 10
)

func getKey(pair []byte) []byte { return pair[headerSize:][:binary.BigEndian.Uint16(pair)] }

func getPairSize(header []byte) int {
	return headerSize + int(binary.BigEndian.Uint16(header)) + int(binary.BigEndian.Uint32(header[2:]))
}

// temporaryFile is written sequentially, and read after Flush.
type temporaryFile struct {
	*bufio.Writer
	file *os.File
	size int64
	// hasName is set on Windows, which does not remove an open file.
	hasName bool
}

func createTemporaryFile() (*temporaryFile, error) {
	file, err := os.CreateTemp("", "tessera-sort-")
	if err != nil {
		return nil, err
	}
	return &temporaryFile{Writer: bufio.NewWriterSize(file, maxBufferSize), file: file, hasName: os.Remove(file.Name()) != nil}, nil
}

// appendBytes leaves an error to Flush.
func (f *temporaryFile) appendBytes(data []byte) {
	_, _ = f.Write(data)
	f.size += int64(len(data))
}

func (f *temporaryFile) close() {
	if f == nil {
		return
	}
	if _ = f.file.Close(); f.hasName {
		_ = os.Remove(f.file.Name())
	}
}

func (f *temporaryFile) newCursor(start, end int64, bufferSize int) *Cursor {
	return &Cursor{input: bufio.NewReaderSize(io.NewSectionReader(f.file, start, end-start), bufferSize), remainingBytes: end - start}
}

func wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("sort in the temporary directory (TMPDIR): %w", err)
}

// Sorter collects pairs, whose keys may repeat. Its zero value is empty. It is safe for concurrent use, and must be closed.
type Sorter struct {
	mutex sync.Mutex
	// maxRunBytes replaces defaultRunBytes in tests.
	maxRunBytes int
	// arena holds the pairs at offsets that are not in a run yet.
	arena   []byte
	offsets []int
	runs    *temporaryFile
	runEnds []int64
	table   Table
	err     error
}

// Add copies a pair. Every call after a failed one fails too, as does Finish.
func (s *Sorter) Add(key, value []byte) error {
	if len(key) > math.MaxUint16 {
		panic(fmt.Sprintf("key has %d bytes, the limit is %d", len(key), math.MaxUint16))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return s.err
	}
	s.offsets = append(s.offsets, len(s.arena))
	s.arena = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(s.arena, uint16(len(key))), uint32(len(value)))
	s.arena = append(append(s.arena, key...), value...)
	if s.maxRunBytes == 0 {
		s.maxRunBytes = defaultRunBytes
	}
	if len(s.arena) >= s.maxRunBytes {
		s.err = wrapError(s.writeRun())
	}
	return s.err
}

func (s *Sorter) writeRun() (err error) {
	if s.runs == nil {
		if s.runs, err = createTemporaryFile(); err != nil {
			return err
		}
	}
	slices.SortFunc(s.offsets, func(left, right int) int { return bytes.Compare(getKey(s.arena[left:]), getKey(s.arena[right:])) })
	for _, offset := range s.offsets {
		s.runs.appendBytes(s.arena[offset:][:getPairSize(s.arena[offset:])])
	}
	s.arena, s.offsets, s.runEnds = s.arena[:0], s.offsets[:0], append(s.runEnds, s.runs.size)
	return s.runs.Flush()
}

// Finish returns the sorted pairs, which are valid until Close. It is the last call before Close.
func (s *Sorter) Finish(ctx context.Context) (*Table, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		s.err = wrapError(s.writeRun())
	}
	if s.arena, s.offsets = nil, nil; s.err == nil {
		s.err = wrapError(s.mergeRuns(ctx))
	}
	s.runs.close()
	s.runs = nil
	return &s.table, s.err
}

func (s *Sorter) mergeRuns(ctx context.Context) (err error) {
	table := &s.table
	if table.pairs, err = createTemporaryFile(); err != nil {
		return err
	}
	if table.offsets, err = createTemporaryFile(); err != nil {
		return err
	}
	var cursors cursorHeap
	var start int64
	for _, end := range s.runEnds {
		cursor := s.runs.newCursor(start, end, min(max(defaultRunBytes/len(s.runEnds), minBufferSize), maxBufferSize))
		if start = end; cursor.Next() {
			cursors = append(cursors, cursor)
		} else if cursor.err != nil {
			return cursor.err
		}
	}
	var encodedOffset [offsetSize]byte
	for heap.Init(&cursors); len(cursors) > 0; table.length++ {
		if err := ctx.Err(); err != nil {
			return err
		}
		table.offsets.appendBytes(binary.BigEndian.AppendUint64(encodedOffset[:0], uint64(table.pairs.size)))
		table.pairs.appendBytes(cursors[0].pair)
		if first := cursors[0]; first.Next() {
			heap.Fix(&cursors, 0)
		} else if heap.Pop(&cursors); first.err != nil {
			return first.err
		}
	}
	table.offsets.appendBytes(binary.BigEndian.AppendUint64(encodedOffset[:0], uint64(table.pairs.size)))
	if err := table.pairs.Flush(); err != nil {
		return err
	}
	return table.offsets.Flush()
}

// Close releases the files of s and of its table.
func (s *Sorter) Close() {
	s.runs.close()
	s.table.pairs.close()
	s.table.offsets.close()
}

// cursorHeap implements heap.Interface, with the lowest key first.
type cursorHeap []*Cursor

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return bytes.Compare(h[i].Key(), h[j].Key()) < 0 }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(cursor any)   { *h = append(*h, cursor.(*Cursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
