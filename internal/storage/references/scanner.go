// Package references merges the reference indexes of all journal shards into windows of bounded size,
// partition by partition. Garbage collection and fsck use it so that no process holds every hash.
package references

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
)

// Default lengths, in references. A scanner holds one page per shard and one window.
const (
	DefaultPageLength   = 4096
	DefaultWindowLength = 1 << 16
)

// ListFunc returns up to limit distinct referenced blocks of shard with hashes of at least from, in
// ascending hash order. It may omit those above last.
type ListFunc func(ctx context.Context, shard int, from, last block.Hash, limit int) (refs block.List, hasMore bool, err error)

// Index describes the reference indexes of a cluster.
type Index struct {
	List ListFunc
	// Cover is shard.Client.CoverShards.
	Cover          func(ctx context.Context, scan func(context.Context, routing.Table) error) error
	PartitionCount int
	PageLength     int
	WindowLength   int
	// Selected, unless it is nil, holds the only partitions that Walk visits.
	Selected map[placement.PartitionID]bool
}

// Window lists every referenced block with a hash in [First, Last], in ascending order.
type Window struct {
	Partition   placement.PartitionID
	First, Last block.Hash
	Refs        block.List
	// IsFinal is set on the last window of the partition.
	IsFinal bool
}

// CompareHashes orders hashes as the reference indexes do.
func CompareHashes(a, b block.Hash) int { return bytes.Compare(a[:], b[:]) }

// Covers reports whether hash is in the window's range.
func (w *Window) Covers(hash block.Hash) bool {
	return CompareHashes(w.First, hash) <= 0 && CompareHashes(hash, w.Last) <= 0
}

// Contains reports whether the window lists hash.
func (w *Window) Contains(hash block.Hash) bool {
	count := countThrough(w.Refs, hash)
	return count > 0 && w.Refs[count-1].Hash == hash
}

// Walk calls visit, in order, for windows that cover every hash of the selected partitions exactly once, and stops
// at the first error. A window is visited only after every shard has answered for its whole range.
func (x Index) Walk(ctx context.Context, visit func(context.Context, *Window) error) error {
	if x.PartitionCount <= 0 {
		return fmt.Errorf("the cluster map is incomplete: %d partitions", x.PartitionCount)
	}
	for start := 0; start < x.PartitionCount; start++ {
		end := start
		for end < x.PartitionCount && (x.Selected == nil || x.Selected[placement.PartitionID(end)]) {
			end++
		}
		if start < end {
			if err := x.walkRange(ctx, start, end, visit); err != nil {
				return err
			}
			start = end
		}
	}
	return nil
}

// walkRange continues after a split with the first window that it has not visited, and with no page from before the split.
func (x Index) walkRange(ctx context.Context, start, end int, visit func(context.Context, *Window) error) error {
	first, partition := x.computeFirstHash(start), start
	return x.Cover(ctx, func(scanContext context.Context, routes routing.Table) error {
		scanner := x.newScanner(routes.ListShards(), first, x.computeLastHash(end-1))
		for partition < end {
			window, err := scanner.readWindow(scanContext)
			if err != nil {
				return err
			}
			if err := visit(ctx, window); err != nil {
				return err
			}
			if first = scanner.first; window.IsFinal {
				partition++
			}
		}
		return nil
	})
}

// computePrefix inverts placement.FindPartition: it returns the lowest 32-bit prefix of partition.
func (x Index) computePrefix(partition int) uint32 {
	count := uint64(x.PartitionCount)
	return uint32((uint64(partition)<<32 + count - 1) / count)
}

func (x Index) computeFirstHash(partition int) (hash block.Hash) {
	binary.BigEndian.PutUint32(hash[:], x.computePrefix(partition))
	return hash
}

func (x Index) computeLastHash(partition int) block.Hash {
	hash := block.Hash(bytes.Repeat([]byte{0xff}, block.HashSize))
	// The prefix after the last partition wraps to 0, and the subtraction wraps it back.
	binary.BigEndian.PutUint32(hash[:], x.computePrefix(partition+1)-1)
	return hash
}

type shardCursor struct {
	shard int
	// buffered holds fetched references that no window has taken yet.
	buffered block.List
	// from is the lowest hash that has not been fetched.
	from    block.Hash
	hasMore bool
}

type scanner struct {
	Index
	first, last block.Hash
	cursors     []shardCursor
	// merged holds the references of all shards from first up to the lowest buffered hash.
	merged block.List
}

func (x Index) newScanner(shards []int, first, last block.Hash) *scanner {
	created := &scanner{Index: x, first: first, last: last}
	for _, shard := range shards {
		created.cursors = append(created.cursors, shardCursor{shard: shard, from: first, hasMore: true})
	}
	return created
}

func (s *scanner) readWindow(ctx context.Context) (*Window, error) {
	partition := placement.FindPartition(s.first, s.PartitionCount)
	window := &Window{Partition: partition, First: s.first, Last: s.computeLastHash(int(partition))}
	for !window.IsFinal && len(s.merged) <= s.WindowLength {
		bound, err := s.mergePages(ctx, window.Last)
		if err != nil {
			return nil, err
		}
		window.IsFinal = bound == window.Last
	}
	length := min(len(s.merged), s.WindowLength)
	if length < len(s.merged) {
		window.Last, window.IsFinal = s.merged[length-1].Hash, false
	}
	window.Refs, s.merged = s.merged[:length:length], s.merged[length:]
	s.first = incrementHash(window.Last)
	return window, nil
}

// mergePages moves references to s.merged up to the highest hash, at most last, through which every
// shard has answered, and returns that hash.
func (s *scanner) mergePages(ctx context.Context, last block.Hash) (bound block.Hash, err error) {
	bound = last
	for index := range s.cursors {
		cursor := &s.cursors[index]
		if len(cursor.buffered) == 0 && cursor.hasMore {
			if err := s.fetchPage(ctx, cursor); err != nil {
				return bound, fmt.Errorf("list references of shard %d: %w", cursor.shard, err)
			}
		}
		if cursor.hasMore && CompareHashes(cursor.from, bound) <= 0 {
			bound = cursor.buffered[len(cursor.buffered)-1].Hash
		}
	}
	var refs block.List
	for index := range s.cursors {
		cursor := &s.cursors[index]
		count := countThrough(cursor.buffered, bound)
		refs, cursor.buffered = append(refs, cursor.buffered[:count]...), cursor.buffered[count:]
	}
	slices.SortFunc(refs, func(a, b block.Ref) int { return CompareHashes(a.Hash, b.Hash) })
	s.merged = append(s.merged, slices.CompactFunc(refs, func(a, b block.Ref) bool { return a.Hash == b.Hash })...)
	return bound, nil
}

// fetchPage validates the order of the page, because a reference that is out of order would be
// missing from its window and its block would be swept.
func (s *scanner) fetchPage(ctx context.Context, cursor *shardCursor) error {
	refs, hasMore, err := s.List(ctx, cursor.shard, cursor.from, s.last, s.PageLength)
	if err != nil {
		return err
	}
	if hasMore && len(refs) == 0 {
		return fmt.Errorf("empty page at %s is not the last page", cursor.from)
	}
	for _, ref := range refs {
		if CompareHashes(ref.Hash, cursor.from) < 0 {
			return fmt.Errorf("hash %s is out of order", ref.Hash)
		}
		cursor.from = incrementHash(ref.Hash)
	}
	cursor.buffered, cursor.hasMore = refs, hasMore && !cursor.from.IsZero()
	return nil
}

// countThrough returns the number of sorted refs with a hash of at most bound.
func countThrough(refs block.List, bound block.Hash) int {
	return sort.Search(len(refs), func(index int) bool { return CompareHashes(refs[index].Hash, bound) > 0 })
}

// incrementHash returns the next hash in order. The highest hash wraps to zero.
func incrementHash(hash block.Hash) block.Hash {
	for index := len(hash) - 1; index >= 0; index-- {
		if hash[index]++; hash[index] != 0 {
			break
		}
	}
	return hash
}
