package workqueue

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// DelayClass says why a node is retried later.
type DelayClass uint8

const (
	DelayBrief   DelayClass = iota // A race that a rescan resolves.
	DelayInUse                     // An application holds the file.
	delayBlocked                   // An error that is reported to the user.
)

var delayLimits = [...]retry.Backoff{
	DelayBrief:   {Initial: 10 * time.Millisecond, Max: 2 * time.Second},
	DelayInUse:   {Initial: 50 * time.Millisecond, Max: 250 * time.Millisecond},
	delayBlocked: {Initial: 500 * time.Millisecond, Max: 15 * time.Second},
}

// MaxBriefAttempts is the number of brief delays after which a node no longer keeps the queue unsettled.
const MaxBriefAttempts = 10

const maxLoggedFailures = 100

// ErrCopyUnsettled means that the previous losing save of a file is not yet committed.
var ErrCopyUnsettled = errors.New("waiting for its conflict copy to sync")

type delay struct {
	class        DelayClass
	reason       string
	attemptCount int
	retryTime    time.Time // Zero once it has passed.
	isStale      bool      // The failure preceded a reconnection.
}

// HandleFailure schedules the retry of node after err, which may be nil.
func (q *Queue) HandleFailure(node *tree.Node, err error) {
	class := delayBlocked
	unsettled, isUnsettled := errors.AsType[transfer.UnsettledError](err)
	switch {
	case err == nil || errors.Is(err, ErrPostponed):
		return
	case errors.Is(err, localfs.ErrChanged):
		class = DelayBrief
		q.Inbox.RequestNodeScan(node)
	case isUnsettled, errors.Is(err, transfer.ErrNeedsHash), errors.Is(err, ErrCopyUnsettled):
		class = DelayBrief
	case errors.Is(err, staging.ErrInUse), errors.Is(err, transfer.ErrBeingWritten):
		class = DelayInUse
	case q.delays[node] == nil && len(q.delays) < maxLoggedFailures && !errors.Is(err, context.Canceled):
		q.Logger.Warn("entry is blocked and will be retried", "path", node.GetDisplayPath(), "error", err)
	}
	q.DelayNode(node, class, err.Error())
	if isUnsettled {
		q.setRetryTime(node, q.Now().Add(unsettled.Remaining))
	}
}

// DelayNode schedules a retry of node, with exponential backoff while the class stays the same.
func (q *Queue) DelayNode(node *tree.Node, class DelayClass, reason string) {
	next := &delay{class: class, reason: reason}
	if previous := q.delays[node]; previous != nil && previous.class == class {
		next.attemptCount = previous.attemptCount + 1
	}
	q.delays[node] = next
	q.setRetryTime(node, q.Now().Add(delayLimits[class].GetDelay(next.attemptCount)))
}

func (q *Queue) setRetryTime(node *tree.Node, retryTime time.Time) {
	q.delays[node].retryTime = retryTime
	q.nextRetryTime = GetEarlier(q.nextRetryTime, retryTime)
}

// IsDelayed reports whether node waits for a retry.
func (q *Queue) IsDelayed(node *tree.Node) bool {
	pending := q.delays[node]
	return pending != nil && !pending.retryTime.IsZero()
}

// CancelDelay retries node now, if it is delayed.
func (q *Queue) CancelDelay(node *tree.Node) {
	if q.IsDelayed(node) {
		q.delays[node].retryTime, q.hasProgress = time.Time{}, true
		q.PushNode(node)
	}
}

// requeueDelayed retries the nodes that are due at deadline.
func (q *Queue) requeueDelayed(deadline time.Time) {
	if deadline.Before(q.nextRetryTime) {
		return
	}
	q.nextRetryTime = Never
	for _, node := range tree.ListSortedNodes(q.delays) {
		if retryTime := q.delays[node].retryTime; retryTime.After(deadline) {
			q.nextRetryTime = GetEarlier(q.nextRetryTime, retryTime)
		} else {
			q.CancelDelay(node)
		}
	}
}

// CancelDelays retries all delayed nodes now.
func (q *Queue) CancelDelays() { q.requeueDelayed(Never) }

// HandleReconnection retries all delayed nodes now. The outage may have caused their failures, so those are no longer reported.
func (q *Queue) HandleReconnection() {
	for _, previous := range q.delays {
		previous.isStale = true
	}
	q.CancelDelays()
}

// HasScheduledRetry reports whether a delay has an end.
func (q *Queue) HasScheduledRetry() bool { return q.nextRetryTime.Before(Never) }

// ClearDelay forgets the failures of node.
func (q *Queue) ClearDelay(node *tree.Node) { delete(q.delays, node) }

// HasDelay reports whether the last failure of node had class, even if its delay has ended.
func (q *Queue) HasDelay(node *tree.Node, class DelayClass) bool {
	return q.delays[node] != nil && q.delays[node].class == class
}

// IsBlocked reports whether the last failure of node was an error, as opposed to a race or an open file.
func (q *Queue) IsBlocked(node *tree.Node) bool { return q.HasDelay(node, delayBlocked) }

// HasCurrentError reports whether node is blocked by a failure since the last reconnection. Status shows only those.
func (q *Queue) HasCurrentError(node *tree.Node) bool {
	return q.IsBlocked(node) && !q.delays[node].isStale
}

// SetDependency records that the next action for node is one of dependency, which may be node itself.
func (q *Queue) SetDependency(node, dependency *tree.Node) {
	if dependency == node {
		delete(q.dependencies, node)
	} else {
		q.dependencies[node] = dependency
	}
}

// GetDependency returns the other node that node waited for at its last planning, or nil.
func (q *Queue) GetDependency(node *tree.Node) *tree.Node { return q.dependencies[node] }

// HasOnlyBlockedNodes reports whether a node has a current error, and no other is ready, delayed or waits for a time.
func (q *Queue) HasOnlyBlockedNodes() bool {
	if len(q.delays) == 0 || q.HasReadyNodes() || q.HasDeadline() {
		return false
	}
	for node := range q.delays {
		if !q.HasCurrentError(node) {
			return false
		}
	}
	return true
}

// IsTransient reports whether node has had no failure, or one that a rescan resolves.
func (q *Queue) IsTransient(node *tree.Node) bool {
	return q.delays[node] == nil || q.HasDelay(node, DelayBrief)
}

// GetReason returns the last failure of node, or "".
func (q *Queue) GetReason(node *tree.Node) string { return cmp.Or(q.delays[node], &delay{}).reason }

// CountFailures returns the number of consecutive failures that have blocked node.
func (q *Queue) CountFailures(node *tree.Node) int {
	if !q.IsBlocked(node) {
		return 0
	}
	return q.delays[node].attemptCount + 1
}

// SuspendRetry keeps a delayed node from being retried until ResumeRetry gets the result, which is zero if nothing was suspended.
func (q *Queue) SuspendRetry(node *tree.Node) (retryTime time.Time) {
	if q.IsDelayed(node) && q.delays[node].retryTime.Before(Never) {
		retryTime, q.delays[node].retryTime = q.delays[node].retryTime, Never
	}
	return retryTime
}

// ResumeRetry undoes SuspendRetry, unless node has been retried meanwhile.
func (q *Queue) ResumeRetry(node *tree.Node, retryTime time.Time) {
	if q.IsDelayed(node) && q.delays[node].retryTime.Equal(Never) {
		q.setRetryTime(node, retryTime)
	}
}
