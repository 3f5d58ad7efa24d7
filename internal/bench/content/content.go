// Package content describes unique, incompressible file content compactly, so
// that the bytes of any revision can be regenerated instead of stored.
//
// Content is a piece table over AES-CTR key streams.
package content

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
)

// ErrMismatch means that received bytes differ from the expected content.
var ErrMismatch = errors.New("content mismatch")

// keyStreamCipher generates test data; its key is not a secret.
var keyStreamCipher, _ = aes.NewCipher(make([]byte, 16)) // A 16-byte key cannot fail.

// piece is the range [offset, offset+length) of the key stream named by seed.
type piece struct {
	seed           uint64
	offset, length int64
}

// Content is an immutable byte sequence. The zero value is empty.
type Content struct {
	pieces []piece
	size   int64
}

// New returns size bytes determined by seed.
func New(seed uint64, size int64) Content {
	return Content{pieces: []piece{{seed: seed, length: size}}, size: size}
}

// Size returns the length in bytes.
func (c Content) Size() int64 { return c.size }

// Splice returns c with removeCount bytes at offset replaced by inserted.
// The removed range is truncated at the end of c.
func (c Content) Splice(offset, removeCount int64, inserted Content) Content {
	end := min(offset+removeCount, c.size)
	pieces := make([]piece, 0, len(c.pieces)+len(inserted.pieces)+1)
	collect := func(p piece) { pieces = append(pieces, p) }
	c.visitRange(0, offset, collect)
	pieces = append(pieces, inserted.pieces...)
	c.visitRange(end, c.size, collect)
	return Content{pieces: pieces, size: c.size - (end - offset) + inserted.size}
}

func (c Content) visitRange(start, end int64, visit func(piece)) {
	position := int64(0)
	for _, p := range c.pieces {
		if low, high := max(start, position), min(end, position+p.length); low < high {
			visit(piece{seed: p.seed, offset: p.offset + low - position, length: high - low})
		}
		position += p.length
	}
}

// ReadAt implements io.ReaderAt.
func (c Content) ReadAt(buffer []byte, offset int64) (int, error) {
	count := 0
	c.visitRange(offset, offset+int64(len(buffer)), func(p piece) {
		p.generate(buffer[count : count+int(p.length)])
		count += int(p.length)
	})
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

// Bytes returns the whole content in a new slice.
func (c Content) Bytes() []byte {
	data := make([]byte, c.size)
	_, _ = c.ReadAt(data, 0) // A read within bounds cannot fail.
	return data
}

func (p piece) generate(output []byte) {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:8], p.seed)
	binary.BigEndian.PutUint64(counter[8:], uint64(p.offset/aes.BlockSize))
	stream := cipher.NewCTR(keyStreamCipher, counter[:])
	skipped := counter[:p.offset%aes.BlockSize]
	stream.XORKeyStream(skipped, skipped)
	clear(output)
	stream.XORKeyStream(output, output)
}

type scratchBuffer [64 << 10]byte

var scratchPool = sync.Pool{New: func() any { return new(scratchBuffer) }}

// VerifyAt returns ErrMismatch unless c has data at offset.
func (c Content) VerifyAt(data []byte, offset int64) error {
	scratch := scratchPool.Get().(*scratchBuffer)
	defer scratchPool.Put(scratch)
	for part := range slices.Chunk(data, len(scratch)) {
		count, _ := c.ReadAt(scratch[:len(part)], offset) // A short read fails the comparison.
		if !bytes.Equal(part, scratch[:count]) {
			return fmt.Errorf("%w in %d bytes at offset %d", ErrMismatch, len(part), offset)
		}
		offset += int64(count)
	}
	return nil
}
