package accounts

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

// voterLoadTimeout is how long loadAccounts reads from one voter. It keeps the pages that it has received.
const voterLoadTimeout = time.Second

// loadRetryInterval is the minimum time between two attempts of loadAccounts.
const loadRetryInterval = 100 * time.Millisecond

// loadAccounts fills a starting gateway's account cache, and then renews its lease until ctx ends. It prefers
// a random voter, because the leader alone needs seconds to serve all gateways of a restarted cluster; see journal/scaling.md.
func (c *Client) loadAccounts(ctx context.Context) error {
	for _, err := c.control.WaitForChange(ctx, 0); err == nil; err = ctx.Err() {
		startTime, version := time.Now(), c.recent.Load().version
		readError := c.readFromRandomVoter(ctx)
		if readError != nil && c.recent.Load().version == version {
			_, readError = c.control.Refresh(ctx)
		}
		if readError == nil {
			c.hasLoaded.Store(true)
			break
		}
		wait.SleepUntil(ctx, startTime.Add(loadRetryInterval))
	}
	c.renewLeaseFromControlGroup(ctx)
	return nil
}

func (c *Client) readFromRandomVoter(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, voterLoadTimeout)
	defer cancel()
	clusterMap := c.control.Map()
	var addresses []string
	if len(clusterMap.Groups) > clustermap.ControlGroupID {
		for _, nodeID := range clusterMap.Groups[clustermap.ControlGroupID].Voters {
			if voter := clusterMap.Nodes[nodeID]; voter != nil && voter.IsUp() {
				addresses = append(addresses, voter.Address)
			}
		}
	}
	if len(addresses) == 0 {
		addresses = c.runtime.Seeds
	}
	return c.control.RefreshFrom(ctx, addresses[rand.N(len(addresses))])
}
