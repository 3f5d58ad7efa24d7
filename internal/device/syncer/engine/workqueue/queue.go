// Package workqueue decides which node is planned next, and when one that has failed is retried.
// Every node that is not in sync is ready, deferred, delayed or skipped here, or else in a job or commit whose end pushes it again.
package workqueue

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Bits of tree.Node.QueueState, which say in which lists of a Queue a node is.
const (
	inStack uint8 = 1 << iota
	inDeferred
	inSkipped
	inVerifications
)

// minCompactionLength is the stack length below which duplicates are not worth removing.
const minCompactionLength = 4096

// Never is later than any wake time.
var Never = time.Unix(1<<40, 0)

// Config holds the dependencies of a Queue.
type Config struct {
	Inbox  interface{ RequestNodeScan(node *tree.Node) }
	Logger *slog.Logger
	Now    func() time.Time
	// AdmitVerification, if set, reports whether byteCount bytes of the backlog may be read now.
	AdmitVerification func(byteCount int64) bool
}

// Queue holds the nodes that are not in sync.
type Queue struct {
	Config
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
	// dependencies holds, for a node that waits for another one, the end of that chain at its last planning.
	dependencies map[*tree.Node]*tree.Node
}

// New returns a Queue that tracks no node yet.
func New(config Config) *Queue {
	return &Queue{Config: config, delays: map[*tree.Node]*delay{}, dependencies: map[*tree.Node]*tree.Node{}, holdEndTime: Never, nextRetryTime: Never}
}

// PushNode puts node on top of the stack. An older element for it is dropped when it is popped.
func (q *Queue) PushNode(node *tree.Node) {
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

func (q *Queue) compactStack() {
	var distinct []*tree.Node
	for node := q.PopNode(); node != nil; node = q.PopNode() {
		distinct = append(distinct, node)
	}
	for _, node := range distinct {
		node.QueueState |= inStack
	}
	slices.Reverse(distinct)
	q.stack, q.compactionLength = distinct, 2*len(distinct)
}

// PopNode returns nil if the stack is empty.
func (q *Queue) PopNode() *tree.Node {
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

// DeferNode has node planned again after any progress.
func (q *Queue) DeferNode(node *tree.Node) { appendOnce(&q.deferred, inDeferred, node) }

// SkipNode sets node aside until RequeueSkipped.
func (q *Queue) SkipNode(node *tree.Node) { appendOnce(&q.skipped, inSkipped, node) }

// AddVerification appends the file node to the backlog.
func (q *Queue) AddVerification(node *tree.Node) {
	appendOnce(&q.verifications, inVerifications, node)
}

func (q *Queue) requeueList(list *[]*tree.Node, bit uint8) {
	for _, node := range slices.Backward(*list) {
		node.QueueState &^= bit
		q.PushNode(node)
	}
	*list = nil
}

// RequeueSkipped follows any event that may change which paths are excluded.
func (q *Queue) RequeueSkipped() { q.requeueList(&q.skipped, inSkipped) }

// GetWakeTime returns the next retry time or deadline, or Never.
func (q *Queue) GetWakeTime() time.Time { return GetEarlier(q.nextRetryTime, q.holdEndTime) }

// IsSettled reports whether no node is ready, or about to be retried after a race.
func (q *Queue) IsSettled() bool {
	for node, pending := range q.delays {
		if q.IsDelayed(node) && pending.class == DelayBrief && pending.attemptCount < MaxBriefAttempts {
			return false
		}
	}
	return len(q.stack) == 0
}

// GetEarlier returns the minimum of two times.
func GetEarlier(left, right time.Time) time.Time {
	if right.Before(left) {
		return right
	}
	return left
}

// maxQueuedVerificationCount bounds the files that are read before other work has its turn.
const maxQueuedVerificationCount = 256

// ErrPostponed means that an action cannot start yet. The node is planned again after other work completes.
var ErrPostponed = errors.New("postponed")

// MaxIdleTime is the longest time between steps.
const MaxIdleTime = time.Second

// StartPass retries the nodes that are due. It returns the number of pushes since the last planning pass.
func (q *Queue) StartPass() (pushCount int) {
	q.requeueDelayed(q.Now())
	return q.pushCount
}

// EndPass requeues the deferred nodes if the reason for waiting may have ended. With mayVerify, it adds the next files of the backlog.
func (q *Queue) EndPass(mayVerify bool) {
	if len(q.stack) == 0 && q.hasProgress || !q.Now().Before(q.holdEndTime) {
		q.hasProgress, q.holdEndTime = false, Never
		q.requeueList(&q.deferred, inDeferred)
	}
	for count := 0; mayVerify && count < maxQueuedVerificationCount && len(q.verifications) > 0; {
		node := q.verifications[0]
		if q.AdmitVerification != nil && node.IsVerificationDue() && !node.IsStub() && !q.AdmitVerification(node.Local.Size) {
			break
		}
		if q.verifications = q.verifications[1:]; len(q.verifications) == 0 {
			q.verifications = nil
		}
		if node.QueueState &^= inVerifications; node.IsVerificationDue() {
			q.PushNode(node)
			count++
		}
	}
	q.pushCount = 0
}

// ReportProgress has the deferred nodes planned again once the stack is empty.
func (q *Queue) ReportProgress() { q.hasProgress = true }

// AddDeadline has the deferred nodes planned again at deadline, or earlier.
func (q *Queue) AddDeadline(deadline time.Time) {
	q.holdEndTime = GetEarlier(q.holdEndTime, deadline)
}

// HasDeadline reports whether a deferred node waits for a time.
func (q *Queue) HasDeadline() bool { return q.holdEndTime.Before(Never) }

// HasReadyNodes reports whether a node can be planned now.
func (q *Queue) HasReadyNodes() bool { return len(q.stack) > 0 }

// HasWaitingNodes reports whether a node is deferred, or has failed and is not yet in sync.
func (q *Queue) HasWaitingNodes() bool { return len(q.deferred)+len(q.delays) > 0 }

// MayRequeueDeferred reports whether the deferred nodes will be planned again without a further event.
func (q *Queue) MayRequeueDeferred() bool { return q.hasProgress && len(q.deferred) > 0 }

// HasVerifications reports whether the backlog has a file.
func (q *Queue) HasVerifications() bool { return len(q.verifications) > 0 }
