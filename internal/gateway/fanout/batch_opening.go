package fanout

import (
	"context"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const (
	// maxHeadsPerRead bounds the time for which one read occupies a worker of the metadata node.
	maxHeadsPerRead = 1024
	// headReadCheckInterval is how long a read of heads delays the next one, and the period at which it checks for isolation.
	headReadCheckInterval = 250 * time.Millisecond
	// maxOpenedDelay is how long a verified stream waits for the others of its batch, whose shards may be unavailable.
	maxOpenedDelay = 100 * time.Millisecond
)

// Opened is the outcome for one cursor of Hub.OpenEach.
type Opened struct {
	// Index is that of the cursor.
	Index int
	// Stream is nil if only Hub.Open can tell whether and why the cursor is refused.
	Stream *Stream
}

// batchOpening collects the outcomes of one call of Hub.OpenEach.
type batchOpening struct {
	// complete is closed once remainingCount is 0.
	complete chan struct{}

	mutex          sync.Mutex
	outcomes       []Opened
	remainingCount int
	isAbandoned    bool
}

// headCheck is a stream that waits for the head of its only namespace.
type headCheck struct {
	Opened
	opening *batchOpening
}

// OpenEach opens a stream of ChannelFrames for each of cursors. The streams of all callers share one read of each shard at a time,
// and wait for it without a goroutine or timer of their own. accept receives each outcome once, on the caller's goroutine, and must call
// Start or Discard on its stream. OpenEach returns after the last outcome, or when ctx ends.
func (h *Hub) OpenEach(ctx context.Context, identity Identity, cursors []api.Cursor, accept func([]Opened)) {
	if len(cursors) == 0 {
		return
	}
	opening := &batchOpening{complete: make(chan struct{}), outcomes: make([]Opened, 0, len(cursors)), remainingCount: len(cursors)}
	for index := range cursors {
		if stream, err := h.subscribeStream(identity, ChannelFrames, cursors[index:index+1]); err != nil {
			opening.recordOutcome(Opened{Index: index})
		} else {
			stream.subscriptions[0].topic.feed.headChecks.AddItem(headCheck{Opened{index, stream}, opening})
		}
	}
	ticker := time.NewTicker(maxOpenedDelay)
	defer ticker.Stop()
	for acceptedCount := 0; acceptedCount < len(cursors); {
		select {
		case <-opening.complete:
		case <-ticker.C:
		case <-ctx.Done():
			opening.abandon()
			return
		}
		if outcomes := opening.takeOutcomes(); len(outcomes) > 0 {
			acceptedCount += len(outcomes)
			accept(outcomes)
		}
	}
}

func (o *batchOpening) recordOutcome(outcome Opened) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isAbandoned {
		outcome.discardStream()
		return
	}
	o.outcomes = append(o.outcomes, outcome)
	if o.remainingCount--; o.remainingCount == 0 {
		close(o.complete)
	}
}

func (o *batchOpening) takeOutcomes() (outcomes []Opened) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	outcomes, o.outcomes = o.outcomes, nil
	return outcomes
}

// abandon discards the streams that the caller has not received, and those that are verified later.
func (o *batchOpening) abandon() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isAbandoned = true
	for _, outcome := range o.outcomes {
		outcome.discardStream()
	}
}

func (o *Opened) discardStream() {
	if o.Stream != nil {
		o.Stream.Discard()
		o.Stream = nil
	}
}

// verifyStreams is Hub.verifySubscription for the streams of checks.
func (f *feed) verifyStreams(checks []headCheck) {
	heads, err := f.readHeads(checks)
	for index, check := range checks {
		isVerified := false
		if err == nil && heads[index].Role != "" {
			isVerified, _ = check.Stream.subscriptions[0].applyHead(heads[index]) // Hub.Open reports the error.
		}
		if isVerified {
			check.Stream.recordAccessCheck(0, heads[index].FeedPosition)
		} else {
			check.discardStream()
		}
		check.opening.recordOutcome(check.Opened)
	}
}

// readHeads fails once the shard is unreachable.
func (f *feed) readHeads(checks []headCheck) ([]shard.Head, error) {
	if problem := f.checkConfirmation(time.Now()); problem != nil {
		return nil, problem
	}
	ctx, cancel := context.WithCancel(f.hub.ctx)
	defer cancel()
	defer time.AfterFunc(headReadCheckInterval, func() {
		for ctx.Err() == nil && !f.hub.config.IsIsolated(f.shardIndex) {
			_ = wait.Sleep(ctx, headReadCheckInterval) // The loop checks ctx.
		}
		cancel()
	}).Stop()
	scopes := make([]shard.Scope, len(checks))
	for index, check := range checks {
		watched := check.Stream.subscriptions[0].topic
		if err := watched.waitUntilSelected(ctx); err != nil {
			return nil, err
		}
		scopes[index] = shard.Scope{Namespace: watched.namespace, User: check.Stream.identity.User}
	}
	return f.hub.config.Journal.ReadHeads(ctx, f.shardIndex, scopes)
}
