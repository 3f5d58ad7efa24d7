package fanout

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/batching"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const retryDelay = 100 * time.Millisecond

// feed holds the topics of one shard.
type feed struct {
	hub        *Hub
	shardIndex int
	// filter selects the namespaces of mu.topics, and changes under mu.
	filter           *shard.FeedFilter
	confirmationTime atomic.Pointer[time.Time]
	headChecks       batching.Queue[headCheck]

	mu struct {
		sync.RWMutex
		topics map[api.NamespaceID]*topic
	}
}

func newFeed(hub *Hub, shardIndex int) *feed {
	feed := &feed{hub: hub, shardIndex: shardIndex, filter: shard.NewFeedFilter()}
	feed.confirmationTime.Store(new(time.Now()))
	feed.headChecks = batching.Queue[headCheck]{RunBatch: feed.verifyStreams, MaxLength: maxHeadsPerRead, MaxDelay: headReadCheckInterval}
	feed.mu.topics = make(map[api.NamespaceID]*topic)
	return feed
}

// Publish applies one batch of the shard's feed. Calls for one shard must be
// sequential. Publish keeps no reference to batch, and blocks only after a reset.
func (h *Hub) Publish(shardIndex int, batch *shard.FeedBatch) {
	feed := h.getFeed(shardIndex)
	feed.removeMovedTopics(batch.Splits)
	if batch.IsReset && feed.resynchronize() != nil {
		return
	}
	// Removals go first: a removed member must not receive a later entry.
	for _, removal := range batch.Removals {
		if topic := feed.findTopic(removal.Namespace); topic != nil && !removal.RemainsViewer {
			topic.closeUserStreams(removal.User, cmp.Or(batch.Position, math.MaxUint64))
		}
	}
	for _, purge := range batch.Purges {
		if topic := feed.findTopic(purge.Namespace); topic != nil {
			topic.applyPurge(purge.Seq)
		}
	}
	updatedTopics := make([]*topic, 0, 64)
	findUpdatedTopic := func(namespace api.NamespaceID) *topic {
		found := feed.findTopic(namespace)
		if found != nil && !found.isInBatch {
			found.isInBatch, updatedTopics = true, append(updatedTopics, found)
		}
		return found
	}
	for _, entry := range batch.Entries {
		if topic := findUpdatedTopic(entry.Namespace); topic != nil {
			topic.appendEntry(newEntry(entry))
		}
	}
	for _, omission := range batch.Omissions {
		if topic := findUpdatedTopic(omission.Namespace); topic != nil {
			topic.omitEntry(omission)
		}
	}
	now := time.Now()
	for _, topic := range updatedTopics {
		topic.isInBatch = false
		topic.scheduleWake(now)
	}
	if confirmationTime := now.Add(-batch.Delay); batch.IsConfirmed && confirmationTime.After(*feed.confirmationTime.Load()) {
		feed.confirmationTime.Store(new(confirmationTime))
	}
}

// GetFeedFilter returns the filter for the subscription whose batches go to Publish.
func (h *Hub) GetFeedFilter(shardIndex int) *shard.FeedFilter { return h.getFeed(shardIndex).filter }

// GetFeedAge returns the time since a quorum last confirmed the shard's feed.
func (h *Hub) GetFeedAge(shardIndex int) time.Duration {
	return time.Since(*h.getFeed(shardIndex).confirmationTime.Load())
}

// checkConfirmation returns the problem that ends the feed's streams, or nil. It allows FeedTimeout for an election. If all of several
// feeds are unconfirmed, the gateway is probably isolated instead, unless its peers report the same. Half that timeout then leaves its devices time to reconnect within P7.
// A device retries one subscription for each distinct problem, so the problem names the shard if others are available.
func (f *feed) checkConfirmation(now time.Time) *api.Problem {
	timeout := f.hub.config.FeedTimeout
	isRecent := func(other *feed) bool { return now.Sub(*other.confirmationTime.Load()) <= timeout/2 }
	if isRecent(f) {
		return nil
	}
	feeds := slices.Collect(maps.Values(f.hub.getFeeds()))
	hasRecentFeed := slices.ContainsFunc(feeds, isRecent)
	isShared := f.hub.config.IsOutageShared != nil && f.hub.config.IsOutageShared()
	if (hasRecentFeed || len(feeds) == 1 || isShared) && now.Sub(*f.confirmationTime.Load()) <= timeout {
		return nil
	}
	if hasRecentFeed {
		return newStaleShardProblem(f.shardIndex)
	}
	return errStaleFeed
}

func (f *feed) findTopic(namespace api.NamespaceID) *topic {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.mu.topics[namespace]
}

func (f *feed) listTopics() []*topic {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return slices.Collect(maps.Values(f.mu.topics))
}

func (f *feed) visitSubscribers(visit func(*Stream)) {
	for _, topic := range f.listTopics() {
		topic.visitSubscribers(visit)
	}
}

func (f *feed) subscribe(namespace api.NamespaceID, stream *Stream) *topic {
	f.mu.Lock()
	defer f.mu.Unlock()
	subscribed := f.mu.topics[namespace]
	if subscribed == nil {
		subscribed = &topic{hub: f.hub, feed: f, namespace: namespace}
		f.mu.topics[namespace], subscribed.selected = subscribed, f.filter.AddNamespace(namespace)
	}
	subscribed.addSubscriber(stream)
	return subscribed
}

func (f *feed) expireTopics() {
	for _, topic := range f.listTopics() {
		f.mu.Lock()
		if topic.expireEntries() {
			f.forgetTopicLocked(topic)
		}
		f.mu.Unlock()
	}
}

func (f *feed) forgetTopicLocked(topic *topic) {
	if f.mu.topics[topic.namespace] == topic {
		delete(f.mu.topics, topic.namespace)
		f.filter.RemoveNamespace(topic.namespace)
	}
}

// removeTopic forgets a topic and ends the streams that subscribe to it.
func (f *feed) removeTopic(topic *topic, reason *api.Problem) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.forgetTopicLocked(topic)
	topic.visitSubscribers(func(stream *Stream) { stream.Close(reason) })
	topic.skipTo(math.MaxUint64) // empties the ring and ignores later entries
}

// removeMovedTopics ends the streams of the namespaces that splits have moved. Their devices resume by cursor in
// the child's feed. A topic cannot follow, because the positions of its removals and access checks belong to this feed.
func (f *feed) removeMovedTopics(splits []routing.Split) {
	if len(splits) == 0 {
		return
	}
	for _, topic := range f.listTopics() {
		if slices.ContainsFunc(splits, func(split routing.Split) bool { return split.Contains(uint64(topic.namespace)) }) {
			f.removeTopic(topic, errNamespaceMoved)
		}
	}
}

// resynchronize replaces what a reset feed may have skipped: it reads each
// subscriber's access and each topic's head again. It fails only at shutdown.
func (f *feed) resynchronize() error {
	checks := make(map[*topic]*topicCheck)
	for _, topic := range f.listTopics() {
		checks[topic] = &topicCheck{isChecked: make(map[string]bool), minHeadSeq: math.MaxUint64}
	}
	// The second pass checks the users who subscribed during the first, whose own check may precede its heads.
	for range 2 {
		if err := f.checkSubscribers(checks); err != nil {
			return err
		}
	}
	for topic, check := range checks {
		topic.skipTo(check.minHeadSeq)
	}
	f.visitSubscribers((*Stream).Wake)
	return nil
}

// topicCheck collects the access checks of one topic after a reset.
type topicCheck struct {
	isChecked map[string]bool // by user

	mutex sync.Mutex
	// minHeadSeq is the lowest head that a member has read. Every other member was checked at or after it.
	minHeadSeq uint64
}

func (c *topicCheck) recordHead(headSeq uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.minHeadSeq = min(c.minHeadSeq, headSeq)
}

// checkSubscribers checks each user that is not checked yet, and removes the topics whose head no member has read.
func (f *feed) checkSubscribers(checks map[*topic]*topicCheck) error {
	var group errgroup.Group
	group.SetLimit(maxHeadReads)
	for topic, check := range checks {
		for user := range topic.listUsers() {
			if !check.isChecked[user] {
				check.isChecked[user] = true
				group.Go(func() error { return f.resynchronizeUser(f.hub.ctx, topic, user, check) })
			}
		}
	}
	err := group.Wait()
	for topic, check := range checks {
		if check.minHeadSeq == math.MaxUint64 {
			f.removeTopic(topic, errFeedReset)
		}
	}
	return err
}

func (f *feed) resynchronizeUser(ctx context.Context, topic *topic, user string, check *topicCheck) error {
	knownSeq := topic.lastSeq.Load()
	return retry.DoUntilSuccess(ctx, retryDelay, func() error {
		head, err := f.hub.config.Journal.ReadHead(ctx, user, topic.namespace)
		if isRefusal(err) {
			topic.closeUserStreams(user, math.MaxUint64)
			return nil
		}
		if err == nil && head.Shard != f.shardIndex {
			f.removeTopic(topic, errNamespaceMoved)
		} else if err == nil && head.Seq < knownSeq {
			f.removeTopic(topic, newFutureCursorProblem(topic.namespace, knownSeq, head.Seq)) // The journal was restored.
		} else if err == nil {
			check.recordHead(head.Seq)
			topic.applyPurge(head.LastPurgeSeq)
		}
		return err
	})
}

func isRefusal(err error) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && problem.Status < http.StatusInternalServerError && problem.Status != http.StatusTooManyRequests
}
