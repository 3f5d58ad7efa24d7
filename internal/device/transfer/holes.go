package transfer

import (
	"bytes"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/readat"
)

var zeroChunk [maxWriteSize]byte

func isZeroChunk(chunk []byte) bool { return bytes.Equal(chunk, zeroChunk[:len(chunk)]) }

// countZeroBytes returns the size of the all-zero blocks that repeat in list, which is nearly all of a sparse file's holes.
func countZeroBytes(list block.List) (byteCount int64) {
	zeroHashes := map[uint32]block.Hash{}
	for index := 1; index < len(list); index++ {
		if ref := list[index]; ref == list[index-1] {
			if _, isKnown := zeroHashes[ref.Size]; !isKnown {
				zeroHashes[ref.Size] = block.Sum(make([]byte, ref.Size))
			}
			if ref.Hash == zeroHashes[ref.Size] {
				byteCount += int64(ref.Size)
			}
		}
	}
	return byteCount
}

// canSkipChunk reports whether chunk is all zero, and the temporary file already reads as zeros at offset.
func (d *download) canSkipChunk(chunk []byte, offset int64) bool {
	if isZero := isZeroChunk(chunk); !isZero || offset >= d.resumableSize {
		return isZero
	}
	existing := make([]byte, len(chunk))
	return readat.ReadFull(d.output, existing, offset) == nil && isZeroChunk(existing)
}

// writeData writes the block at e, and leaves a hole for each chunk of zeros.
func (e extent) writeData(data []byte) {
	runStart := 0
	for start := 0; start < len(data); start += maxWriteSize {
		end := min(start+maxWriteSize, len(data))
		if e.download.canSkipChunk(data[start:end], e.offset+int64(start)) {
			e.download.writeRange(data[runStart:start], e.offset+int64(runStart))
			runStart = end
		}
	}
	e.download.writeRange(data[runStart:], e.offset+int64(runStart))
}

func (d *download) writeRange(data []byte, offset int64) {
	if len(data) > maxWriteSize {
		d.output.Preallocate(offset, int64(len(data)))
	}
	for start := 0; start < len(data) && d.failure.Load() == nil; start += maxWriteSize {
		_, err := d.output.WriteAt(data[start:min(start+maxWriteSize, len(data))], offset+int64(start))
		d.recordFailure(err)
	}
}
