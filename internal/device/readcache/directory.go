package readcache

import (
	"cmp"
	"context"
	"math"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	maxDirectoryCount = 64
	maxPendingOpens   = 256
	// maxCursorCount is the number of sequences followed in one directory.
	maxCursorCount = 8
	// Render threads open frames out of order, and fast playback skips some, within maxFrameGap.
	maxFrameGap = 16
	// Opens within maxWalkGap of each other follow the names, and need no sweep.
	maxWalkGap = 2
	// maxPrefetchedFiles bounds the window of a cursor, and maxPreviewCount that of one whose reader samples.
	maxPrefetchedFiles, maxPreviewCount = 256, 96
	// A file above maxWholeFileSize is a clip, of which only the edges are prefetched.
	maxWholeFileSize = 64 << 20
	// In any other order, each open of a burst after the first minSweepOpenCount adds sweepStep files to a sweep of its directory.
	minSweepOpenCount, sweepStep, maxSweepBacklog = 3, 128, 8192
	// A sweep fills at most 1/sweepDivisor of the disk cache, so that its previews are still there when they are read.
	sweepDivisor    = 4
	maxOpenInterval = 2 * time.Second
)

// Siblings describes the directory of an open file. A Cache calls it from its own goroutine, also after Reader.Close.
type Siblings interface {
	// ListNames returns the names in the directory, in any order.
	ListNames() []string
	// FindContent reports false unless name is a file whose content is on the server only.
	FindContent(name string) (Content, bool)
}

// numberedName splits a name at its last number outside the extension.
var numberedName = regexp.MustCompile(`^(.*?)([0-9]{1,15})([^0-9.]*(?:\.[A-Za-z][^.]*)*)$`)

// sortNames makes each numbered sequence contiguous and ascending, with or without leading zeros.
func sortNames(names []string) []string {
	type sortKey struct {
		name, prefix, suffix string
		number               int64
	}
	keys := make([]sortKey, len(names))
	for index, name := range names {
		keys[index] = sortKey{name: name, prefix: name}
		if parts := numberedName.FindStringSubmatch(name); parts != nil {
			number, _ := strconv.ParseInt(parts[2], 10, 64) // The pattern allows only digits that fit.
			keys[index] = sortKey{name, parts[1], parts[3], number}
		}
	}
	slices.SortFunc(keys, func(left, right sortKey) int {
		return cmp.Or(cmp.Compare(left.prefix, right.prefix), cmp.Compare(left.suffix, right.suffix), cmp.Compare(left.number, right.number), cmp.Compare(left.name, right.name))
	})
	sorted := make([]string, len(keys))
	for index, key := range keys {
		sorted[index] = key.name
	}
	return sorted
}

type openEvent struct {
	name string
	size int64
	time time.Time
	// burstID is 0 unless the open belongs to a long burst.
	burstID int
}

// openBurst counts the opens, in any directories, that follow each other within maxOpenInterval. The zero value is ready.
type openBurst struct {
	mutex         sync.Mutex
	id, openCount int
	lastOpenTime  time.Time
}

// recordOpen returns the ID of the burst once that exceeds minSweepOpenCount, and 0 before.
func (b *openBurst) recordOpen(now time.Time) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now.Sub(b.lastOpenTime) > maxOpenInterval {
		b.id, b.openCount = b.id+1, 0
	}
	if b.openCount, b.lastOpenTime = b.openCount+1, now; b.openCount <= minSweepOpenCount {
		return 0
	}
	return b.id
}

// directory prefetches the files that a program will open next. At most one goroutine runs its worker.
type directory struct {
	cache  *Cache
	ctx    context.Context
	cancel context.CancelFunc

	mutex    sync.Mutex
	siblings Siblings
	pending  []openEvent
	// lastReader is the latest one opened, and sampledEdges what was read of the last clip before it. An editor keeps clips open.
	lastReader   *Reader
	sampledEdges edges
	// readsWholeFiles means that most of the last large file was read.
	readsWholeFiles, hasWorker bool

	// The worker owns the rest.
	names       []string
	indexByName map[string]int
	listTime    time.Time
	order       openOrder
}

// HintSiblings reports that the reader's file is name in the directory that directoryKey identifies, which lets the cache
// prefetch the next frames of a sequence, or the edges of other clips. It does not block.
func (r *Reader) HintSiblings(directoryKey, name string, siblings Siblings) {
	c := r.cache
	parent, isKnown := c.directories.Get(directoryKey)
	if !isKnown {
		parent = &directory{cache: c, sampledEdges: defaultEdges}
		parent.ctx, parent.cancel = context.WithCancel(c.ctx)
		if existing, isFound, _ := c.directories.PeekOrAdd(directoryKey, parent); isFound {
			parent.cancel()
			parent = existing
		}
	}
	r.directory.Store(parent)
	parent.mutex.Lock()
	defer parent.mutex.Unlock()
	parent.siblings = siblings
	parent.passEdgesLocked(r)
	opened := openEvent{name: name, size: r.file.Size, time: time.Now()}
	if !parent.readsWholeFiles || opened.size < minSampledSize {
		opened.burstID = c.burst.recordOpen(opened.time)
	}
	parent.pending = append(parent.pending[max(0, len(parent.pending)+1-maxPendingOpens):], opened)
	if isKnown || opened.burstID != 0 { // A single open does not list the directory.
		parent.startWorkerLocked()
	}
}

// passEdgesLocked predicts that opened reads the same edges as the last clip.
func (d *directory) passEdgesLocked(opened *Reader) {
	if last := d.lastReader; last != nil {
		last.mutex.Lock()
		if last.readEdges.isSample(last.file.Size) {
			d.sampledEdges = last.readEdges
		}
		last.mutex.Unlock()
	}
	if d.lastReader = opened; !d.readsWholeFiles {
		opened.mutex.Lock()
		defer opened.mutex.Unlock()
		opened.expectedEdges, opened.pattern.headerSize = d.sampledEdges, 2*d.sampledEdges.headSize
	}
}

// recordCoverage learns from a file of size bytes whether the program needs whole files.
func (d *directory) recordCoverage(size int64, isWhole bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if size >= minSampledSize {
		d.readsWholeFiles = isWhole
	}
}

func (d *directory) startWorkerLocked() {
	if !d.hasWorker {
		d.hasWorker = true
		d.cache.startTask(d.runWorker)
	}
}

// runWorker starts one prefetch at a time, so that each follows the latest opens.
func (d *directory) runWorker() {
	for isIdle := false; ; {
		d.mutex.Lock()
		opens, siblings, readsWholeFiles, sampledEdges := d.pending, d.siblings, d.readsWholeFiles, d.sampledEdges
		if d.pending = nil; isIdle && len(opens) == 0 || d.ctx.Err() != nil {
			d.hasWorker = false
			d.mutex.Unlock()
			return
		}
		d.mutex.Unlock()
		for _, opened := range opens {
			if index, isListed := d.findIndex(siblings, opened.name); isListed {
				d.order.recordOpen(d.ctx, index, opened, readsWholeFiles, d.cache.newWindowFunction(math.MaxInt64))
			}
		}
		next, isFound := d.order.selectNext(len(d.names), int(d.cache.disk.capacity.Load()/sweepDivisor/max(pieceSize, sampledEdges.headSize+sampledEdges.tailSize)))
		if isIdle = !isFound; isFound {
			d.prefetchSibling(siblings, next, sampledEdges)
		}
	}
}

// findIndex lists the directory again for a new name, at most once in maxOpenInterval.
func (d *directory) findIndex(siblings Siblings, name string) (index int, isListed bool) {
	if index, isListed = d.indexByName[name]; isListed || time.Since(d.listTime) < maxOpenInterval {
		return index, isListed
	}
	d.names = sortNames(siblings.ListNames())
	d.indexByName, d.listTime = make(map[string]int, len(d.names)), time.Now()
	for index, listed := range d.names {
		d.indexByName[listed] = index
	}
	d.order.reset()
	index, isListed = d.indexByName[name]
	return index, isListed
}

func (d *directory) prefetchSibling(siblings Siblings, next siblingPrefetch, expected edges) {
	content, isRemote := siblings.FindContent(d.names[next.index])
	if !isRemote {
		return
	}
	if content.Size >= minSampledSize && content.Size <= next.maxWholeSize {
		d.cache.prefetchBlocks(next.ctx, d.cache.getFile(content), span{0, content.Size}, next.distance)
	} else if d.cache.link.waitForPreviewRoom(next.ctx) {
		d.cache.prefetchEdges(next.ctx, d.cache.getFile(content), expected)
	}
}
