package shard

import (
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// maxReplyDelay bounds how long a reply waits for the other shards of its round.
const maxReplyDelay = 2 * time.Millisecond

// burstQueue delays the sending of messages and then sends them together, so that those
// for one connection share a system call at both ends (journal/metadata-cpu.md).
type burstQueue struct {
	mutex sync.Mutex
	sends []func()
	timer *time.Timer
}

// addSend queues send, which must not block. The first send of a burst starts its timer with delay.
func (q *burstQueue) addSend(delay time.Duration, send func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.sends = append(q.sends, send); q.timer == nil {
		q.timer = time.AfterFunc(delay, q.flushSends)
	}
}

func (q *burstQueue) flushSends() {
	q.mutex.Lock()
	sends, timer := q.sends, q.timer
	q.sends, q.timer = nil, nil
	q.mutex.Unlock()
	if timer != nil {
		timer.Stop()
	}
	for _, send := range sends {
		send()
	}
}

// replyQueue holds a node's replies until the batches of all its shards have finished their round.
type replyQueue struct {
	burst        burstQueue
	runningCount atomic.Int32
	// isBusy is false on a node without rounds, which replies at once.
	isBusy func() bool
}

// startBatch records that a batch of commands or queries has entered a round.
func (q *replyQueue) startBatch() { q.runningCount.Add(1) }

// finishBatch ends a started batch, and calls sendReplies within maxReplyDelay.
func (q *replyQueue) finishBatch(sendReplies func()) {
	if q.runningCount.Add(-1) > 0 && q.isBusy() && hasReplyTimer {
		q.burst.addSend(maxReplyDelay, sendReplies)
		return
	}
	q.burst.flushSends()
	sendReplies()
}

// requester receives the outcome of a request. *rpc.Request implements it.
type requester interface {
	Reply(response rpc.Marshaler, err error)
	Release()
}

// finishRequest replies and recycles the request's body, which nothing may reference afterwards.
func finishRequest(request requester, response rpc.Marshaler, err error) {
	request.Reply(response, err)
	request.Release()
}

// TESSERA_TRIAL selects the variant of journal/metadata-timers.md that is measured.
var (
	hasReplyTimer   = !strings.Contains(os.Getenv("TESSERA_TRIAL"), "no-bursts")
	hasRequestTimer = hasReplyTimer
	hasFeedTimer    = !strings.Contains(os.Getenv("TESSERA_TRIAL"), "no-feed-timer")
)
