// Package fanout delivers journal entries from one feed per shard to the watch
// streams of a gateway's devices.
//
// Each watched namespace has a topic: a ring of recent entries that are encoded
// once. A stream is a set of cursors into topics and has no goroutine, timer or
// queue of its own. A few workers copy entries from the rings to non-blocking
// sinks. A stream whose cursor precedes the ring reads shared pages of the journal, so
// a slow reader holds a bounded number of pages and one write.
//
// A cursor advances only by one seq at a time, whichever source supplied the
// entry. That gives every stream each namespace's order without gaps.
package fanout

import (
	"context"
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const (
	// Above maxTotalRingBytes, rings that receive entries shrink to minRingBytes.
	maxTotalRingBytes = 512 << 20
	minRingBytes      = 64 << 10
	// An entry stays in its ring for one to two expiry intervals.
	expiryInterval    = 10 * time.Second
	feedCheckInterval = 100 * time.Millisecond
	maxHeadReads      = 256
	// Coefficients of getCoalescingInterval.
	intervalPerSubscriber   = 400 * time.Microsecond
	maxSubscriberInterval   = 200 * time.Millisecond
	intervalPerStream       = 100 * time.Microsecond
	intervalPerDeliveryRate = 7 * time.Microsecond
)

// Journal reads namespaces on behalf of a user. Its methods return a 4xx
// *api.Problem if the user has no access; any other error is transient.
type Journal interface {
	// GetShard returns the index of the shard that holds namespace.
	GetShard(namespace api.NamespaceID) int
	// ReadHead returns the end of the namespace's journal, linearizably.
	ReadHead(ctx context.Context, user string, namespace api.NamespaceID) (shard.Head, error)
	// ReadHeads is shard.Client.GetHeads. Its errors say nothing about access.
	ReadHeads(ctx context.Context, shardIndex int, scopes []shard.Scope) ([]shard.Head, error)
	// ReadEntries returns a page of at most limit encoded entries that starts at afterSeq+1, linearizably.
	ReadEntries(ctx context.Context, user string, namespace api.NamespaceID, afterSeq uint64, limit int) ([][]byte, error)
}

// Config holds the parameters of a Hub.
type Config struct {
	Journal Journal
	// RingBytes bounds one namespace's ring.
	RingBytes int
	// FeedTimeout is how long a feed may go without confirmation by a quorum
	// before its streams are closed, which sends devices to another gateway.
	FeedTimeout time.Duration
	// MaxCoalescingInterval is the longest time that an entry may wait to
	// share a write with later entries.
	MaxCoalescingInterval time.Duration
	// GetGroups is nil if no user has a group.
	GetGroups shard.GroupSource
	// IsOutageShared reports that every other gateway lacks the shards that this one lacks. It may be nil.
	IsOutageShared func() bool
	// IsIsolated reports whether a shard is unreachable in either direction. Only OpenEach calls it.
	IsIsolated func(shardIndex int) bool
}

// Stats holds a Hub's gauges and cumulative counters.
type Stats struct {
	StreamCount, RingBytes                   int64
	DeliveryCount, WriteCount, PageReadCount int64
}

// Hub owns the topics and streams of one gateway.
type Hub struct {
	config     Config
	ctx        context.Context
	feeds      atomic.Pointer[map[int]*feed] // by shard index; replaced under feedsMutex
	feedsMutex sync.Mutex
	workers    []*worker
	startTime  time.Time
	pages      *pageCache
	pageReads  sync.WaitGroup
	holds      entryHolds
	// openingSlots has a slot for each goroutine that verifies a subscription.
	openingSlots *semaphore.Weighted
	// popularTopics has a key for each *topic with at least minLimitedSubscribers.
	popularTopics sync.Map
	loads         map[*topic]*topicLoad // owned by Run

	deliveriesPerSecond                      atomic.Int64
	openCount                                atomic.Uint64
	streamCount, ringBytes                   atomic.Int64
	deliveryCount, writeCount, pageReadCount atomic.Int64
}

// GetMaxOpeningSubscriptions returns how many subscriptions a gateway opens at once.
func GetMaxOpeningSubscriptions() int { return maxHeadReads * runtime.GOMAXPROCS(0) }

// NewHub returns a hub that delivers while Run runs and until ctx ends.
func NewHub(ctx context.Context, config Config) *Hub {
	hub := &Hub{config: config, ctx: ctx, startTime: time.Now(), openingSlots: semaphore.NewWeighted(int64(GetMaxOpeningSubscriptions()))}
	hub.pages = newPageCache(hub)
	hub.holds.countByKey, hub.holds.bytesByUser = map[holdKey]int{}, map[string]int{}
	hub.feeds.Store(&map[int]*feed{})
	for range max(2, runtime.GOMAXPROCS(0)/4) {
		hub.workers = append(hub.workers, newWorker())
	}
	return hub
}

// getFeed creates the feed of a shard at its first use, so that a split needs no preparation.
func (h *Hub) getFeed(shardIndex int) *feed {
	if found := h.getFeeds()[shardIndex]; found != nil {
		return found
	}
	h.feedsMutex.Lock()
	defer h.feedsMutex.Unlock()
	feeds := maps.Clone(h.getFeeds())
	if feeds[shardIndex] == nil {
		feeds[shardIndex] = newFeed(h, shardIndex)
		h.feeds.Store(&feeds)
	}
	return feeds[shardIndex]
}

func (h *Hub) getFeeds() map[int]*feed { return *h.feeds.Load() }

// IsLate reports whether a worker is behind with its heartbeats, which means that it lacks CPU time.
func (h *Hub) IsLate() bool { return slices.ContainsFunc(h.workers, (*worker).isLate) }

func (h *Hub) readClock() time.Duration { return time.Since(h.startTime) }

// Run delivers entries and heartbeats until the hub's context ends.
func (h *Hub) Run() {
	var workers sync.WaitGroup
	defer h.pageReads.Wait()
	defer workers.Wait()
	for _, worker := range h.workers {
		workers.Go(func() { worker.run(h.ctx) })
	}
	expiry, feedCheck := time.Tick(expiryInterval), time.Tick(feedCheckInterval)
	rateSample, previousDeliveryCount := time.Tick(time.Second), int64(0)
	limitUpdate, limitTime := time.Tick(limitInterval), time.Now()
	for {
		select {
		case <-limitUpdate:
			now := time.Now()
			h.updateDeliveryLimits(max(now.Sub(limitTime), limitInterval))
			limitTime = now
		case <-h.ctx.Done():
			return
		case <-rateSample:
			deliveryCount := h.deliveryCount.Load()
			h.deliveriesPerSecond.Store(deliveryCount - previousDeliveryCount)
			previousDeliveryCount = deliveryCount
		case <-expiry:
			h.pages.expirePages()
			for _, feed := range h.getFeeds() {
				feed.expireTopics()
			}
		case <-feedCheck:
			for _, feed := range h.getFeeds() {
				if problem := feed.checkConfirmation(time.Now()); problem != nil {
					feed.visitSubscribers(func(stream *Stream) { stream.Close(problem) })
				}
			}
		}
	}
}

// Open subscribes a stream to the cursors' namespaces, which must be distinct.
// The caller must call Start or Discard on the result.
func (h *Hub) Open(ctx context.Context, identity Identity, encoding Encoding, cursors []api.Cursor) (*Stream, error) {
	slotCount := int64(min(len(cursors), maxHeadReads))
	if err := h.openingSlots.Acquire(ctx, slotCount); err != nil {
		return nil, err
	}
	defer h.openingSlots.Release(slotCount)
	for {
		// The read that has found the other shard has also corrected Journal.GetShard.
		if stream, err := h.tryOpen(ctx, identity, encoding, cursors); !errors.Is(err, errNamespaceMoved) || ctx.Err() != nil {
			return stream, err
		}
	}
}

// subscribeStream returns a stream whose subscriptions are not verified yet.
func (h *Hub) subscribeStream(identity Identity, encoding Encoding, cursors []api.Cursor) (*Stream, error) {
	for _, cursor := range cursors {
		if problem := h.getFeed(h.config.Journal.GetShard(cursor.Namespace)).checkConfirmation(time.Now()); problem != nil {
			return nil, problem
		}
	}
	stream := &Stream{
		hub:           h,
		worker:        h.workers[h.openCount.Add(1)%uint64(len(h.workers))],
		identity:      identity,
		encoding:      encoding,
		subscriptions: make([]subscription, len(cursors)),
	}
	stream.memberships.positions = make([]membershipPositions, len(cursors))
	for index, cursor := range cursors {
		stream.memberships.positions[index].namespace = cursor.Namespace
	}
	stream.isQueued.Store(true) // suppresses wake-ups until Start
	h.streamCount.Add(1)
	// Subscribing precedes the access check, so that no removal falls between them.
	for index, cursor := range cursors {
		feed := h.getFeed(h.config.Journal.GetShard(cursor.Namespace))
		stream.subscriptions[index] = subscription{topic: feed.subscribe(cursor.Namespace, stream), seq: uint64(cursor.Seq)}
	}
	return stream, nil
}

func (h *Hub) tryOpen(ctx context.Context, identity Identity, encoding Encoding, cursors []api.Cursor) (*Stream, error) {
	stream, err := h.subscribeStream(identity, encoding, cursors)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxHeadReads)
	for index := range stream.subscriptions {
		group.Go(func() error { return h.verifySubscription(ctx, stream, index) })
	}
	if err := group.Wait(); err != nil {
		stream.Discard()
		return nil, err
	}
	return stream, nil
}

func (h *Hub) verifySubscription(ctx context.Context, stream *Stream, index int) error {
	user, subscription := stream.identity.User, stream.subscriptions[index]
	topic := subscription.topic
	if err := topic.waitUntilSelected(ctx); err != nil {
		return err
	}
	head, err := h.config.Journal.ReadHead(ctx, user, topic.namespace)
	if err != nil {
		return err
	}
	isCurrent, err := subscription.applyHead(head)
	if err != nil {
		return err
	}
	if !isCurrent { // The user may have been removed between head and a concurrent read.
		if head, err = h.config.Journal.ReadHead(ctx, user, topic.namespace); err == nil && head.Shard != topic.feed.shardIndex {
			return errNamespaceMoved
		}
	}
	stream.recordAccessCheck(index, head.FeedPosition)
	return err
}

// applyHead takes a head that was read after topic.waitUntilSelected, and returns the result of topic.initialize.
func (s *subscription) applyHead(head shard.Head) (isCurrent bool, err error) {
	// A head from the feed's shard precedes any split of the namespace, which the feed will then report.
	if head.Shard != s.topic.feed.shardIndex {
		return false, errNamespaceMoved
	}
	if s.seq > head.Seq {
		return false, newFutureCursorProblem(s.topic.namespace, s.seq, head.Seq)
	}
	s.topic.applyPurge(head.LastPurgeSeq) // The feed may not have reported it yet.
	return s.topic.initialize(head.Seq), nil
}

// CloseStreams ends every stream whose identity matches, and sends reason as its
// last event.
func (h *Hub) CloseStreams(matches func(Identity) bool, reason *api.Problem) {
	for _, feed := range h.getFeeds() {
		feed.visitSubscribers(func(stream *Stream) {
			if matches(stream.identity) {
				stream.Close(reason)
			}
		})
	}
}

// VisitIdentities calls visit for each subscription. visit must not block.
func (h *Hub) VisitIdentities(visit func(Identity)) {
	for _, feed := range h.getFeeds() {
		feed.visitSubscribers(func(stream *Stream) { visit(stream.identity) })
	}
}

// ListWatchingUsers returns the user of each stream that watches namespace.
func (h *Hub) ListWatchingUsers(namespace api.NamespaceID) (users []string) {
	if topic := h.getFeed(h.config.Journal.GetShard(namespace)).findTopic(namespace); topic != nil {
		topic.visitSubscribers(func(stream *Stream) { users = append(users, stream.identity.User) })
	}
	return users
}

// Reset ends every stream and forgets every entry.
func (h *Hub) Reset(reason *api.Problem) {
	for _, feed := range h.getFeeds() {
		for _, topic := range feed.listTopics() {
			feed.removeTopic(topic, reason)
		}
	}
}

// Drain calls Reset and waits until every sink is closed or ctx ends.
func (h *Hub) Drain(ctx context.Context, reason *api.Problem) {
	h.Reset(reason)
	for ctx.Err() == nil && h.streamCount.Load() > 0 {
		time.Sleep(heartbeatTick)
	}
}

// GetStats returns the current gauges and counters.
func (h *Hub) GetStats() Stats {
	return Stats{
		StreamCount:   h.streamCount.Load(),
		RingBytes:     h.ringBytes.Load(),
		DeliveryCount: h.deliveryCount.Load(),
		WriteCount:    h.writeCount.Load(),
		PageReadCount: h.pageReadCount.Load(),
	}
}

// getCoalescingInterval returns the minimum time between two wake-ups of a topic.
// It grows with the cost of a wake-up. On a gateway with both many streams and many
// deliveries it reaches the configured maximum.
func (h *Hub) getCoalescingInterval(subscriberCount int) time.Duration {
	topicInterval := min(time.Duration(subscriberCount)*intervalPerSubscriber, maxSubscriberInterval)
	loadInterval := min(time.Duration(h.streamCount.Load())*intervalPerStream, time.Duration(h.deliveriesPerSecond.Load())*intervalPerDeliveryRate)
	return min(max(topicInterval, loadInterval), h.config.MaxCoalescingInterval)
}
