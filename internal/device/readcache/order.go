package readcache

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// cursor follows opens that advance through the sorted names of a directory.
type cursor struct {
	prediction
	// position is the furthest index opened in the direction of step, and prefetchEnd the furthest one requested.
	position, prefetchEnd int
	lastIndex             int
	// step is 0 until the second open. Its magnitude exceeds 1 only while lastSteps are equal.
	step      int
	lastSteps [3]int
	openCount int
	// windowLength is the number of steps to prefetch. Files up to maxWholeSize are fetched whole.
	windowLength            int
	frameSize, maxWholeSize int64
	isInterleaved           bool
	lastOpenTime            time.Time
}

// siblingPrefetch is a file that a reader will open after distance bytes, unless ctx ends.
type siblingPrefetch struct {
	ctx                    context.Context
	index                  int
	maxWholeSize, distance int64
}

// openOrder predicts the opens in one directory. It does no I/O. The zero value is ready.
type openOrder struct {
	// cursors is ordered by last use, latest first.
	cursors []*cursor
	// A sweep previews the files below sweepLimit, for a program that loads a project in its own order.
	sweep                  prediction
	sweepIndex, sweepLimit int
	burstID, lastIndex     int
}

func (o *openOrder) reset() {
	for _, abandoned := range o.cursors {
		abandoned.cancelPrefetches()
	}
	o.sweep.cancelPrefetches()
	*o = openOrder{}
}

func (o *openOrder) recordOpen(parent context.Context, index int, opened openEvent, readsWholeFiles bool, computeWindow windowFunction) {
	isFirst := len(o.cursors) == 0
	current := o.selectCursor(index, opened.time)
	rate := current.rate.recordRead(opened.size, opened.time)
	isWhole := readsWholeFiles && opened.size >= minSampledSize
	if isWhole { // The first opens of a render's threads look like the load of a project.
		o.sweepLimit = min(o.sweepLimit, o.sweepIndex)
	} else if opened.burstID != 0 && (isFirst || getMagnitude(int64(index-o.lastIndex)) > maxWalkGap) {
		if o.sweep.getContext(parent); o.burstID != opened.burstID {
			o.burstID, o.sweepIndex, o.sweepLimit = opened.burstID, 0, 0
		}
		o.sweepLimit = min(o.sweepLimit+sweepStep, o.sweepIndex+maxSweepBacklog)
	}
	o.lastIndex = index
	if !current.advance(index) {
		return
	}
	ctx := current.getContext(parent)
	current.frameSize, current.maxWholeSize = max(1, opened.size), 0
	current.windowLength = min(windowGrowth*current.openCount, maxPreviewCount)
	if isWhole && opened.size <= maxWholeFileSize {
		current.maxWholeSize = min(2*opened.size+rangeRequestSize, maxWholeFileSize)
		current.windowLength = min(windowGrowth*current.openCount, maxPrefetchedFiles, int(computeWindow(ctx, rate)/opened.size)+1)
	}
}

// selectCursor returns the nearest cursor within maxFrameGap of index, or a new one. It cancels those that a seek has abandoned.
func (o *openOrder) selectCursor(index int, now time.Time) (current *cursor) {
	nearestIndex, nearestGap := -1, int64(maxFrameGap+1)
	for otherIndex, other := range o.cursors {
		if gap := getMagnitude(int64(index - other.position)); gap < nearestGap {
			nearestIndex, nearestGap = otherIndex, gap
		}
	}
	if nearestIndex < 0 {
		current = &cursor{position: index, prefetchEnd: index, lastIndex: index}
	} else {
		current = o.cursors[nearestIndex]
		current.isInterleaved = current.isInterleaved || nearestIndex > 0
		o.cursors = slices.Delete(o.cursors, nearestIndex, nearestIndex+1)
	}
	for otherIndex, other := range o.cursors {
		if !other.isInterleaved || now.Sub(other.lastOpenTime) > maxRunIdleTime || otherIndex == maxCursorCount-1 {
			other.stopPrefetching()
		}
	}
	current.lastOpenTime = now
	o.cursors = slices.Insert(o.cursors[:min(len(o.cursors), maxCursorCount-1)], 0, current)
	return current
}

func (c *cursor) stopPrefetching() {
	c.cancelPrefetches()
	c.prefetchEnd, c.windowLength = c.position, 0
}

// advance reports whether the open of index moves the cursor. An open behind it comes from a slower thread, unless it
// continues a series in the other direction.
func (c *cursor) advance(index int) bool {
	step := index - c.lastIndex
	if step == 0 {
		return false
	}
	c.lastIndex, c.lastSteps = index, [3]int{step, c.lastSteps[0], c.lastSteps[1]}
	isRegular := step == c.lastSteps[1] && step == c.lastSteps[2]
	if c.step == 0 || isRegular && step*c.step < 0 {
		c.position, c.openCount = index, 0
		c.stopPrefetching()
	} else if (index-c.position)*c.step <= 0 {
		return false
	}
	if !isRegular {
		step = cmp.Compare(step, 0)
	}
	if c.position, c.openCount = index, c.openCount+1; step != c.step {
		c.step, c.prefetchEnd = step, index
	}
	return true
}

// selectNext returns the file that is needed soonest and has not been requested, in a directory of nameCount files.
func (o *openOrder) selectNext(nameCount, maxSweepCount int) (next siblingPrefetch, isFound bool) {
	var selected *cursor
	selectedStepCount := 0
	for _, candidate := range o.cursors {
		if candidate.windowLength == 0 {
			continue
		}
		stepCount := max(0, (candidate.prefetchEnd-candidate.position)/candidate.step) + 1
		index := candidate.position + stepCount*candidate.step
		if stepCount <= candidate.windowLength && index >= 0 && index < nameCount && (selected == nil || stepCount < selectedStepCount) {
			selected, selectedStepCount = candidate, stepCount
			next = siblingPrefetch{candidate.ctx, index, candidate.maxWholeSize, int64(stepCount) * candidate.frameSize}
		}
	}
	if selected != nil {
		selected.prefetchEnd = next.index
		return next, true
	}
	if o.sweepIndex < min(o.sweepLimit, nameCount, maxSweepCount) {
		o.sweepIndex++
		return siblingPrefetch{ctx: o.sweep.ctx, index: o.sweepIndex - 1}, true
	}
	return next, false
}
