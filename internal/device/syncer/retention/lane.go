package retention

import (
	"container/heap"
	"time"
)

// lane is a queue of entries by due time, of which one job at a time examines a batch.
type lane struct {
	entries   entryHeap
	isRunning bool
}

// scheduleEntry adds current, or moves it if it is in l already.
func (l *lane) scheduleEntry(current *entry, dueTime time.Time) {
	if current.dueTime = dueTime; current.lane == l {
		heap.Fix(&l.entries, current.heapIndex)
		return
	}
	current.lane = l
	heap.Push(&l.entries, current)
}

func (l *lane) removeEntry(removed *entry) {
	heap.Remove(&l.entries, removed.heapIndex)
	removed.lane = nil
}

// takeDueEntry returns nil if no entry is due at now.
func (l *lane) takeDueEntry(now time.Time) *entry {
	if l.getIdleTime(now, time.Nanosecond) > 0 {
		return nil
	}
	due := l.entries[0]
	l.removeEntry(due)
	return due
}

func (l *lane) getIdleTime(now time.Time, maxIdleTime time.Duration) time.Duration {
	if l.isRunning || len(l.entries) == 0 {
		return maxIdleTime
	}
	return min(max(0, l.entries[0].dueTime.Sub(now)), maxIdleTime)
}

// entryHeap implements heap.Interface.
type entryHeap []*entry

func (h entryHeap) Len() int                  { return len(h) }
func (h entryHeap) Less(left, right int) bool { return h[left].dueTime.Before(h[right].dueTime) }

func (h entryHeap) Swap(left, right int) {
	h[left], h[right] = h[right], h[left]
	h[left].heapIndex, h[right].heapIndex = left, right
}

func (h *entryHeap) Push(element any) {
	element.(*entry).heapIndex = len(*h)
	*h = append(*h, element.(*entry))
}

func (h *entryHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return last
}
