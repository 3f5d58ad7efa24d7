package content

import (
	"slices"
	"sync"
)

const (
	maxReadAheadSize = 128 << 20
	// readAheadFactor is the size of the window relative to the bytes that were read in order.
	readAheadFactor = 16
	// The kernel reorders the parallel reads of a stream, and a demuxer skips other tracks, within maxSequentialGap.
	maxSequentialGap = 2 << 20
	// A reader is random until it has read minSequentialSize in order.
	minSequentialSize = 384 << 10
	// A file up to maxWholeFileSize that is read from its start is fetched whole.
	maxWholeFileSize = 8 << 20
	// Reverse or fast playback is a series of similar seeks of at most maxStride. Each adds strideFactor to the frames prefetched.
	maxStride      = 256 << 20
	strideFactor   = 4
	maxStrideCount = 128
	// streamCount is the number of positions followed in one file, for tracks or render threads.
	streamCount = 8
)

// GetReadAheadLimit returns the most bytes that one reader may prefetch.
func (f *Fetcher) GetReadAheadLimit() int64 { return min(maxReadAheadSize, f.cache.Limit()/8) }

// stream is a run of nearly consecutive reads.
type stream struct {
	start, end, readSize int64
	// prefetchEnd is the end of what was requested for it.
	prefetchEnd int64
	// expectedSize is the readSize of the stream before it.
	expectedSize int64
}

// ReadPattern follows the reads of one file handle. The zero value is ready, and it is safe for concurrent use.
type ReadPattern struct {
	// IsSampling predicts that the reader skips most of the file. It is set before the first read.
	IsSampling bool

	mutex sync.Mutex
	// streams is ordered by last use, latest first.
	streams  [streamCount]stream
	readSize int64
	// stride is the distance between the starts of the last two streams, and strideCount the number of similar ones in a row.
	stride, strideCount int64
}

// GetReadSize returns the number of bytes that were read from the server's revision.
func (p *ReadPattern) GetReadSize() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.readSize
}

// isLongStream reports whether the last read continued more than a frame or a header.
func (p *ReadPattern) isLongStream() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.streams[0].readSize > maxWholeFileSize
}

// recordRead returns the ranges whose blocks to prefetch, nearest first and at most limit bytes in all, and whether the read is random.
// frame is what a reader that scrubs will read before its next seek, or is empty.
func (p *ReadPattern) recordRead(offset, size, fileSize, limit int64) (ranges []Extent, frame Extent, isRandom bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.streams[:], func(s stream) bool {
		return s.readSize > 0 && offset >= max(s.start, s.end-maxSequentialGap) && offset <= s.end+maxSequentialGap
	})
	var current stream
	if index >= 0 {
		current = p.streams[index]
	} else {
		index, current = streamCount-1, stream{start: offset, expectedSize: p.streams[0].readSize}
		ranges = p.recordSeek(offset, fileSize, limit)
	}
	p.readSize += size
	current.end, current.readSize = max(current.end, offset+size), current.readSize+size
	isWhole := current.start == 0 && fileSize <= maxWholeFileSize && !p.IsSampling
	// A reader that scrubs reads about as much after each seek, so its window opens only beyond that.
	isScrubbing := current.expectedSize >= minSequentialSize && current.expectedSize <= maxWholeFileSize && current.readSize <= current.expectedSize
	isRandom = !isWhole && (isScrubbing && p.strideCount < 2 || !isScrubbing && current.readSize < minSequentialSize)
	if isRandom && isScrubbing && current.readSize == size {
		frame = Extent{offset, min(fileSize, offset+current.expectedSize)}
	}
	end, minGrowth := current.start+current.expectedSize, int64(1)
	if !isScrubbing {
		window := min(limit, max(current.readSize*readAheadFactor, maxWholeFileSize))
		end, minGrowth = current.end+window, min(window/2, fetchBatchSize)
	}
	if !isRandom && max(current.prefetchEnd, offset) < min(fileSize, end-minGrowth+1) {
		ranges = slices.Insert(ranges, 0, Extent{max(current.prefetchEnd, offset), min(fileSize, end)})
		current.prefetchEnd = min(fileSize, end)
	}
	copy(p.streams[1:], p.streams[:index])
	p.streams[0] = current
	return ranges, frame, isRandom
}

// recordSeek returns the next frames of a reader that plays in reverse or skips frames.
func (p *ReadPattern) recordSeek(offset, fileSize, limit int64) (ranges []Extent) {
	previous := p.streams[0]
	stride := offset - previous.start
	distance := max(stride, -stride)
	switch {
	case previous.readSize == 0 || distance > maxStride:
		p.strideCount = 0
	case stride < 0 && p.stride < 0 || stride > 0 && stride <= 2*p.stride && p.stride <= 2*stride && previous.readSize >= pieceSize:
		p.strideCount++
	default:
		p.strideCount = 1
	}
	if p.stride = stride; p.strideCount < 2 {
		return nil
	}
	// Frames and groups of pictures vary in size, so short strides are covered without gaps.
	length := min(distance, previous.end-previous.start)
	if distance <= maxWholeFileSize {
		length = distance
	}
	for step := range min(strideFactor*p.strideCount, limit/max(length, min(distance, fetchBatchSize)), maxStrideCount) + 1 {
		if start := offset + step*stride; start+length > 0 && start < fileSize {
			ranges = append(ranges, Extent{max(0, start), min(fileSize, start+length)})
		}
	}
	return ranges
}
