package client

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/api"
)

// clusterVersionLifetime bounds the age of a cached version. A finalization raises the version, and a restore may lower it.
const clusterVersionLifetime = time.Minute

type cachedClusterVersion struct {
	version  uint32
	readTime time.Time
}

// GetClusterVersion returns the cluster version as of the last minute, which is at least api.BaseClusterVersion.
// Check it before sending a field of a later version, because a gateway of an earlier release ignores that field.
func (c *Client) GetClusterVersion(ctx context.Context) (uint32, error) {
	if cached := c.clusterVersion.Load(); cached != nil && time.Since(cached.readTime) < clusterVersionLifetime {
		return cached.version, nil
	}
	identity, err := c.GetIdentity(ctx)
	return max(identity.ClusterVersion, api.BaseClusterVersion), err
}

func (c *Client) cacheClusterVersion(version uint32) {
	c.clusterVersion.Store(&cachedClusterVersion{version: max(version, api.BaseClusterVersion), readTime: time.Now()})
}
