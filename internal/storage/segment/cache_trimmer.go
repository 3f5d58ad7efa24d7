package segment

const (
	// Pages are evicted in ranges of about trimRangeSize, so that the next writes reuse them at once.
	trimRangeSize = 8 << 20
	// A range whose records average less than minTrimmedRecordSize stays cached: one page there saves several disk reads.
	minTrimmedRecordSize = 4 << 10
	// Eviction skips a folio that crosses the start of a range, so ranges start at multiples of maxFolioSize.
	maxFolioSize        = 2 << 20
	maxPendingEvictions = 16
)

type writtenRange struct {
	segmentID              uint32
	startOffset, endOffset int64
	recordCount            int64
}

func (r writtenRange) getSize() int64 { return r.endOffset - r.startOffset }

// cacheTrimmer evicts all but the newest written bytes from the page cache. Blocks are mostly read
// within seconds of their write. A cache that keeps growing takes pages that the kernel must first
// reclaim or, in a virtual machine, fault in from the host. See journal/block-path-cpu.md.
// Its methods belong to the writer's goroutine.
type cacheTrimmer struct {
	limit     int64
	evictions chan writtenRange
	stopped   chan struct{}

	current     writtenRange
	cached      []writtenRange
	cachedBytes int64
}

// startCacheTrimmer calls evict on its own goroutine. A limit of 0 evicts nothing.
func startCacheTrimmer(limit int64, evict func(writtenRange)) *cacheTrimmer {
	t := &cacheTrimmer{limit: limit, evictions: make(chan writtenRange, maxPendingEvictions), stopped: make(chan struct{})}
	go func() {
		defer close(t.stopped)
		for evicted := range t.evictions {
			evicted.startOffset &^= maxFolioSize - 1
			evict(evicted)
		}
	}()
	return t
}

func (t *cacheTrimmer) stop() {
	close(t.evictions)
	<-t.stopped
}

// addRecord must be called in the order of writing. It does not block.
func (t *cacheTrimmer) addRecord(written record) {
	if written.segmentID != t.current.segmentID || t.current.getSize() >= trimRangeSize {
		t.finishRange()
		t.current = writtenRange{segmentID: written.segmentID, startOffset: int64(written.offset)}
	}
	t.current.endOffset = int64(written.offset) + written.getDiskSize()
	t.current.recordCount++
}

func (t *cacheTrimmer) finishRange() {
	if t.limit == 0 || t.current.getSize() <= t.current.recordCount*minTrimmedRecordSize {
		return
	}
	t.cached, t.cachedBytes = append(t.cached, t.current), t.cachedBytes+t.current.getSize()
	for ; t.cachedBytes > t.limit; t.cached = t.cached[1:] {
		t.cachedBytes -= t.cached[0].getSize()
		select {
		case t.evictions <- t.cached[0]:
		default: // The kernel reclaims the range when it needs the memory.
		}
	}
}
