package shard

import (
	"time"

	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/base/workclass"
)

const (
	// deliveryBurst is the time for which a namespace may commit ahead of its delivery limit.
	deliveryBurst = 250 * time.Millisecond
	// interactiveShare is the part of a limit that interactive commits may use while larger ones have spent its credit.
	interactiveShare = 0.25
	// A gateway renews its limits every limitRenewalInterval. Those of a paused gateway end after limitLifetime.
	limitRenewalInterval = time.Second
	limitLifetime        = 3 * limitRenewalInterval
)

// deliveryLimits maps a namespace to the bytes of entries per second that one gateway can deliver to each of its subscribers.
// It lacks the namespaces that have few subscribers. A map is never modified.
type deliveryLimits = map[uint64]uint64

// deliveryBucket is the leaky bucket of one namespace.
type deliveryBucket struct {
	bytesPerSecond float64
	// pendingBytes have been charged, and were not yet delivered at updateTime.
	pendingBytes float64
	// bulkBytes is the part of pendingBytes up to the last commit that was not interactive.
	bulkBytes float64
	// borrowedBytes have been charged without credit. They drain at interactiveShare.
	borrowedBytes float64
	updateTime    time.Time
	// expansion is the size of the last entries divided by that of their commands. An entry has whole paths, and a command may not.
	expansion float64
}

// deliveryLimiter keeps the entries of each namespace within the lowest limit among the open feeds. It is not safe for concurrent use.
type deliveryLimiter struct {
	limitsByFeed map[uint64]deliveryLimits
	buckets      map[uint64]*deliveryBucket
}

func newDeliveryLimiter() *deliveryLimiter {
	return &deliveryLimiter{limitsByFeed: map[uint64]deliveryLimits{}, buckets: map[uint64]*deliveryBucket{}}
}

// setLimits replaces the limits of the feed with filterID.
func (l *deliveryLimiter) setLimits(filterID uint64, limits deliveryLimits, now time.Time) {
	previous := l.limitsByFeed[filterID]
	if l.limitsByFeed[filterID] = limits; len(limits) == 0 {
		delete(l.limitsByFeed, filterID)
	}
	for _, changed := range []deliveryLimits{previous, limits} {
		for namespace := range changed {
			l.updateRate(namespace, now)
		}
	}
}

func (l *deliveryLimiter) updateRate(namespace uint64, now time.Time) {
	var lowestLimit uint64
	for _, limits := range l.limitsByFeed {
		if limit := limits[namespace]; limit != 0 && (lowestLimit == 0 || limit < lowestLimit) {
			lowestLimit = limit
		}
	}
	switch bucket := l.drainBucket(namespace, now); {
	case lowestLimit == 0:
		delete(l.buckets, namespace)
	case bucket == nil:
		l.buckets[namespace] = &deliveryBucket{bytesPerSecond: float64(lowestLimit), updateTime: now, expansion: 1}
	default:
		bucket.bytesPerSecond = float64(lowestLimit)
	}
}

// drainBucket returns the bucket of namespace as of now, or nil if it has no limit.
func (l *deliveryLimiter) drainBucket(namespace uint64, now time.Time) *deliveryBucket {
	bucket := l.buckets[namespace]
	if bucket != nil && now.After(bucket.updateTime) {
		drainedBytes := now.Sub(bucket.updateTime).Seconds() * bucket.bytesPerSecond
		bucket.pendingBytes, bucket.borrowedBytes = max(0, bucket.pendingBytes-drainedBytes), max(0, bucket.borrowedBytes-interactiveShare*drainedBytes)
		bucket.bulkBytes, bucket.updateTime = max(0, bucket.bulkBytes-drainedBytes), now
	}
	return bucket
}

func (b *deliveryBucket) getBurstBytes() float64 { return deliveryBurst.Seconds() * b.bytesPerSecond }

func (l *deliveryLimiter) hasCredit(namespace uint64, class workclass.Class, now time.Time) bool {
	bucket := l.drainBucket(namespace, now)
	return bucket == nil || bucket.pendingBytes < bucket.getBurstBytes() ||
		class == workclass.Interactive && bucket.borrowedBytes < interactiveShare*bucket.getBurstBytes() && bucket.bulkBytes > 0
}

// chargeEstimate charges the expected size of the entry of a command of commandSize, and returns it.
func (l *deliveryLimiter) chargeEstimate(namespace uint64, commandSize int, now time.Time) (estimate float64) {
	if bucket := l.drainBucket(namespace, now); bucket != nil {
		estimate = bucket.expansion * float64(commandSize)
		if bucket.pendingBytes >= bucket.getBurstBytes() {
			bucket.borrowedBytes += estimate
		}
		bucket.pendingBytes += estimate
	}
	return estimate
}

// correctEstimates replaces the estimates of batch with the sizes of the entries in encodedFrames, which it has produced.
func (l *deliveryLimiter) correctEstimates(batch []pendingCommand, encodedFrames []byte, now time.Time) {
	type totals struct {
		commandBytes, estimatedBytes, entryBytes float64
		hasBulkCommit                            bool
	}
	totalsByNamespace := map[uint64]totals{}
	for _, command := range batch {
		if sum := totalsByNamespace[command.namespace]; command.estimatedEntryBytes > 0 {
			totalsByNamespace[command.namespace] = totals{
				commandBytes: sum.commandBytes + float64(len(command.encoded)), estimatedBytes: sum.estimatedBytes + command.estimatedEntryBytes,
				hasBulkCommit: sum.hasBulkCommit || command.class != workclass.Interactive,
			}
		}
	}
	if len(totalsByNamespace) == 0 {
		return
	}
	frames, _, _ := wire.ParseFrames(nil, encodedFrames) // The state machine has encoded them.
	for _, frame := range frames {
		if sum, isCharged := totalsByNamespace[uint64(frame.Namespace)]; isCharged {
			sum.entryBytes += float64(wire.EntryHeaderSize + len(frame.Encoded))
			totalsByNamespace[uint64(frame.Namespace)] = sum
		}
	}
	for namespace, sum := range totalsByNamespace {
		if bucket := l.drainBucket(namespace, now); bucket != nil {
			bucket.pendingBytes = max(0, bucket.pendingBytes+sum.entryBytes-sum.estimatedBytes)
			if bucket.expansion = max(1, sum.entryBytes/sum.commandBytes); sum.hasBulkCommit {
				bucket.bulkBytes = bucket.pendingBytes
			}
		}
	}
}
