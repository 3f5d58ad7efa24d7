package engine

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// No remote change is applied while a commit has no outcome. A slow commit needs a longer timeout, but one that
// waits for storage nodes must not get it. A job tells them apart: it uploads one small block, which no commit references.

const probeBlockData = "storage probe"

type storageProbe struct {
	// isRunning is also read by the timers of a commit.
	isRunning atomic.Bool
	// retryTimes holds the retries that are suspended until the job has completed. It is nil if there is no job.
	retryTimes map[*tree.Node]time.Time
}

func needsStorage(operation api.Operation) bool {
	return len(operation.Blocks)+len(operation.Pages) > 0
}

// suspendSaves follows handleRefusal for an unavailable commit. Its saves are retried only after a probe.
func (c *committer) suspendSaves(ctx context.Context, commit *statedb.PendingCommit) {
	for index, effect := range commit.Effects {
		if node := effect.Node; needsStorage(commit.Operations[index]) && c.queue.isDelayed(node) && c.queue.delays[node].retryTime.Before(never) {
			if c.probe.retryTimes == nil {
				c.startProbe(ctx)
			}
			c.probe.retryTimes[node] = c.queue.delays[node].retryTime
			c.queue.setRetryTime(node, never)
		}
	}
}

func (c *committer) startProbe(ctx context.Context) {
	c.probe.retryTimes = map[*tree.Node]time.Time{}
	c.probe.isRunning.Store(true)
	c.config.StartJob(func() {
		_, err := c.config.Server.UploadBlocks(ctx, c.config.Namespace, []block.Block{block.New([]byte(probeBlockData))})
		c.probe.isRunning.Store(false)
		c.postEvent(func() { c.completions = append(c.completions, func() { c.completeProbe(err) }) })
	})
}

func (c *committer) completeProbe(err error) {
	if err != nil {
		c.interruptionCount, c.probeTimeout = 0, initialProbeTimeout
	}
	for node, retryTime := range c.probe.retryTimes {
		if c.queue.isDelayed(node) && c.queue.delays[node].retryTime.Equal(never) {
			c.queue.setRetryTime(node, retryTime)
		}
	}
	c.probe.retryTimes = nil
}
