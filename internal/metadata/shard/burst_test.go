package shard

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepliesWaitForOtherBatchesUntilMaxReplyDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replies := replyQueue{isBusy: func() bool { return true }}
		var sentCount atomic.Int32
		finishBatch := func() { replies.finishBatch(func() { sentCount.Add(1) }) }
		for range 3 {
			replies.startBatch()
		}
		finishBatch()
		require.Zero(t, sentCount.Load())
		time.Sleep(maxReplyDelay)
		synctest.Wait()
		require.EqualValues(t, 1, sentCount.Load())
		finishBatch()
		finishBatch()
		require.EqualValues(t, 3, sentCount.Load())
	})
}
