package shard

import (
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
)

// maxFeedSilence is the longest time between two messages of a feed that counts as no delay.
const maxFeedSilence = 2 * ConfirmationInterval

// queueReport is the state of a shard's queue, according to the last message of its feed.
type queueReport struct {
	arrivalTime time.Time
	// shardDelay includes the time that the message waited on its way.
	shardDelay time.Duration
	flowDelays []*shardpb.FlowDelay
}

func (t *rpcTransport) recordQueueReport(group uint32, message *shardpb.FeedMessage, feedDelay time.Duration) {
	t.queueReports.Store(group, &queueReport{time.Now(), time.Duration(message.QueueDelayNs) + feedDelay, message.FlowDelays})
}

// getQueueReport returns nil until the feed of shard has delivered a message.
func (c *Client) getQueueReport(shard int) *queueReport {
	if t, isRPC := c.transport.(*rpcTransport); isRPC {
		if report, isKnown := t.queueReports.Load(getGroup(shard)); isKnown {
			return report.(*queueReport)
		}
	}
	return nil
}

// GetShardWait returns how long a typical command waits in the queue of shard, plus the lateness of
// its feed. It rises while the shard is silent. It needs a running Subscribe, and does not block.
func (c *Client) GetShardWait(shard int) time.Duration {
	report := c.getQueueReport(shard)
	if report == nil {
		return 0
	}
	return report.shardDelay + max(0, time.Since(report.arrivalTime)-maxFeedSilence)
}

// GetNamespaceWait returns how long the interactive commands of namespace, or its others, wait because of its own backlog or deliveries. See GetShardWait.
func (c *Client) GetNamespaceWait(namespace api.NamespaceID, isInteractive bool) (longest time.Duration) {
	if report := c.getQueueReport(c.GetShard(namespace)); report != nil {
		for _, reported := range report.flowDelays {
			if reported.Namespace == uint64(namespace) && reported.IsInteractive == isInteractive {
				longest = max(longest, time.Duration(reported.DelayNs))
			}
		}
	}
	return longest
}
