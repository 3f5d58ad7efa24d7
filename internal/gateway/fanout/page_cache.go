package fanout

import (
	"container/list"
	"context"
	"errors"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	maxCachedPageBytes = 256 << 20
	maxPageReads       = 256
	// pageReadTimeout lets the largest entries cross a slow link. Streams do not wait that long.
	pageReadTimeout = time.Minute
)

var errEmptyPage = errors.New("the journal replica has not applied the requested entries")

// page is a range of a topic's journal that all its streams share. By invariant 5
// of topic any of them may receive it, because it ends at or before topic.lastSeq.
type page struct {
	topic    *topic
	afterSeq uint64
	// purgeSeq is the value of topic.purgeSeq before the read. A later purge invalidates the page.
	purgeSeq uint64
	// user is the member on whose behalf the page is read.
	user string
	// loaded is closed once entries or err is set.
	loaded  chan struct{}
	entries []*entry
	err     error

	// pageCache.mutex guards the remaining fields. lastSeq is an upper bound until the page is loaded.
	lastSeq uint64
	// overdueSignal is closed and replaced whenever this read, or one ahead of it in the queue, has taken another FeedTimeout.
	overdueSignal chan struct{}
	// element is set while the page is loaded and cached.
	element *list.Element
	useTime time.Time
}

// pageCache reads each range of a journal once, however many streams lag behind the ring.
type pageCache struct {
	hub       *Hub
	readSlots chan struct{}

	mutex sync.Mutex
	// pagesByTopic holds disjoint pages in the order of their seqs, including those that are being read.
	pagesByTopic map[*topic][]*page
	useOrder     list.List // of loaded *page, least recently used first
	byteCount    int
	// queuedPages wait for readSlots.
	queuedPages map[*page]struct{}
}

func newPageCache(hub *Hub) *pageCache {
	return &pageCache{hub: hub, readSlots: make(chan struct{}, maxPageReads), pagesByTopic: map[*topic][]*page{}, queuedPages: map[*page]struct{}{}}
}

// requestPage returns the page that has, or may have, the entry after afterSeq. If there is
// none it starts a read on behalf of user. It returns nil if the ring does not lack that entry.
func (c *pageCache) requestPage(source *topic, afterSeq uint64, user string) (_ *page, overdueSignal <-chan struct{}) {
	lastSeq := source.getLastSeqBeforeRing()
	if afterSeq >= lastSeq {
		return nil, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	purgeSeq := source.purgeSeq.Load()
	for pages := c.pagesByTopic[source]; len(pages) > 0 && pages[0].purgeSeq != purgeSeq; pages = c.pagesByTopic[source] {
		c.removePageLocked(pages[0])
	}
	pages := c.pagesByTopic[source]
	index := sort.Search(len(pages), func(index int) bool { return pages[index].lastSeq > afterSeq })
	if index < len(pages) {
		next := pages[index]
		if next.afterSeq <= afterSeq {
			if next.element != nil {
				next.useTime = time.Now()
				c.useOrder.MoveToBack(next.element)
			}
			return next, next.overdueSignal
		}
		lastSeq = min(lastSeq, next.afterSeq)
	}
	created := &page{
		topic: source, afterSeq: afterSeq, lastSeq: min(lastSeq, afterSeq+api.MaxListLimit), purgeSeq: purgeSeq, user: user,
		loaded: make(chan struct{}), overdueSignal: make(chan struct{}),
	}
	c.pagesByTopic[source], c.queuedPages[created] = slices.Insert(pages, index, created), struct{}{}
	limit := int(created.lastSeq - afterSeq)
	c.hub.pageReads.Go(func() { c.loadPage(created, limit) })
	return created, created.overdueSignal
}

func (c *pageCache) loadPage(target *page, limit int) {
	defer close(target.loaded)
	encodedEntries, err := c.readEntries(target, limit)
	if target.err = err; err == nil && len(encodedEntries) == 0 {
		target.err = errEmptyPage
	}
	for index, data := range encodedEntries {
		seq := api.Seq(target.afterSeq) + api.Seq(index+1)
		target.entries = append(target.entries, newEntry(wire.EntryFrame{Namespace: target.topic.namespace, Seq: seq, Encoded: data}))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if target.err != nil || !slices.Contains(c.pagesByTopic[target.topic], target) {
		c.removePageLocked(target)
		return
	}
	target.lastSeq, target.useTime, target.element = target.afterSeq+uint64(len(target.entries)), time.Now(), c.useOrder.PushBack(target)
	for c.byteCount += sumMemorySizes(target.entries); c.byteCount > maxCachedPageBytes; {
		c.removePageLocked(c.useOrder.Front().Value.(*page))
	}
}

// readEntries gives up its slot when it is overdue, so that a shard without a quorum does not stop the reads of the others.
func (c *pageCache) readEntries(target *page, limit int) ([][]byte, error) {
	c.readSlots <- struct{}{}
	releaseSlot := sync.OnceFunc(func() { <-c.readSlots })
	defer releaseSlot()
	c.mutex.Lock()
	delete(c.queuedPages, target)
	c.mutex.Unlock()
	ctx, cancel := context.WithTimeout(c.hub.ctx, pageReadTimeout)
	defer cancel()
	c.hub.pageReads.Go(func() {
		for wait.Sleep(ctx, c.hub.config.FeedTimeout) == nil {
			c.reportOverdue(target)
			releaseSlot()
		}
	})
	c.hub.pageReadCount.Add(1)
	return c.hub.config.Journal.ReadEntries(ctx, target.user, target.topic.namespace, target.afterSeq, limit)
}

func (c *pageCache) reportOverdue(late *page) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A stream that is queued behind an overdue read cannot afford a second timeout.
	for _, affected := range slices.AppendSeq([]*page{late}, maps.Keys(c.queuedPages)) {
		close(affected.overdueSignal)
		affected.overdueSignal = make(chan struct{})
	}
}

func (c *pageCache) removePageLocked(removed *page) {
	remaining := slices.DeleteFunc(c.pagesByTopic[removed.topic], func(other *page) bool { return other == removed })
	if c.pagesByTopic[removed.topic] = remaining; len(remaining) == 0 {
		delete(c.pagesByTopic, removed.topic)
	}
	if removed.element != nil {
		c.useOrder.Remove(removed.element)
		c.byteCount, removed.element = c.byteCount-sumMemorySizes(removed.entries), nil
	}
}

// expirePages removes the pages that no stream has requested for expiryInterval.
func (c *pageCache) expirePages() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for oldest := c.useOrder.Front(); oldest != nil && time.Since(oldest.Value.(*page).useTime) >= expiryInterval; oldest = c.useOrder.Front() {
		c.removePageLocked(oldest.Value.(*page))
	}
}
