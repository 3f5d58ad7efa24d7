package readcache

import (
	"encoding/binary"
	"hash/crc32"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/officecache/store"
)

// A chunk's file holds its bytes, then a CRC-32C for each segmentSize of them, which also covers the key and the
// segment's index. Every read checks the segments that it touches, so the files need no fsync.
const segmentSize, checksumSize = 16 << 10, 4

const (
	maxReserveSize, reserveDivisor = 2 << 30, 10
	// The free space is read again after writes of spaceCheckSize.
	spaceCheckSize = 4 << 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type diskCache struct {
	store        *store.Store
	corruptCount atomic.Int64
	// capacity is sizeLimit, or less while the volume is short of space.
	sizeLimit, capacity atomic.Int64
	getDiskUsage        func() (vfs.DiskUsage, error)
	// uncheckedBytes were written since the last updateCapacity.
	uncheckedBytes atomic.Int64
}

func openDiskCache(directory string, size int64) (*diskCache, error) {
	opened, err := store.Open(directory, size, time.Now())
	if err != nil {
		return nil, err
	}
	d := &diskCache{store: opened, getDiskUsage: func() (vfs.DiskUsage, error) { return vfs.Default.GetDiskUsage(directory) }}
	d.sizeLimit.Store(size)
	d.updateCapacity()
	return d, nil
}

// updateCapacity leaves a reserve of the volume to the user's saves, which are not disposable.
func (d *diskCache) updateCapacity() {
	d.uncheckedBytes.Store(0)
	capacity := d.sizeLimit.Load()
	if usage, err := d.getDiskUsage(); err == nil { // Otherwise a write finds the volume full.
		_, usedBytes := d.store.GetUsage()
		capacity = min(capacity, max(0, usedBytes+int64(usage.AvailBytes)-min(maxReserveSize, int64(usage.TotalBytes/reserveDivisor))))
	}
	d.capacity.Store(capacity)
	d.store.SetCapacity(capacity)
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
	if d.uncheckedBytes.Add(int64(len(data))) >= spaceCheckSize {
		d.updateCapacity()
	}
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
