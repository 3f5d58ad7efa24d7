package client

import (
	"context"
	"net/http"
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

// FinalizeUpgrade raises the cluster version to the latest one, after which no node can be rolled back. It requires an administrator,
// and is refused unless every node is up and upgraded. If a node fails meanwhile, the result's Current is below its Target,
// and the cluster completes the finalization when that node returns or is removed.
func (c *Client) FinalizeUpgrade(ctx context.Context) (api.ClusterVersionStatus, error) {
	status, err := callJSON[api.ClusterVersionStatus](ctx, c, request{method: http.MethodPost, path: clusterPath + "/finalize", isLongRunning: true}, nil)
	if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodeMethodNotAllowed {
		return status, api.NewProblem(api.CodeInvalidState, "the gateway runs an earlier release; upgrade every node first")
	}
	if err == nil {
		c.cacheClusterVersion(status.Current)
	}
	return status, err
}
