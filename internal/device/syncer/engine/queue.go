package engine

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Bits of tree.Node.QueueState, which say in which lists of a workQueue a node is.
const (
	inStack uint8 = 1 << iota
	inDeferred
	inSkipped
	inVerifications
)

// minCompactionLength is the stack length below which duplicates are not worth removing.
const minCompactionLength = 4096

// never is later than any wake time.
var never = time.Unix(1<<40, 0)

// delayClass says why a node is retried later.
type delayClass uint8

const (
	delayBrief   delayClass = iota // A race that a rescan resolves.
	delayInUse                     // An application holds the file.
	delayBlocked                   // An error that is reported to the user.
)

var delayLimits = [...]retry.Backoff{
	delayBrief:   {Initial: 10 * time.Millisecond, Max: 2 * time.Second},
	delayInUse:   {Initial: 50 * time.Millisecond, Max: 250 * time.Millisecond},
	delayBlocked: {Initial: 500 * time.Millisecond, Max: 15 * time.Second},
}

// maxBriefAttempts is the number of brief delays after which a node no longer keeps the queue unsettled.
const maxBriefAttempts = 10

type delay struct {
	class        delayClass
	reason       string
	attemptCount int
	retryTime    time.Time // Zero once it has passed.
}

// workQueue holds the nodes that are not in sync.
type workQueue struct {
	// stack holds the nodes to plan, most recently changed on top. A save therefore overtakes a
	// bulk transfer, and a file moves through hash, upload and commit before more are started.
	stack            []*tree.Node
	compactionLength int
	// pushCount is the number of pushes since the last planning pass.
	pushCount int
	// deferred nodes wait for other nodes or for holdEndTime. They are planned again after any progress.
	deferred    []*tree.Node
	hasProgress bool
	holdEndTime time.Time
	// verifications is the backlog of files that are due to be read. It yields to all other work.
	verifications []*tree.Node
	// skipped nodes are excluded from this device.
	skipped       []*tree.Node
	delays        map[*tree.Node]*delay
	nextRetryTime time.Time
}

func newWorkQueue() workQueue {
	return workQueue{delays: map[*tree.Node]*delay{}, holdEndTime: never, nextRetryTime: never}
}

// pushNode puts node on top of the stack. An older element for it is dropped when it is popped.
func (q *workQueue) pushNode(node *tree.Node) {
	if node.QueueState&inStack != 0 && q.stack[len(q.stack)-1] == node {
		q.pushCount = max(q.pushCount, 1) // The earlier push may precede the last planning pass.
		return
	}
	if len(q.stack) > max(minCompactionLength, q.compactionLength) {
		q.compactStack()
	}
	node.QueueState |= inStack
	q.stack = append(q.stack, node)
	q.pushCount++
}

func (q *workQueue) compactStack() {
	var distinct []*tree.Node
	for node := q.popNode(); node != nil; node = q.popNode() {
		distinct = append(distinct, node)
	}
	for _, node := range distinct {
		node.QueueState |= inStack
	}
	slices.Reverse(distinct)
	q.stack, q.compactionLength = distinct, 2*len(distinct)
}

// popNode returns nil if the stack is empty.
func (q *workQueue) popNode() *tree.Node {
	for len(q.stack) > 0 {
		node := q.stack[len(q.stack)-1]
		if q.stack = q.stack[:len(q.stack)-1]; node.QueueState&inStack != 0 {
			node.QueueState &^= inStack
			return node
		}
	}
	q.stack = nil
	return nil
}

func appendOnce(list *[]*tree.Node, bit uint8, node *tree.Node) {
	if node.QueueState&bit == 0 {
		node.QueueState |= bit
		*list = append(*list, node)
	}
}

func (q *workQueue) deferNode(node *tree.Node) { appendOnce(&q.deferred, inDeferred, node) }
func (q *workQueue) skipNode(node *tree.Node)  { appendOnce(&q.skipped, inSkipped, node) }

func (q *workQueue) addVerification(node *tree.Node) {
	appendOnce(&q.verifications, inVerifications, node)
}

// takeVerification requires a backlog that is not empty.
func (q *workQueue) takeVerification() *tree.Node {
	node := q.verifications[0]
	if q.verifications = q.verifications[1:]; len(q.verifications) == 0 {
		q.verifications = nil
	}
	node.QueueState &^= inVerifications
	return node
}

func (q *workQueue) requeueList(list *[]*tree.Node, bit uint8) {
	for _, node := range slices.Backward(*list) {
		node.QueueState &^= bit
		q.pushNode(node)
	}
	*list = nil
}

// requeueSkipped follows any event that may change which paths are excluded.
func (q *workQueue) requeueSkipped() { q.requeueList(&q.skipped, inSkipped) }

// requeueDeferred refills an empty stack if the reason for waiting may have ended.
func (q *workQueue) requeueDeferred(now time.Time) {
	if len(q.stack) == 0 && q.hasProgress || !now.Before(q.holdEndTime) {
		q.hasProgress, q.holdEndTime = false, never
		q.requeueList(&q.deferred, inDeferred)
	}
}

// delayNode schedules a retry of node, with exponential backoff while the class stays the same.
func (q *workQueue) delayNode(node *tree.Node, class delayClass, reason string, now time.Time) {
	next := &delay{class: class, reason: reason}
	if previous := q.delays[node]; previous != nil && previous.class == class {
		next.attemptCount = previous.attemptCount + 1
	}
	q.delays[node] = next
	q.setRetryTime(node, now.Add(delayLimits[class].GetDelay(next.attemptCount)))
}

func (q *workQueue) setRetryTime(node *tree.Node, retryTime time.Time) {
	q.delays[node].retryTime = retryTime
	q.nextRetryTime = getEarlier(q.nextRetryTime, retryTime)
}

func (q *workQueue) isDelayed(node *tree.Node) bool {
	pending := q.delays[node]
	return pending != nil && !pending.retryTime.IsZero()
}

// cancelDelay retries node now, if it is delayed.
func (q *workQueue) cancelDelay(node *tree.Node) {
	if q.isDelayed(node) {
		q.delays[node].retryTime, q.hasProgress = time.Time{}, true
		q.pushNode(node)
	}
}

// requeueDelayed retries the nodes that are due at deadline.
func (q *workQueue) requeueDelayed(deadline time.Time) {
	if deadline.Before(q.nextRetryTime) {
		return
	}
	q.nextRetryTime = never
	for _, node := range tree.ListSortedNodes(q.delays) {
		if retryTime := q.delays[node].retryTime; retryTime.After(deadline) {
			q.nextRetryTime = getEarlier(q.nextRetryTime, retryTime)
		} else {
			q.cancelDelay(node)
		}
	}
}

func (q *workQueue) getWakeTime() time.Time { return getEarlier(q.nextRetryTime, q.holdEndTime) }

func (q *workQueue) isSettled() bool {
	for node, pending := range q.delays {
		if q.isDelayed(node) && pending.class == delayBrief && pending.attemptCount < maxBriefAttempts {
			return false
		}
	}
	return len(q.stack) == 0
}

func getEarlier(left, right time.Time) time.Time {
	if right.Before(left) {
		return right
	}
	return left
}
