package memtable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
)

const (
	// bucketPrefixSize covers a keyspace number and a record type, so a scan sorts one type of one group.
	bucketPrefixSize = 5
	wordSize         = 8
	// Runs of at most this many keys, or with a longer common prefix, are sorted by comparing whole keys.
	maxComparedRunLength = 8
	maxRadixDepth        = 128
)

// orderIndex sorts the distinct keys of a table on demand. It has its own lock,
// so sorting never blocks writes. A key is represented by the offset of its first record.
type orderIndex struct {
	mutex sync.Mutex
	// log is the part of the table's log whose keys are in buckets.
	log     recordLog
	buckets bucketList
}

// bucketList is ordered by prefix.
type bucketList []*bucket

type bucket struct {
	prefix uint64
	// sorted is replaced and never modified, because cursors share it.
	sorted   []uint32
	unsorted []uint32
}

// loadWord returns 8 bytes of key from start, padded with zeros.
func loadWord(key []byte, start int) uint64 {
	if len(key) >= start+wordSize {
		return binary.BigEndian.Uint64(key[start:])
	}
	var word [wordSize]byte
	copy(word[:], key[min(start, len(key)):])
	return binary.BigEndian.Uint64(word[:])
}

func getBucketPrefix(key []byte) uint64 {
	return loadWord(key, 0) >> (8 * (wordSize - bucketPrefixSize))
}

// findBucket returns the index of the first bucket whose prefix is at least prefix.
func (l bucketList) findBucket(prefix uint64) int {
	return sort.Search(len(l), func(index int) bool { return l[index].prefix >= prefix })
}

func (l *bucketList) addKey(key []byte, offset uint32) {
	prefix := getBucketPrefix(key)
	index := l.findBucket(prefix)
	if index == len(*l) || (*l)[index].prefix != prefix {
		*l = slices.Insert(*l, index, &bucket{prefix: prefix})
	}
	target := (*l)[index]
	target.unsorted = append(target.unsorted, offset)
}

// selectRange returns ordered, non-empty runs that hold every key of log in
// [lower, upper), and possibly later keys. Their offsets refer to the returned log.
func (o *orderIndex) selectRange(log recordLog, lower, upper []byte) (recordLog, [][]uint32) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.addKeys(log)
	var runs [][]uint32
	for _, selected := range o.buckets[o.buckets.findBucket(getBucketPrefix(lower)):] {
		if upper != nil && selected.prefix > getBucketPrefix(upper) {
			break
		}
		selected.mergeUnsorted(o.log)
		run := selected.sorted[countKeysBelow(o.log, selected.sorted, lower):]
		if upper != nil {
			run = run[:countKeysBelow(o.log, run, upper)]
		}
		if len(run) > 0 {
			runs = append(runs, run)
		}
	}
	return o.log, runs
}

func (o *orderIndex) addKeys(log recordLog) {
	if log.size <= o.log.size {
		return
	}
	for added := range log.scanRecords(o.log.size) {
		if added.kind != kindDeleteRange && added.previousOffset == added.offset {
			o.buckets.addKey(added.key, added.offset)
		}
	}
	o.log = log
}

func countKeysBelow(log recordLog, sorted []uint32, bound []byte) int {
	return sort.Search(len(sorted), func(index int) bool { return bytes.Compare(log.getKey(sorted[index]), bound) >= 0 })
}

func (b *bucket) mergeUnsorted(log recordLog) {
	if len(b.unsorted) == 0 {
		return
	}
	items := make([]sortItem, len(b.unsorted))
	for index, offset := range b.unsorted {
		items[index].offset = offset
	}
	sortItems(log, items, bucketPrefixSize)
	merged, remaining := make([]uint32, 0, len(b.sorted)+len(items)), b.sorted
	for _, item := range items {
		if len(remaining) > 0 {
			count := countKeysBelow(log, remaining, log.getKey(item.offset))
			merged, remaining = append(merged, remaining[:count]...), remaining[count:]
		}
		merged = append(merged, item.offset)
	}
	b.sorted, b.unsorted = append(merged, remaining...), nil
}

// sortItem holds a word of its key, so that a comparison does not read the log.
type sortItem struct {
	word   uint64
	offset uint32
}

// sortItems sorts keys that agree in their first depth bytes, one word at a time.
func sortItems(log recordLog, items []sortItem, depth int) {
	if len(items) <= maxComparedRunLength || depth > maxRadixDepth {
		slices.SortFunc(items, func(a, b sortItem) int { return bytes.Compare(log.getKey(a.offset), log.getKey(b.offset)) })
		return
	}
	for index := range items {
		items[index].word = loadWord(log.getKey(items[index].offset), depth)
	}
	slices.SortFunc(items, func(a, b sortItem) int { return cmp.Compare(a.word, b.word) })
	for len(items) > 1 {
		runLength := 1
		for runLength < len(items) && items[runLength].word == items[0].word {
			runLength++
		}
		if runLength > 1 {
			sortItems(log, items[:runLength], depth+wordSize)
		}
		items = items[runLength:]
	}
}
