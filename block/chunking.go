package block

import (
	"bytes"
	"fmt"
	"io"
	"iter"

	chunkers "github.com/PlakarKorp/go-cdc-chunkers"
	_ "github.com/PlakarKorp/go-cdc-chunkers/chunkers/jc" // Registers contentDefinedAlgorithm.
)

// Chunker names a method of choosing block boundaries.
type Chunker string

const (
	// Fixed cuts at every multiple of the block size.
	Fixed Chunker = "fixed"
	// ContentDefined cuts where a rolling hash matches, so boundaries survive
	// insertions. Blocks are between half and twice the block size.
	ContentDefined Chunker = "content-defined"

	// The versioned name freezes the boundaries across releases of the library.
	contentDefinedAlgorithm = "jc-v1.0.0"

	minBlockSize = 128
	maxBlockSize = MaxSize / 2
)

// Chunking is a cluster's rule for splitting files into blocks.
type Chunking struct {
	Chunker   Chunker `json:"chunker"`
	BlockSize int     `json:"block_size"`
}

// Validate returns an error for an unknown chunker or a block size out of range.
func (c Chunking) Validate() error {
	if c.Chunker != Fixed && c.Chunker != ContentDefined {
		return fmt.Errorf("chunker is %q, expected %q or %q", c.Chunker, Fixed, ContentDefined)
	}
	if c.BlockSize < minBlockSize || c.BlockSize > maxBlockSize {
		return fmt.Errorf("block size is %d, expected %d to %d bytes", c.BlockSize, minBlockSize, maxBlockSize)
	}
	return nil
}

// GetMaxBlockSize returns the size of the largest block that c produces.
func (c Chunking) GetMaxBlockSize() int {
	if c.Chunker == ContentDefined {
		return 2 * c.BlockSize
	}
	return c.BlockSize
}

// GetSplitBufferSize returns the memory that Split holds for a long input.
func (c Chunking) GetSplitBufferSize() int {
	if c.Chunker == ContentDefined {
		return 2 * c.GetMaxBlockSize() // The library reads ahead by one block.
	}
	return c.BlockSize
}

// Split yields the bytes of each block of reader, which are valid until the
// next iteration. It ends after the first error. Only io.EOF counts as the end
// of input: io.ErrUnexpectedEOF or a wrapped io.EOF is an error. sizeHint is the
// expected input length, or negative if unknown; it only sizes the buffer.
func (c Chunking) Split(reader io.Reader, sizeHint int64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		readBlock, err := c.newBlockReader(reader, sizeHint)
		for err == nil {
			var data []byte
			data, err = readBlock()
			if len(data) > 0 && (err == nil || isEndOfInput(err)) && !yield(data, nil) {
				return
			}
		}
		if !isEndOfInput(err) {
			yield(nil, err)
		}
	}
}

// isEndOfInput follows io.Reader: an error that wraps io.EOF is a failure, such as that of a closed connection.
func isEndOfInput(err error) bool {
	return err == io.EOF //nolint:errorlint // See above.
}

// SplitBytes returns the hashed blocks of data, which alias data.
func (c Chunking) SplitBytes(data []byte) ([]Block, error) {
	parts, err := c.CutBytes(data)
	blocks := make([]Block, len(parts))
	for index, part := range parts {
		blocks[index] = New(part)
	}
	return blocks, err
}

// CutBytes is SplitBytes without hashing.
func (c Chunking) CutBytes(data []byte) ([][]byte, error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	blocks := make([][]byte, 0, len(data)/c.BlockSize+1)
	cut := func(size int) {
		blocks = append(blocks, data[:size:size])
		data = data[size:]
	}
	if c.Chunker == ContentDefined && len(data) > c.BlockSize {
		for chunk, err := range c.Split(bytes.NewReader(data), int64(len(data))) {
			if err != nil {
				return nil, err
			}
			cut(len(chunk))
		}
	}
	for len(data) > 0 {
		cut(min(len(data), c.BlockSize))
	}
	return blocks, nil
}

// newBlockReader returns a function that reads one block. It may return the last block together with io.EOF.
func (c Chunking) newBlockReader(reader io.Reader, sizeHint int64) (func() ([]byte, error), error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	if c.Chunker == ContentDefined {
		options := &chunkers.ChunkerOpts{MinSize: c.BlockSize / 2, NormalSize: c.BlockSize, MaxSize: c.GetMaxBlockSize()}
		chunker, err := chunkers.NewChunker(contentDefinedAlgorithm, reader, options)
		if err != nil {
			return nil, err
		}
		return chunker.Next, nil
	}
	bufferSize := c.BlockSize
	if sizeHint >= 0 && sizeHint < int64(bufferSize) {
		bufferSize = int(sizeHint) + 1
	}
	buffer := make([]byte, bufferSize)
	// io.ReadFull is unsuitable: it reports a short last block and a truncated HTTP body as the same error.
	return func() ([]byte, error) {
		length := 0
		for length < c.BlockSize {
			if length == len(buffer) {
				buffer = append(buffer, make([]byte, c.BlockSize-length)...)
			}
			count, err := reader.Read(buffer[length:])
			length += count
			if err != nil {
				return buffer[:length], err
			}
		}
		return buffer, nil
	}, nil
}
