package index

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// Summary describes a set of blocks. Its Digest does not depend on their order.
type Summary struct {
	BlockCount, ByteCount int64
	Digest                uint64
}

// GetDigest returns what a block adds to a digest.
func GetDigest(hash *block.Hash) uint64 { return binary.BigEndian.Uint64(hash[16:]) }

// Add adds (sign 1) or subtracts (sign -1) one block.
func (s *Summary) Add(hash *block.Hash, size uint32, sign int64) {
	s.BlockCount += sign
	s.ByteCount += sign * int64(size)
	s.Digest += uint64(sign) * GetDigest(hash)
}

func (s *Summary) addSummary(other Summary, sign int64) {
	s.BlockCount += sign * other.BlockCount
	s.ByteCount += sign * other.ByteCount
	s.Digest += uint64(sign) * other.Digest
}

// Segment is what the index keeps about one segment file.
type Segment struct {
	// BlockCount and ByteCount cover the entries that refer to the segment, with their piece tables. The index maintains them.
	BlockCount, ByteCount int64
	// Size is the length of the records and of any torn bytes after them.
	Size int64
	// IndexedSize is the end of the records that have been added to the index.
	IndexedSize int64
	// PunchedBytes have been zeroed, and FreedBytes of them were returned to the filesystem.
	PunchedBytes, FreedBytes int64
	// Fingerprint identifies the first record, or is 0.
	Fingerprint uint64
	// IsComplete is set once every record of the segment has been added to the index.
	IsComplete bool
}

// Totals summarizes an index.
type Totals struct {
	Live, Trashed Summary
	// Stored also covers trashed and unreadable blocks.
	Stored Summary
	// SegmentBytes is the sum of Size minus FreedBytes over all segments.
	SegmentBytes int64
	// ReferencedBytes is the sum of ByteCount over all segments.
	ReferencedBytes int64
}

type partitionTotals struct{ live, held, stored Summary }

func (p *partitionTotals) hasTrash() bool { return p.held.BlockCount < p.stored.BlockCount }

// ListPartitionsWithTrash returns the partitions that have entries with FlagTrashed.
func (x *Index) ListPartitionsWithTrash() (ids []placement.PartitionID) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for id := range x.partitions {
		if x.partitions[id].hasTrash() {
			ids = append(ids, placement.PartitionID(id))
		}
	}
	return ids
}

// countLocked adds (sign 1) or subtracts (sign -1) an entry in every total.
func (x *Index) countLocked(counted *Entry, sign int64) {
	if counted.Size == 0 {
		return
	}
	partition := &x.partitions[placement.FindPartition(counted.Hash, len(x.partitions))]
	partition.stored.Add(&counted.Hash, counted.Size, sign)
	x.totals.Stored.Add(&counted.Hash, counted.Size, sign)
	if counted.IsHeld() {
		partition.held.Add(&counted.Hash, counted.Size, sign)
	}
	if counted.IsLive() {
		partition.live.Add(&counted.Hash, counted.Size, sign)
		x.totals.Live.Add(&counted.Hash, counted.Size, sign)
	} else if counted.HasAnyFlag(FlagTrashed) {
		x.totals.Trashed.Add(&counted.Hash, counted.Size, sign)
	}
	if counted.HasAnyFlag(FlagUnreadable) {
		x.countUnreadableLocked(counted, sign)
	}
	segment := x.segments[counted.SegmentID]
	segment.BlockCount += sign
	byteCount := sign * (int64(counted.Size) + counted.getPieceTableSize())
	segment.ByteCount += byteCount
	x.totals.ReferencedBytes += byteCount
	x.segments[counted.SegmentID] = segment
}

// GetTotals returns the totals in constant time.
func (x *Index) GetTotals() Totals {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.totals
}

// Summarize returns the summary of the live blocks of a partition in constant time.
func (x *Index) Summarize(id placement.PartitionID) Summary {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.partitions[id].live
}

// SummarizeHeld is Summarize for the live and the unreadable blocks.
func (x *Index) SummarizeHeld(id placement.PartitionID) Summary {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.partitions[id].held
}

// GetSegment returns the state of a segment, which is zero for an unknown one.
func (x *Index) GetSegment(id uint32) Segment {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.segments[id]
}

// ListSegments returns the IDs of the known segments in ascending order.
func (x *Index) ListSegments() []uint32 {
	x.mutex.Lock()
	ids := slices.Collect(maps.Keys(x.segments))
	x.mutex.Unlock()
	slices.Sort(ids)
	return ids
}

// UpdateSegment calls change under the index's mutex. A state of zero forgets the segment.
func (x *Index) UpdateSegment(id uint32, change func(*Segment)) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	previous := x.segments[id]
	updated := previous
	change(&updated)
	x.totals.SegmentBytes += updated.Size - updated.FreedBytes - (previous.Size - previous.FreedBytes)
	x.unflushedBytes += max(updated.IndexedSize-previous.IndexedSize, 0)
	x.isDirty = x.isDirty || updated != previous
	if x.segments[id] = updated; updated == (Segment{}) {
		delete(x.segments, id)
	}
	x.requestFlushLocked()
}
