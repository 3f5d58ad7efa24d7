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
	"sync"
)

// ErrMismatch is returned by a Verifier whose input differs from the expected content.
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

// Verifier is an io.Writer that compares its input with Expected.
type Verifier struct {
	Expected Content
	offset   int64
}

// Write returns ErrMismatch if data is not the next part of the expected content.
func (v *Verifier) Write(data []byte) (int, error) {
	scratch := scratchPool.Get().(*scratchBuffer)
	defer scratchPool.Put(scratch)
	for written := 0; written < len(data); {
		part := data[written:min(len(data), written+len(scratch))]
		count, _ := v.Expected.ReadAt(scratch[:len(part)], v.offset) // A short read fails the comparison.
		if !bytes.Equal(part, scratch[:count]) {
			return written, fmt.Errorf("%w in %d bytes at offset %d", ErrMismatch, len(part), v.offset)
		}
		written += count
		v.offset += int64(count)
	}
	return len(data), nil
}

// Close returns ErrMismatch if the input was shorter than the expected content.
func (v *Verifier) Close() error {
	if v.offset != v.Expected.size {
		return fmt.Errorf("%w: size is %d, expected %d", ErrMismatch, v.offset, v.Expected.size)
	}
	return nil
}
