package readcache

import (
	"cmp"
	"context"
	"slices"
	"time"
)

const (
	// maxRunCount is the number of positions followed in one file, for tracks or render threads.
	maxRunCount = 16
	// The kernel reorders the parallel reads of a run, and a demuxer skips other tracks, within maxRunGap.
	maxRunGap = 2 << 20
	// A run is random until it has read minSequentialSize.
	minSequentialSize = 384 << 10
	// A window is at most windowGrowth times what its prediction has seen, so a wrong one costs little.
	windowGrowth = 16
	// A run of at most maxFrameSize is one frame or group of pictures.
	maxFrameSize = 16 << 20
	// Reverse or fast playback is a series of runs whose starts are similar strides apart. A stride above
	// maxShortStride needs one more confirmation, because a reader that scrubs makes such strides by chance.
	maxShortStride, maxStride = 32 << 20, 256 << 20
	// maxStrideDepth bounds the strides that are prefetched.
	maxStrideDepth = 128
	// A run that alternates with others is abandoned after maxRunIdleTime.
	maxRunIdleTime = 2 * time.Second
)

// prediction owns prefetches, which are cancelled when it turns out wrong. The zero value has none.
type prediction struct {
	ctx    context.Context
	cancel context.CancelFunc
	rate   rateMeter
}

func (p *prediction) getContext(parent context.Context) context.Context {
	if p.ctx == nil {
		p.ctx, p.cancel = context.WithCancel(parent)
	}
	return p.ctx
}

func (p *prediction) cancelPrefetches() {
	if p.ctx != nil {
		p.cancel()
		p.ctx = nil
	}
}

// run is a series of nearly consecutive reads. A run that continues a stride replaces its predecessor, and inherits its prediction.
type run struct {
	span
	prediction
	readSize, prefetchEnd int64
	// expectedSize is the readSize of the run before it, which a reader that scrubs repeats.
	expectedSize int64
	// stride is the distance from the start of the predecessor, and strideCount the number of similar strides in a row.
	stride, strideCount int64
	// strideEnd is the start of the furthest stride that was prefetched.
	strideEnd int64
	// isInterleaved is set once the run has continued after a read of another one.
	isInterleaved bool
	lastReadTime  time.Time
}

// prefetch is a span whose blocks a reader will need after distance bytes.
type prefetch struct {
	span
	ctx      context.Context
	distance int64
}

// readPlan says how to serve one read, and what to request after it.
type readPlan struct {
	prefersBlocks, needsEdges bool
	// frame is what a reader that scrubs will read before its next seek, which ends ctx. It is fetched as pieces.
	frame      span
	ctx        context.Context
	prefetches []prefetch
}

// windowFunction returns the bytes that the prediction with the context owner may prefetch for a reader of rate bytes per second.
type windowFunction func(owner context.Context, rate float64) int64

// readPattern predicts the reads of one open file. It does no I/O. The zero value is ready.
type readPattern struct {
	// runs is ordered by last use, latest first.
	runs []*run
	// headerSize is the length of the start of the file that is expected to be parsed and not played.
	headerSize int64
}

func getMagnitude(value int64) int64 { return max(value, -value) }

// recordRead returns a plan whose contexts end with parent at the latest. Its spans may exceed the file.
func (p *readPattern) recordRead(parent context.Context, read span, now time.Time, computeWindow windowFunction) (plan readPlan) {
	size := read.end - read.start
	plan.needsEdges = len(p.runs) == 0 && read.start < defaultEdges.headSize && size < max(minSequentialSize, p.headerSize+1)
	current, previousLength := p.selectRun(read, now)
	isFirstRead := current.readSize == 0
	current.end, current.readSize, current.lastReadTime = max(current.end, read.end), current.readSize+size, now
	rate := current.rate.recordRead(size, now)
	switch isFrame := current.readSize <= current.expectedSize && current.expectedSize <= maxFrameSize; {
	case current.isStriding() && current.readSize <= max(2*current.expectedSize, maxFrameSize):
		if isFirstRead { // A frame that was not predicted does not wait for whole blocks.
			plan.frame, plan.ctx = span{read.end, read.start + min(current.expectedSize, maxFrameSize)}, current.getContext(parent)
			plan.prefetches = current.planStrides(previousLength, computeWindow(current.getContext(parent), rate*float64(current.getStrideCost(previousLength))/float64(previousLength)))
		}
	case isFrame && current.expectedSize >= minSequentialSize:
		if isFirstRead {
			plan.frame, plan.ctx = span{read.end, read.start + current.expectedSize}, current.getContext(parent)
		}
	case current.readSize >= minSequentialSize && current.end > p.headerSize:
		// The first read after a seek does not wait for the rest of its block.
		plan.prefersBlocks = !isFirstRead
		plan.prefetches = current.planWindow(computeWindow(current.getContext(parent), rate))
	}
	return plan
}

// selectRun returns the run that read continues or starts, and for a new one the length of its predecessor.
func (p *readPattern) selectRun(read span, now time.Time) (current *run, previousLength int64) {
	index := slices.IndexFunc(p.runs, func(other *run) bool {
		return read.start >= max(other.start, other.end-maxRunGap) && read.start <= other.end+maxRunGap
	})
	if index >= 0 {
		current = p.runs[index]
	} else if current, index = p.startRun(read); index >= 0 {
		previousLength = p.runs[index].end - p.runs[index].start
	}
	if index >= 0 {
		current.isInterleaved = current.isInterleaved || index > 0
		p.runs = slices.Delete(p.runs, index, index+1)
	}
	for otherIndex, other := range p.runs {
		if !other.isInterleaved || now.Sub(other.lastReadTime) > maxRunIdleTime || otherIndex == maxRunCount-1 {
			other.cancelPrefetches()
			other.prefetchEnd, other.strideEnd = 0, other.start
		}
	}
	p.runs = slices.Insert(p.runs[:min(len(p.runs), maxRunCount-1)], 0, current)
	return current, previousLength
}

// startRun returns a run for a read after a seek, and the index of the run whose stride it continues, or -1.
func (p *readPattern) startRun(read span) (started *run, predecessorIndex int) {
	started = &run{span: span{read.start, read.start}, strideEnd: read.start}
	if len(p.runs) == 0 {
		return started, -1
	}
	if index := slices.IndexFunc(p.runs, func(other *run) bool { return other.isNextStride(read.start) }); index >= 0 {
		previous := p.runs[index]
		started.prediction, started.isInterleaved, started.expectedSize = previous.prediction, previous.isInterleaved, previous.readSize
		started.stride, started.strideCount = read.start-previous.start, previous.strideCount+1
		if previous.strideEnd != previous.start {
			started.strideEnd = previous.strideEnd
		}
		return started, index
	}
	nearest := slices.MinFunc(p.runs, func(left, right *run) int {
		return cmp.Compare(getMagnitude(read.start-left.start), getMagnitude(read.start-right.start))
	})
	if started.expectedSize = p.runs[0].readSize; getMagnitude(read.start-nearest.start) <= maxStride {
		started.stride, started.strideCount = read.start-nearest.start, 1
	}
	return started, -1
}

// isNextStride tolerates frames of different sizes. Forward strides between short reads are a parser's or a database's.
func (r *run) isNextStride(offset int64) bool {
	stride := offset - r.start
	return r.strideCount > 0 && (stride < 0) == (r.stride < 0) && r.readSize <= 2*maxShortStride && (stride < 0 || r.readSize > pieceSize) &&
		getMagnitude(stride-r.stride) <= max(getMagnitude(r.stride)/8, r.end-r.start)
}

func (r *run) isStriding() bool {
	// Short reads must add up first, because a prefetch fetches whole blocks.
	return r.strideCount*r.expectedSize >= minSequentialSize && (r.strideCount >= 3 || r.strideCount == 2 && getMagnitude(r.stride) <= maxShortStride)
}

// getStrideCost returns the bytes that are fetched for each stride whose frame has length bytes.
func (r *run) getStrideCost(length int64) int64 {
	return min(getMagnitude(r.stride), length+blockRequestSize)
}

// planStrides returns the next frames that have not been requested. Frames vary in size, so short strides are covered without gaps.
func (r *run) planStrides(length, window int64) (prefetches []prefetch) {
	cost := r.getStrideCost(length)
	if cost == getMagnitude(r.stride) {
		length = cost
	}
	window = min(window, max(minWindowSize, windowGrowth/2*(r.strideCount-1)*cost))
	stepSize := r.stride
	if cost < rangeRequestSize { // Short strides are planned in groups.
		stepSize, length, cost = r.stride/cost*rangeRequestSize, rangeRequestSize, rangeRequestSize
	}
	for step := range min(max(1, window/cost), maxStrideDepth) + 1 {
		start := r.start + step*stepSize
		if gap := (start - r.strideEnd) * (stepSize / getMagnitude(stepSize)); gap > getMagnitude(stepSize)/2 {
			next := span{start, start + length}
			if length == getMagnitude(stepSize) { // The span joins the last one.
				next = span{min(start, r.strideEnd+length), max(start+length, r.strideEnd)}
			}
			prefetches, r.strideEnd = append(prefetches, prefetch{next, r.ctx, step * cost}), start
		}
	}
	return prefetches
}

// planWindow extends the read-ahead in steps that fill a request.
func (r *run) planWindow(window int64) []prefetch {
	window = min(window, max(minWindowSize, windowGrowth*r.readSize))
	next := span{max(r.prefetchEnd, r.end), r.end + window}
	if next.end-next.start < min(window/2, blockRequestSize) {
		return nil
	}
	r.prefetchEnd = next.end
	return []prefetch{{next, r.ctx, next.start - r.end}}
}
