package block

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// A shorter file, or a shorter run of changed blocks, is not worth the download of one block.
	minRealignedBlockCount = 8
	minSearchedBlockCount  = 4

	maxSearchCount, maxFailedSearchCount = 16, 2
	// A block is looked for within maxSearchDistance of where the ends of its run put it.
	maxSearchDistance = 128 << 20
	patternSize       = 64
	maxCandidateCount = 64
)

// FetchFunc returns the bytes of a block of the previous revision, or nil if they no longer exist.
type FetchFunc func(ctx context.Context, ref Ref) ([]byte, error)

// CanRealign reports whether HashRevision looks at the previous revision of a file of size bytes.
func (c Chunking) CanRealign(size int64) bool {
	return c.Chunker == Fixed && size >= minRealignedBlockCount*int64(c.BlockSize)
}

// HashRevision is HashFile for the successor of previous. It keeps the blocks of previous
// that an insertion or a removal has shifted, and cuts only the bytes between them.
func (c Chunking) HashRevision(ctx context.Context, source io.ReaderAt, size int64, previous List, fetchBlock FetchFunc) (List, error) {
	return Hasher{c, Sum}.HashRevision(ctx, source, size, previous, fetchBlock)
}

// HashRevision is Chunking.HashRevision.
func (c Hasher) HashRevision(ctx context.Context, source io.ReaderAt, size int64, previous List, fetchBlock FetchFunc) (List, error) {
	compareSizes := func(left, right Ref) int { return cmp.Compare(left.Size, right.Size) }
	if !c.CanRealign(size) || len(previous) == 0 || int(slices.MaxFunc(previous, compareSizes).Size) != c.BlockSize {
		return c.HashFile(ctx, source, size)
	}
	r := realigner{source: source, sum: c.Sum, blockSize: int64(c.BlockSize), hashes: map[extent]Hash{}}
	var offset int64
	blocks := make([]locatedBlock, len(previous))
	for index, ref := range previous {
		blocks[index], offset = locatedBlock{ref, offset}, offset+int64(ref.Size)
	}
	runs, err := r.matchRun(ctx, run{blocks, 0, size}, 0)
	for searchCount, failedCount := 0, 0; err == nil && len(runs) > 0 && searchCount < maxSearchCount && failedCount < maxFailedSearchCount; searchCount++ {
		slices.SortStableFunc(runs, func(left, right run) int { return cmp.Compare(len(right.blocks), len(left.blocks)) })
		var shift int64
		var isFound bool
		var remaining []run
		if shift, isFound, err = r.findShift(ctx, runs[0], fetchBlock); isFound {
			remaining, err = r.matchRun(ctx, runs[0], shift)
		} else {
			failedCount++
		}
		runs = append(runs[1:], remaining...)
	}
	if err != nil {
		return nil, err
	}
	return r.buildList(ctx, size, previous[len(previous)-1])
}

type extent struct{ offset, size int64 }

type locatedBlock struct {
	Ref
	offset int64
}

func (b locatedBlock) getExtent(shift int64) extent { return extent{b.offset + shift, int64(b.Size)} }
func (b locatedBlock) getEnd() int64                { return b.offset + int64(b.Size) }

// run is a series of blocks at their previous offsets, and the range of the source in which they may now be.
type run struct {
	blocks     []locatedBlock
	start, end int64
}

func (r run) contains(candidate extent) bool {
	return candidate.offset >= r.start && candidate.offset+candidate.size <= r.end
}

type realigner struct {
	source    io.ReaderAt
	sum       func(data []byte) Hash
	blockSize int64
	// hashes keeps a file without a shift from being read twice.
	hashes map[extent]Hash
	// matches are at their new offsets, and do not overlap.
	matches []locatedBlock
}

func (r *realigner) readExtent(buffer []byte, offset int64) error {
	count, err := r.source.ReadAt(buffer, offset)
	if count == len(buffer) {
		return nil
	} else if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// hashExtents adds extents to r.hashes, in parallel.
func (r *realigner) hashExtents(ctx context.Context, extents []extent) error {
	extents = slices.DeleteFunc(slices.Clone(extents), func(known extent) bool { return !r.hashes[known].IsZero() })
	hashes, workerCount := make([]Hash, len(extents)), min(runtime.GOMAXPROCS(0), len(extents))
	workers, ctx := errgroup.WithContext(ctx)
	for worker := range workerCount {
		workers.Go(func() error {
			buffer := make([]byte, r.blockSize)
			for index := worker * len(extents) / workerCount; index < (worker+1)*len(extents)/workerCount; index++ {
				data := buffer[:extents[index].size]
				if err := cmp.Or(ctx.Err(), r.readExtent(data, extents[index].offset)); err != nil {
					return err
				}
				hashes[index] = r.sum(data)
			}
			return nil
		})
	}
	err := workers.Wait()
	for index, hashed := range extents {
		r.hashes[hashed] = hashes[index]
	}
	return err
}

// matchRun records the blocks of whole that have moved by shift, and returns the long runs between them.
func (r *realigner) matchRun(ctx context.Context, whole run, shift int64) (runs []run, err error) {
	var extents []extent
	for _, candidate := range whole.blocks {
		if shifted := candidate.getExtent(shift); whole.contains(shifted) {
			extents = append(extents, shifted)
		}
	}
	if err := r.hashExtents(ctx, extents); err != nil {
		return nil, err
	}
	firstIndex, start := 0, whole.start
	for index, candidate := range whole.blocks {
		if shifted := candidate.getExtent(shift); whole.contains(shifted) && r.hashes[shifted] == candidate.Hash {
			r.matches = append(r.matches, locatedBlock{candidate.Ref, shifted.offset})
			runs = append(runs, run{whole.blocks[firstIndex:index], start, shifted.offset})
			firstIndex, start = index+1, shifted.offset+shifted.size
		}
	}
	return slices.DeleteFunc(append(runs, run{whole.blocks[firstIndex:], start, whole.end}), func(part run) bool {
		return len(part.blocks) < minSearchedBlockCount || part.end-part.start < 2*r.blockSize
	}), nil
}

// findShift locates the middle block of current. It fetches that block only if it has not moved with either end of the run.
func (r *realigner) findShift(ctx context.Context, current run, fetchBlock FetchFunc) (shift int64, isFound bool, err error) {
	middle := current.blocks[len(current.blocks)/2]
	startShift, endShift := current.start-current.blocks[0].offset, current.end-current.blocks[len(current.blocks)-1].getEnd()
	for _, shift := range [...]int64{endShift, startShift} {
		if shifted := middle.getExtent(shift); current.contains(shifted) {
			if err := r.hashExtents(ctx, []extent{shifted}); err != nil || r.hashes[shifted] == middle.Hash {
				return shift, err == nil, err
			}
		}
	}
	data, err := fetchBlock(ctx, middle.Ref)
	if err != nil || len(data) < patternSize {
		return 0, false, err
	}
	first := max(current.start, middle.offset+min(startShift, endShift)-maxSearchDistance)
	last := min(current.end-int64(len(data)), middle.offset+max(startShift, endShift)+maxSearchDistance)
	offset, err := r.searchBytes(ctx, data, first, last)
	return offset - middle.offset, offset >= 0, err
}

// searchBytes returns the offset, from first to last, at which the source has data, or -1.
func (r *realigner) searchBytes(ctx context.Context, data []byte, first, last int64) (int64, error) {
	patternOffset := selectPatternOffset(data)
	pattern, buffer, candidate := data[patternOffset:][:patternSize], make([]byte, r.blockSize+patternSize-1), make([]byte, len(data))
	for start, candidateCount := first, 0; start <= last; start += r.blockSize {
		window := buffer[:min(r.blockSize, last-start+1)+patternSize-1]
		if err := cmp.Or(ctx.Err(), r.readExtent(window, start+int64(patternOffset))); err != nil {
			return -1, err
		}
		for position := 0; ; position++ {
			index := bytes.Index(window[position:], pattern)
			if position += index; index < 0 {
				break
			}
			if err := r.readExtent(candidate, start+int64(position)); err != nil {
				return -1, err
			}
			if bytes.Equal(candidate, data) {
				return start + int64(position), nil
			}
			if candidateCount++; candidateCount == maxCandidateCount {
				return -1, nil
			}
		}
	}
	return -1, nil
}

// selectPatternOffset returns the start of the most varied patternSize bytes of data, because padding occurs everywhere.
func selectPatternOffset(data []byte) (bestOffset int) {
	bestCount := 0
	for offset := 0; offset+patternSize <= len(data); offset += max(patternSize, len(data)/256) {
		if count := len(slices.Compact(slices.Sorted(slices.Values(data[offset : offset+patternSize])))); count > bestCount {
			bestOffset, bestCount = offset, count
		}
	}
	return bestOffset
}

// buildList cuts the ranges between the matches. A short match beside such a range joins it, so that repeated edits
// do not fragment the list, and so does the previous lastBlock, so that an append gives the result of HashFile.
func (r *realigner) buildList(ctx context.Context, size int64, lastBlock Ref) (List, error) {
	slices.SortFunc(r.matches, func(left, right locatedBlock) int { return cmp.Compare(left.offset, right.offset) })
	var extents []extent
	var coveredEnd, previousEnd int64
	cutUntil := func(end int64) {
		for ; coveredEnd < end; coveredEnd = min(end, coveredEnd+r.blockSize) {
			extents = append(extents, extent{coveredEnd, min(r.blockSize, end-coveredEnd)})
		}
	}
	for index, match := range r.matches {
		nextOffset := size
		if index+1 < len(r.matches) {
			nextOffset = r.matches[index+1].offset
		}
		isBeforeGap, isAfterGap := match.getEnd() < nextOffset, previousEnd < match.offset
		previousEnd = match.getEnd()
		if int64(match.Size) < r.blockSize/2 && (isBeforeGap || isAfterGap) || match.Ref == lastBlock && int64(match.Size) < r.blockSize && isBeforeGap {
			continue
		}
		cutUntil(match.offset)
		extents, coveredEnd = append(extents, match.getExtent(0)), match.getEnd()
	}
	cutUntil(size)
	if err := r.hashExtents(ctx, extents); err != nil {
		return nil, err
	}
	list := make(List, len(extents))
	for index, part := range extents {
		list[index] = Ref{Hash: r.hashes[part], Size: uint32(part.size)}
	}
	return list, nil
}
