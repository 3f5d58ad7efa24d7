package readcache

import (
	"encoding/binary"
	"hash/crc32"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/officecache/store"
)

// A chunk's file holds its bytes, then a CRC-32C for each segmentSize of them, which also covers the key and the
// segment's index. Every read checks the segments that it touches, so the files need no fsync.
const segmentSize, checksumSize = 16 << 10, 4

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type diskCache struct {
	store        *store.Store
	corruptCount atomic.Int64
}

func openDiskCache(directory string, size int64) (*diskCache, error) {
	opened, err := store.Open(directory, size, time.Now())
	return &diskCache{store: opened}, err
}

func countSegments(size int) int { return (size + segmentSize - 1) / segmentSize }

func getEncodedSize(size int) int { return size + countSegments(size)*checksumSize }

func computeChecksum(key chunkKey, index int, data []byte) uint32 {
	return crc32.Update(crc32.Update(uint32(index), checksumTable, key[:]), checksumTable, data)
}

// allocateChunk returns a pooled copy of data with capacity for its checksums.
func allocateChunk(data []byte) []byte {
	return append(bufferpool.Get(getEncodedSize(len(data)))[:0], data...)
}

// writeChunk reports whether data, a result of allocateChunk, was stored. It may run while data is read.
func (d *diskCache) writeChunk(key chunkKey, data []byte) bool {
	encoded := data
	for index := range countSegments(len(data)) {
		encoded = binary.BigEndian.AppendUint32(encoded, computeChecksum(key, index, data[index*segmentSize:min(len(data), (index+1)*segmentSize)]))
	}
	return d.store.Put(block.Ref{Hash: block.Hash(key), Size: uint32(len(encoded))}, encoded, time.Now()) == nil
}

// touchChunk reports whether key is stored, and makes it the last to be evicted.
func (d *diskCache) touchChunk(key chunkKey) bool {
	return d.store.RecordGrant(block.Ref{Hash: block.Hash(key)}, time.Now())
}

// readChunk fills buffer from offset in a chunk of size bytes. It deletes a damaged chunk, and then leaves buffer unchanged.
func (d *diskCache) readChunk(key chunkKey, size int, buffer []byte, offset int) bool {
	ref := block.Ref{Hash: block.Hash(key), Size: uint32(getEncodedSize(size))}
	if !d.touchChunk(key) {
		return false
	}
	file, err := d.store.OpenBlock(ref)
	if err != nil {
		return false
	}
	defer file.Close()
	firstIndex := offset / segmentSize
	start := firstIndex * segmentSize
	length := min(size, countSegments(offset+len(buffer))*segmentSize) - start
	encoded := bufferpool.Get(getEncodedSize(length))
	defer bufferpool.Put(encoded)
	data, checksums := encoded[:length], encoded[length:]
	if _, err = file.ReadAt(data, int64(start)); err == nil {
		_, err = file.ReadAt(checksums, int64(size+firstIndex*checksumSize))
	}
	for index := range countSegments(length) {
		segment := data[index*segmentSize : min(length, (index+1)*segmentSize)]
		if err != nil || computeChecksum(key, firstIndex+index, segment) != binary.BigEndian.Uint32(checksums[index*checksumSize:]) {
			d.corruptCount.Add(1)
			d.store.Discard(ref)
			return false
		}
	}
	copy(buffer, data[offset-start:])
	return true
}

// readWholeChunk returns nil unless key is stored and intact.
func (d *diskCache) readWholeChunk(key chunkKey) []byte {
	ref, isStored := d.store.FindBlock(block.Hash(key), time.Now())
	segmentCount := (int(ref.Size) + segmentSize + checksumSize - 1) / (segmentSize + checksumSize)
	if size := int(ref.Size) - segmentCount*checksumSize; isStored && size > 0 {
		if data := make([]byte, size); d.readChunk(key, size, data, 0) {
			return data
		}
	}
	return nil
}
