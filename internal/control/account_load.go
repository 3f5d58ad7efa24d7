package control

import (
	"context"
	"math/rand/v2"
	"time"
)

// voterLoadTimeout is how long loadAccounts reads from one voter. It keeps the pages that it has received.
const voterLoadTimeout = time.Second

// loadAccounts fills a starting gateway's account cache. It prefers a random voter, because
// the leader alone needs seconds to serve all gateways of a restarted cluster; see journal/scaling.md.
func (c *Client) loadAccounts(ctx context.Context) error {
	for _, err := c.WaitForChange(ctx, 0); err == nil; err = ctx.Err() {
		startTime, version := time.Now(), c.recentAccounts.load().version
		readError := c.readFromRandomVoter(ctx)
		if readError != nil && c.recentAccounts.load().version == version {
			_, readError = c.Refresh(ctx)
		}
		if readError == nil {
			c.hasLoadedAccounts.store(true)
			break
		}
		sleepUntil(ctx, startTime.Add(minHeartbeatInterval))
	}
	return nil
}

func (c *Client) readFromRandomVoter(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, voterLoadTimeout)
	defer cancel()
	clusterMap := c.Map()
	var addresses []string
	if len(clusterMap.Groups) > GroupID {
		for _, nodeID := range clusterMap.Groups[GroupID].Voters {
			if voter := clusterMap.Nodes[nodeID]; voter != nil && voter.IsUp() {
				addresses = append(addresses, voter.Address)
			}
		}
	}
	if len(addresses) == 0 {
		addresses = c.runtime.Seeds
	}
	return c.readChanges(ctx, addresses[rand.N(len(addresses))], methodReadChanges)
}
