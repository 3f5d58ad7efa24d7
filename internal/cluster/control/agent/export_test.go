package agent

import (
	"context"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

const RefreshTimeout = refreshTimeout

func (c *Client) GetPosition() *controlpb.Position { return c.getPosition() }

func (c *Client) SendReports(ctx context.Context) { c.sendReports(ctx) }

// ModifyMap replaces the cached map with a copy that modify has changed.
func (c *Client) ModifyMap(modify func(*clustermap.Map)) {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	modified := *c.Map()
	modify(&modified)
	c.current.Store(&modified)
}
