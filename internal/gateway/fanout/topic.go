package fanout

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// topic holds the recent entries and the subscribers of one watched namespace.
//
// Invariants:
//  1. ring holds consecutive entries that end at lastSeq, or is empty.
//  2. Once isInitialized, every entry after lastSeq arrives through the feed,
//     unless the feed is reset, which calls skipTo.
//  3. Elements of ring are never overwritten, so a reader can use a slice of it
//     after it releases the lock. The ring never grows backward.
//  4. Entries of ring before purgeSeq were read from the journal after that purge.
//  5. The user of each stream that is started and not closed was a member at or after
//     lastSeq, so any stream may receive the entries that another one has read.
type topic struct {
	hub       *Hub
	namespace api.NamespaceID
	feed      *feed
	lastSeq   atomic.Uint64 // written under mu
	purgeSeq  atomic.Uint64 // of the last known purge; written under mu
	// selected is closed once the feed carries the entries of namespace.
	selected  <-chan struct{}
	isInBatch bool // owned by Publish

	mu struct {
		sync.RWMutex
		isInitialized bool
		skippedSeq    uint64 // the last seq that was reached without the feed
		ring          []*entry
		ringBytes     int
		expirySeq     uint64 // lastSeq at the previous expiry pass
		wasUnwatched  bool   // no subscriber since the previous expiry pass
		subscribers   map[*Stream]struct{}
		appendedBytes int // since the last takeLoad
		nextWakeTime  time.Time
		isWakePending bool
	}
}

// appendEntry adds entry to the ring. After a gap the ring restarts at entry,
// and subscribers read the missing range from the journal.
func (t *topic) appendEntry(entry *entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if entry.seq <= t.lastSeq.Load() {
		return
	}
	if entry.seq < t.purgeSeq.Load() { // The feed is behind a known purge.
		t.skipToLocked(entry.seq)
		return
	}
	t.skipToLocked(entry.seq - 1)
	t.mu.ring, t.mu.appendedBytes = append(t.mu.ring, entry), t.mu.appendedBytes+len(entry.frame)
	t.addRingBytesLocked(entry.getMemorySize())
	t.lastSeq.Store(entry.seq)
	t.trimRingLocked()
}

// omitEntry makes the subscribers read the entries up to omission from the journal.
func (t *topic) omitEntry(omission shard.Omission) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.skipToLocked(omission.Seq)
	t.mu.appendedBytes += omission.Size
}

// getLastSeqBeforeRing never decreases.
func (t *topic) getLastSeqBeforeRing() uint64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.lastSeq.Load() - uint64(len(t.mu.ring))
}

func (t *topic) takeLoad() (appendedBytes, subscriberCount int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	appendedBytes, t.mu.appendedBytes = t.mu.appendedBytes, 0
	return appendedBytes, len(t.mu.subscribers)
}

// applyPurge empties the ring. Subscribers then read its entries from the journal, with tombstones.
func (t *topic) applyPurge(purgeSeq uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if purgeSeq > t.purgeSeq.Load() {
		t.dropOldestLocked(len(t.mu.ring))
		t.purgeSeq.Store(purgeSeq)
	}
}

func (t *topic) addRingBytesLocked(size int) {
	t.mu.ringBytes += size
	t.hub.ringBytes.Add(int64(size))
}

func sumMemorySizes(entries []*entry) (size int) {
	for _, entry := range entries {
		size += entry.getMemorySize()
	}
	return size
}

func (t *topic) trimRingLocked() {
	limit := t.hub.config.RingBytes
	if t.hub.ringBytes.Load() > maxTotalRingBytes {
		limit = minRingBytes
	}
	for t.mu.ringBytes > limit && len(t.mu.ring) > 1 {
		t.dropOldestLocked(1)
	}
}

func (t *topic) dropOldestLocked(count int) {
	t.addRingBytesLocked(-sumMemorySizes(t.mu.ring[:count]))
	t.mu.ring = t.mu.ring[count:]
}

// waitUntilSelected precedes the read of a head. An earlier head could precede entries that the feed has filtered out.
func (t *topic) waitUntilSelected(ctx context.Context) error {
	select {
	case <-t.selected:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// initialize records headSeq, which was read linearizably after selected was closed, unless a head is
// already recorded. Entries that arrived earlier may be followed by a gap. It reports whether the
// feed delivers every removal after headSeq before the ring has a later entry.
func (t *topic) initialize(headSeq uint64) (isCurrent bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.mu.isInitialized {
		t.skipToLocked(headSeq)
		t.mu.isInitialized, t.mu.skippedSeq = true, max(t.mu.skippedSeq, headSeq)
	}
	return headSeq >= t.mu.skippedSeq
}

func (t *topic) listUsers() map[string]struct{} {
	users := make(map[string]struct{})
	t.visitSubscribers(func(stream *Stream) { users[stream.identity.User] = struct{}{} })
	return users
}

// skipTo records that the feed may not deliver the entries up to seq.
func (t *topic) skipTo(seq uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.skipToLocked(seq)
	t.mu.skippedSeq = max(t.mu.skippedSeq, seq)
}

func (t *topic) skipToLocked(seq uint64) {
	if seq > t.lastSeq.Load() {
		t.dropOldestLocked(len(t.mu.ring))
		t.lastSeq.Store(seq)
	}
}

// readAfter returns the entries after seq. isLagging reports that the next
// entry exists but is not in the ring.
func (t *topic) readAfter(seq uint64) (entries []*entry, isLagging bool) {
	if seq >= t.lastSeq.Load() {
		return nil, false
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	count := t.lastSeq.Load() - seq
	if count > uint64(len(t.mu.ring)) {
		return nil, true
	}
	return t.mu.ring[len(t.mu.ring)-int(count):], false
}

// scheduleWake wakes the subscribers at once if the topic was idle, and
// otherwise at the end of the current coalescing interval.
func (t *topic) scheduleWake(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.mu.isWakePending:
	case now.Before(t.mu.nextWakeTime):
		t.mu.isWakePending = true
		time.AfterFunc(t.mu.nextWakeTime.Sub(now), func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.wakeSubscribersLocked(time.Now())
		})
	default:
		t.wakeSubscribersLocked(now)
	}
}

func (t *topic) wakeSubscribersLocked(now time.Time) {
	t.mu.isWakePending = false
	t.mu.nextWakeTime = now.Add(t.hub.getCoalescingInterval(len(t.mu.subscribers)))
	for stream := range t.mu.subscribers {
		stream.Wake()
	}
}

func (t *topic) addSubscriber(stream *Stream) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.mu.subscribers == nil {
		t.mu.subscribers = make(map[*Stream]struct{})
	}
	t.mu.subscribers[stream] = struct{}{}
	t.mu.wasUnwatched = false
	if len(t.mu.subscribers) == minLimitedSubscribers {
		t.hub.popularTopics.Store(t, nil)
	}
}

func (t *topic) removeSubscriber(stream *Stream) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if delete(t.mu.subscribers, stream); len(t.mu.subscribers) == minLimitedSubscribers-1 {
		t.hub.popularTopics.Delete(t)
	}
}

// visitSubscribers calls visit, under the topic's lock, for each subscriber.
func (t *topic) visitSubscribers(visit func(*Stream)) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for stream := range t.mu.subscribers {
		visit(stream)
	}
}

// closeUserStreams ends the streams through which the users of principal watch the topic, unless their access was checked at or after feedPosition.
func (t *topic) closeUserStreams(principal string, feedPosition uint64) {
	groupID, isGroup := shard.ParseGroupPrincipal(principal)
	t.visitSubscribers(func(stream *Stream) {
		if stream.identity.User == principal || isGroup && slices.Contains(stream.listGroups(), uint64(groupID)) {
			stream.recordRemoval(t.namespace, feedPosition)
		}
	})
}

// expireEntries drops the entries that the previous pass already saw. It reports
// whether the topic had no subscriber since that pass.
func (t *topic) expireEntries() (isUnused bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	lastSeq := t.lastSeq.Load()
	recentCount := min(lastSeq-t.mu.expirySeq, uint64(len(t.mu.ring)))
	t.dropOldestLocked(len(t.mu.ring) - int(recentCount))
	// The copy releases dropped entries that the old backing array references.
	t.mu.ring = slices.Concat(t.mu.ring)
	t.mu.expirySeq = lastSeq

	isUnused = t.mu.wasUnwatched
	t.mu.wasUnwatched = len(t.mu.subscribers) == 0
	if isUnused {
		t.dropOldestLocked(len(t.mu.ring))
	}
	return isUnused
}
