package workqueue

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

func newTestQueue(now *time.Time) *Queue {
	return New(Config{Logger: slog.New(slog.DiscardHandler), Now: func() time.Time { return *now }})
}

func TestFailuresOfOneClassLengthenTheDelay(t *testing.T) {
	now, node := time.Unix(1000, 0), &tree.Node{}
	queue := newTestQueue(&now)
	var previousDelay time.Duration
	for failureCount := 1; failureCount <= 3; failureCount++ {
		queue.HandleFailure(node, assert.AnError)
		require.Equal(t, failureCount, queue.CountFailures(node))
		retryDelay := queue.GetWakeTime().Sub(now)
		require.Greater(t, retryDelay, previousDelay)

		queue.StartPass()
		require.Nil(t, queue.PopNode())
		now, previousDelay = now.Add(retryDelay), retryDelay
		queue.StartPass()
		require.Same(t, node, queue.PopNode())
		require.True(t, queue.IsBlocked(node), "status keeps the failure during the retry")
	}
	queue.HandleFailure(node, staging.ErrInUse)
	require.Zero(t, queue.CountFailures(node))
	require.True(t, queue.HasDelay(node, DelayInUse))
}

func TestSuspendedRetryWaitsUntilItIsResumed(t *testing.T) {
	now, node := time.Unix(1000, 0), &tree.Node{}
	queue := newTestQueue(&now)
	require.Zero(t, queue.SuspendRetry(node), "node has no delay")
	queue.HandleFailure(node, assert.AnError)
	retryTime := queue.SuspendRetry(node)
	require.Zero(t, queue.SuspendRetry(node), "the retry is already suspended")

	now = retryTime.Add(time.Hour)
	queue.StartPass()
	require.Nil(t, queue.PopNode())
	queue.ResumeRetry(node, retryTime)
	queue.StartPass()
	require.Same(t, node, queue.PopNode())
}

func TestDeferredNodeWaitsForProgressOrItsDeadline(t *testing.T) {
	now, node := time.Unix(1000, 0), &tree.Node{}
	queue := newTestQueue(&now)
	for _, endWait := range []func(){queue.ReportProgress, func() { now = now.Add(time.Second) }} {
		queue.DeferNode(node)
		queue.AddDeadline(now.Add(time.Second))
		queue.EndPass(false)
		require.Nil(t, queue.PopNode())
		endWait()
		queue.EndPass(false)
		require.Same(t, node, queue.PopNode())
	}
}

func TestErrorBeforeAReconnectionIsNotReportedUntilItRecurs(t *testing.T) {
	now, node := time.Unix(1000, 0), &tree.Node{}
	queue := newTestQueue(&now)
	queue.HandleFailure(node, assert.AnError)
	require.True(t, queue.HasCurrentError(node))

	queue.HandleReconnection()
	require.False(t, queue.HasCurrentError(node))
	queue.StartPass()
	require.Same(t, node, queue.PopNode())

	queue.HandleFailure(node, assert.AnError)
	require.True(t, queue.HasCurrentError(node))
}
