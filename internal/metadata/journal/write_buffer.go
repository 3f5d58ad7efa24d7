package journal

import (
	"bytes"
	"iter"

	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/nameindex"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// maxUnindexedWrites is the number of writes up to which a linear search is faster than a map.
const maxUnindexedWrites = 32

// arenaSize holds the keys and records of a commit with a few operations.
const arenaSize = 8 << 10

type bufferedWrite struct {
	key, value []byte
	isPresent  bool
	// isMerge marks value as an operand of kv.Writer.Merge.
	isMerge bool
}

// writeBuffer holds the writes of one command until it is accepted. Get observes
// them; scans do not. It retains the values passed to it. It copies the keys, so
// that callers can build them on the stack.
type writeBuffer struct {
	kv.Reader
	writes []bufferedWrite
	// indexByKey covers the writes after the first maxUnindexedWrites.
	indexByKey map[string]int
	// arena holds the buffered keys and records. lookupKey is the last argument of Reader.Get.
	arena, lookupKey []byte
	// lookupCount measures the reads, and sizeCost the bytes of their values in the same unit; see maxCommitLookups.
	lookupCount, sizeCost int
	ancestors             ancestorCache
	entryHeaders          map[entryKey]*wire.JournalEntry
	// lastParents is used only by views that observe no buffered writes.
	lastParents *formerParents
	// nameCache may be set for a query.
	nameCache *nameindex.Cache
}

func (b *writeBuffer) allocateBytes(size int) []byte {
	if cap(b.arena)-len(b.arena) < size {
		b.arena = make([]byte, 0, max(size, min(arenaSize, 2*cap(b.arena)+1024)))
	}
	start := len(b.arena)
	b.arena = b.arena[:start+size]
	return b.arena[start : start+size : start+size]
}

// retainArena keeps everything that was read from b valid.
func (b *writeBuffer) retainArena() { b.arena = b.arena[len(b.arena):] }

// reuseArena invalidates what was read from b since retainArena. It requires that b holds no writes.
func (b *writeBuffer) reuseArena() { b.arena = b.arena[:0] }

func (b *writeBuffer) findWrite(key []byte) (int, bool) {
	for index := range min(len(b.writes), maxUnindexedWrites) {
		if bytes.Equal(b.writes[index].key, key) {
			return index, true
		}
	}
	index, found := b.indexByKey[string(key)]
	return index, found
}

// Get implements kv.Reader, except that the value is shared.
func (b *writeBuffer) Get(key []byte) ([]byte, bool) {
	b.lookupCount++
	if index, found := b.findWrite(key); found {
		write := &b.writes[index]
		if write.isMerge {
			if stored, isStored := b.Reader.Get(write.key); isStored {
				return kv.AddCounters(stored, write.value), true
			}
		}
		return write.value, write.isPresent
	}
	b.lookupKey = append(b.lookupKey[:0], key...)
	value, found := b.Reader.Get(b.lookupKey)
	b.sizeCost += len(value) / bytesPerLookup
	if found && isCacheable(key) {
		value = append(b.allocateBytes(len(value))[:0], value...) // cachedState overwrites its values.
	}
	return value, found
}

// Scan implements kv.Reader.
func (b *writeBuffer) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return b.countPairs(b.Reader.Scan(lower, upper))
}

// ScanReverse implements kv.Reader.
func (b *writeBuffer) ScanReverse(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return b.countPairs(b.Reader.ScanReverse(lower, upper))
}

func (b *writeBuffer) countPairs(pairs iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		b.lookupCount += lookupsPerScan
		pairs(func(key, value []byte) bool {
			b.lookupCount++
			b.sizeCost += len(value) / bytesPerLookup
			return yield(key, value)
		})
	}
}

func (b *writeBuffer) getReadCost() int { return b.lookupCount + b.sizeCost }

func (b *writeBuffer) setValue(key, value []byte) { b.addWrite(key, value, true) }

func (b *writeBuffer) setRecord(key []byte, record marshaler) {
	b.setValue(key, b.encodeInArena(record))
}

func (b *writeBuffer) encodeInArena(record marshaler) []byte {
	return encodeRecordInto(b.allocateBytes(record.SizeVT()), record)
}

func (b *writeBuffer) deleteKey(key []byte) { b.addWrite(key, nil, false) }

// mergeRecord buffers a kv.Writer.Merge.
func (b *writeBuffer) mergeRecord(key []byte, record marshaler) {
	operand := b.encodeInArena(record)
	if index, found := b.findWrite(key); found {
		b.writes[index].value, b.writes[index].isPresent = kv.AddCounters(b.writes[index].value, operand), true
	} else {
		b.appendWrite(key, bufferedWrite{value: operand, isPresent: true, isMerge: true})
	}
}

func (b *writeBuffer) addWrite(key, value []byte, isPresent bool) {
	if index, found := b.findWrite(key); found {
		b.writes[index] = bufferedWrite{key: b.writes[index].key, value: value, isPresent: isPresent}
	} else {
		b.appendWrite(key, bufferedWrite{value: value, isPresent: isPresent})
	}
}

func (b *writeBuffer) appendWrite(key []byte, write bufferedWrite) {
	write.key = b.allocateBytes(len(key))
	copy(write.key, key)
	if len(b.writes) == maxUnindexedWrites {
		b.indexByKey = map[string]int{}
	}
	if b.indexByKey != nil {
		b.indexByKey[string(write.key)] = len(b.writes)
	}
	b.writes = append(b.writes, write)
}

func (b *writeBuffer) flushWrites(destination kv.Writer) {
	for _, write := range b.writes {
		switch {
		case write.isMerge:
			destination.Merge(write.key, write.value)
		case write.isPresent:
			destination.Set(write.key, write.value)
		default:
			destination.Delete(write.key)
		}
	}
	b.discardWrites()
}

func (b *writeBuffer) discardWrites() {
	clear(b.writes)
	b.writes, b.indexByKey, b.ancestors, b.entryHeaders = b.writes[:0], nil, nil, nil
}
