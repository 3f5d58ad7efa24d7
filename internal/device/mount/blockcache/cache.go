// Package blockcache keeps verified blocks on a local disk, within a size limit.
//
// A block is a file named after its hash: the bytes, then a CRC-32C for each segmentSize of them.
// Every read checks the segments that it touches, so the files need no fsync.
package blockcache

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
)

const (
	segmentSize    = 16 << 10
	checksumSize   = 4
	allocationUnit = 4 << 10
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Cache is safe for concurrent use.
type Cache struct {
	filesystem     vfs.FS
	directory      string
	limit          int64
	temporaryCount atomic.Uint64
	// directoryMutex serializes the changes of directory that the kernel would serialize by spinning.
	directoryMutex sync.Mutex
	unreadSizes    *lru.Cache[block.Hash, int]
	evictionSlots  *semaphore.Weighted

	mutex sync.Mutex
	// evictable and pinnedSizes hold the disk usage of each stored block.
	evictable     *simplelru.LRU[block.Hash, int64]
	evictableSize int64
	pinnedSizes   map[block.Hash]int64
	// pinned is nil until SetPinned, and nothing is evicted before then.
	pinned map[block.Hash]bool
}

// Open indexes the blocks in directory. limit bounds the bytes of the blocks that are not pinned.
func Open(filesystem vfs.FS, directory string, limit int64) (*Cache, error) {
	cache := &Cache{filesystem: filesystem, directory: directory, limit: limit, pinnedSizes: map[block.Hash]int64{}}
	cache.evictable, _ = simplelru.NewLRU[block.Hash, int64](math.MaxInt, nil) // It fails only for a size below 1.
	cache.unreadSizes, _ = lru.New[block.Hash, int](maxUnreadCount)
	cache.evictionSlots = semaphore.NewWeighted(maxEvictionCount)
	if err := filesystem.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	names, err := filesystem.List(directory)
	type storedBlock struct {
		hash      block.Hash
		size      int64
		writeTime time.Time
	}
	var stored []storedBlock
	for _, name := range names {
		var hash block.Hash
		path := filesystem.PathJoin(directory, name)
		if info, err := filesystem.Stat(path); err == nil && hash.UnmarshalText([]byte(name)) == nil {
			stored = append(stored, storedBlock{hash, info.Size(), info.ModTime()})
		} else {
			_ = filesystem.Remove(path) // A leftover temporary file only wastes space.
		}
	}
	slices.SortFunc(stored, func(a, b storedBlock) int { return a.writeTime.Compare(b.writeTime) })
	for _, found := range stored {
		cache.addLocked(found.hash, found.size)
	}
	return cache, err
}

// Limit returns the limit that was passed to Open.
func (c *Cache) Limit() int64 { return c.limit }

// GetUsage returns the bytes of the evictable and of the pinned blocks.
func (c *Cache) GetUsage() (evictableSize, pinnedSize int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, size := range c.pinnedSizes {
		pinnedSize += size
	}
	return c.evictableSize, pinnedSize
}

func (c *Cache) getPath(hash block.Hash) string {
	return c.filesystem.PathJoin(c.directory, hash.String())
}

func (c *Cache) addLocked(hash block.Hash, size int64) {
	c.forgetLocked(hash)
	if size = (size + allocationUnit - 1) / allocationUnit * allocationUnit; c.pinned[hash] {
		c.pinnedSizes[hash] = size
	} else {
		c.evictable.Add(hash, size)
		c.evictableSize += size
	}
}

func (c *Cache) forgetLocked(hash block.Hash) {
	size, _ := c.evictable.Peek(hash)
	c.evictableSize -= size
	c.evictable.Remove(hash)
	delete(c.pinnedSizes, hash)
}

// Contains reports whether the block is stored, and marks it as recently used.
func (c *Cache) Contains(hash block.Hash) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isEvictable := c.evictable.Get(hash)
	return isEvictable || c.pinnedSizes[hash] > 0
}

// SetPinned replaces the set of blocks that are never evicted. The cache takes ownership of hashes, which must not be nil.
func (c *Cache) SetPinned(hashes map[block.Hash]bool) {
	c.mutex.Lock()
	c.pinned = hashes
	for hash, size := range c.pinnedSizes {
		if !hashes[hash] {
			c.addLocked(hash, size)
		}
	}
	for hash := range hashes {
		if size, isStored := c.evictable.Peek(hash); isStored {
			c.addLocked(hash, size)
		}
	}
	c.mutex.Unlock()
	c.evictTo(c.limit)
}

// FreeSpace evicts up to size bytes, and reports whether it evicted anything.
func (c *Cache) FreeSpace(size int64) bool {
	c.mutex.Lock()
	targetSize := max(0, c.evictableSize-size)
	c.mutex.Unlock()
	return c.evictTo(targetSize)
}

func (c *Cache) evictTo(targetSize int64) bool {
	var victims []block.Hash
	c.mutex.Lock()
	for c.pinned != nil && c.evictableSize > targetSize {
		hash, size, _ := c.evictable.RemoveOldest()
		c.evictableSize, victims = c.evictableSize-size, append(victims, hash)
	}
	c.mutex.Unlock()
	for _, hash := range victims {
		_ = c.filesystem.Remove(c.getPath(hash)) // The next Open finds a file that remains.
	}
	return len(victims) > 0
}

// computeChecksum covers the hash and the index, so that a misplaced segment does not verify.
func computeChecksum(hash block.Hash, index int, segment []byte) uint32 {
	return crc32.Update(binary.BigEndian.Uint32(hash[:])+uint32(index), checksumTable, segment)
}

// Put stores data, which the caller has verified against hash.
func (c *Cache) Put(hash block.Hash, data []byte) error {
	var checksums []byte
	for segment := range slices.Chunk(data, segmentSize) {
		checksums = binary.BigEndian.AppendUint32(checksums, computeChecksum(hash, len(checksums)/checksumSize, segment))
	}
	temporaryPath := c.getPath(hash) + "." + strconv.FormatUint(c.temporaryCount.Add(1), 10)
	c.directoryMutex.Lock()
	file, err := c.filesystem.OpenReadWrite(temporaryPath, vfs.WriteCategoryUnspecified)
	c.directoryMutex.Unlock()
	if err != nil {
		return err
	}
	_, dataErr := file.WriteAt(data, 0)
	_, checksumErr := file.WriteAt(checksums, int64(len(data)))
	if err = errors.Join(dataErr, checksumErr, file.Close()); err == nil {
		c.directoryMutex.Lock()
		err = c.filesystem.Rename(temporaryPath, c.getPath(hash))
		c.directoryMutex.Unlock()
	}
	if err != nil {
		return errors.Join(err, c.filesystem.Remove(temporaryPath))
	}
	c.mutex.Lock()
	c.addLocked(hash, int64(len(data)+len(checksums)))
	c.mutex.Unlock()
	c.recordWrite(hash, len(data))
	c.evictTo(c.limit)
	return nil
}

// Read fills buffer from offset in the block. It reports false if the block is absent, and discards a corrupt one.
func (c *Cache) Read(ref block.Ref, buffer []byte, offset int) bool {
	if !c.Contains(ref.Hash) {
		return false
	}
	if c.readVerified(ref, buffer, offset) == nil {
		c.recordRead(ref.Hash, len(buffer))
		return true
	}
	c.mutex.Lock()
	c.forgetLocked(ref.Hash)
	c.mutex.Unlock()
	_ = c.filesystem.Remove(c.getPath(ref.Hash)) // Put replaces a file that remains.
	return false
}

func (c *Cache) readVerified(ref block.Ref, buffer []byte, offset int) error {
	file, err := c.filesystem.Open(c.getPath(ref.Hash))
	if err != nil {
		return err
	}
	defer file.Close()
	firstIndex, endIndex := offset/segmentSize, (offset+len(buffer)+segmentSize-1)/segmentSize
	start, segments := firstIndex*segmentSize, buffer
	if size := min(endIndex*segmentSize, int(ref.Size)) - start; size != len(buffer) {
		segments = bufferpool.Get(size)
		defer bufferpool.Put(segments)
		defer copy(buffer, segments[offset-start:])
	}
	checksums := make([]byte, (endIndex-firstIndex)*checksumSize)
	if count, err := file.ReadAt(segments, int64(start)); count < len(segments) {
		return fmt.Errorf("read block %s: %w", ref.Hash, err)
	}
	if count, err := file.ReadAt(checksums, int64(ref.Size)+int64(firstIndex*checksumSize)); count < len(checksums) {
		return fmt.Errorf("read the checksums of block %s: %w", ref.Hash, err)
	}
	for index := range endIndex - firstIndex {
		segment := segments[index*segmentSize : min((index+1)*segmentSize, len(segments))]
		if computeChecksum(ref.Hash, firstIndex+index, segment) != binary.BigEndian.Uint32(checksums[index*checksumSize:]) {
			return fmt.Errorf("segment %d of block %s is corrupt", firstIndex+index, ref.Hash)
		}
	}
	return nil
}
