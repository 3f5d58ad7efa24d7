package fanout

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
)

const (
	limitInterval = 250 * time.Millisecond
	// A topic with fewer subscribers costs its gateway less than it costs its shard, and has no limit.
	minLimitedSubscribers = 16
	// bytesPerWorkerSecond is about half of what one worker can encrypt and send.
	bytesPerWorkerSecond = 384 << 20
	// minDeliveryLimit, in bytes per second, is 1 Mbit/s. Slower devices do not slow their namespace further.
	minDeliveryLimit = 128 << 10
	// A stream is late if it has had unsent entries for maxBacklogAge, and frozen if it has sent nothing for maxSendInterval.
	maxBacklogAge   = 500 * time.Millisecond
	maxSendInterval = 2 * time.Second
	// Late streams limit their topic to congestionFactor times their rate. The limit then rises by recoveryFactor per limitInterval.
	congestionFactor, recoveryFactor = 0.7, 1.1
)

// topicLoad is what Hub.updateDeliveryLimits remembers about a topic. Rates are bytes per second for one subscriber.
type topicLoad struct {
	subscriberCount int
	entryRate       float64
	// congestionLimit follows the rate at which most subscribers receive. It is infinite unless they were late recently.
	congestionLimit float64
	// sentBytes holds Stream.progress.sentBytes as of the previous interval.
	sentBytes map[*Stream]int64
}

// updateDeliveryLimits tells each shard the rate of entries that this gateway can deliver in each namespace with many
// subscribers. A byte of an entry costs one byte for each subscriber, and the topics share the workers' capacity fairly.
func (h *Hub) updateDeliveryLimits(elapsed time.Duration) {
	loads, demands := map[*topic]*topicLoad{}, []float64{}
	h.popularTopics.Range(func(key, _ any) bool {
		popular := key.(*topic)
		load := h.loads[popular]
		if load == nil {
			load = &topicLoad{congestionLimit: math.Inf(1)}
		}
		load.measure(popular, elapsed)
		loads[popular], demands = load, append(demands, load.entryRate*float64(load.subscriberCount))
		return true
	})
	h.loads = loads
	share := computeFairShare(float64(len(h.workers))*bytesPerWorkerSecond, demands)
	limitsByFeed := map[*feed]map[api.NamespaceID]uint64{}
	for popular, load := range loads {
		limit := share / float64(max(load.subscriberCount, 1))
		if load.congestionLimit > limit {
			load.congestionLimit = math.Inf(1)
		}
		if limitsByFeed[popular.feed] == nil {
			limitsByFeed[popular.feed] = map[api.NamespaceID]uint64{}
		}
		limitsByFeed[popular.feed][popular.namespace] = uint64(math.Ceil(min(limit, load.congestionLimit)))
	}
	for _, feed := range h.getFeeds() {
		feed.filter.SetDeliveryLimits(limitsByFeed[feed])
	}
}

// measure samples the streams only while the topic's rate could be reduced.
func (l *topicLoad) measure(source *topic, elapsed time.Duration) {
	appendedBytes, subscriberCount := source.takeLoad()
	l.subscriberCount, l.entryRate = subscriberCount, (l.entryRate+float64(appendedBytes)/elapsed.Seconds())/2
	l.congestionLimit *= recoveryFactor
	if l.entryRate < minDeliveryLimit/2 && math.IsInf(l.congestionLimit, 1) {
		l.sentBytes = nil
		return
	}
	now, previousBytes := source.hub.readClock(), l.sentBytes
	l.sentBytes = make(map[*Stream]int64, subscriberCount)
	var activeCount, lateCount, lateBytes int64
	isCounted := make(map[Identity]bool, subscriberCount) // One stream stands for its device.
	source.visitSubscribers(func(stream *Stream) {
		l.sentBytes[stream] = stream.progress.sentBytes.Load()
		isActive, isLate := stream.progress.classify(now)
		if previous, isSampled := previousBytes[stream]; isSampled && isActive && !isCounted[stream.identity] {
			isCounted[stream.identity] = true
			if activeCount++; isLate {
				lateCount, lateBytes = lateCount+1, lateBytes+l.sentBytes[stream]-previous
			}
		}
	})
	if activeCount >= minLimitedSubscribers/2 && 2*lateCount > activeCount {
		l.congestionLimit = max(minDeliveryLimit, congestionFactor*float64(lateBytes)/float64(lateCount)/elapsed.Seconds())
	}
}

// computeFairShare returns the largest share with which capacity suffices if each demand
// doubles, but none exceeds the share. The largest demand may use all that the others leave.
func computeFairShare(capacity float64, demands []float64) float64 {
	slices.Sort(demands)
	for ; len(demands) > 1 && 2*demands[0] < capacity/float64(len(demands)); demands = demands[1:] {
		capacity -= 2 * demands[0]
	}
	return capacity / float64(max(len(demands), 1))
}

// streamProgress shows whether a stream keeps up. Its worker writes it. Times are values of Hub.readClock.
type streamProgress struct {
	sentBytes, sendTime atomic.Int64
	// backlogTime is 0 until the stream has caught up once, -1 while it has no unsent entries, and otherwise when they arrived.
	backlogTime atomic.Int64
}

func (p *streamProgress) recordFlush(now time.Duration, sentBytes int, hasBacklog bool) {
	if sentBytes > 0 {
		p.sentBytes.Add(int64(sentBytes))
		p.sendTime.Store(int64(now))
	}
	if hasBacklog {
		p.backlogTime.CompareAndSwap(-1, int64(max(now, 1)))
	} else {
		p.backlogTime.Store(-1)
	}
}

// classify takes a stream for inactive while it is frozen or on its first catch-up, neither of which a lower rate would end.
func (p *streamProgress) classify(now time.Duration) (isActive, isLate bool) {
	backlogTime := time.Duration(p.backlogTime.Load())
	if backlogTime <= 0 {
		return backlogTime < 0, false
	}
	return now-time.Duration(p.sendTime.Load()) < maxSendInterval, now-backlogTime > maxBacklogAge
}
