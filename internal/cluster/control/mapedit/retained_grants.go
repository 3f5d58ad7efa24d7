package control

import (
	"context"
	"maps"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

// RetainGrant adds digest to the RetainedGrants of the map. Repeated calls in one history have the effect of one.
func (c *Client) RetainGrant(ctx context.Context, digest uint64) error {
	err := c.updateMap(ctx, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_RetainedGrantDigest{RetainedGrantDigest: digest}})
	if err == nil {
		_, err = c.Refresh(ctx)
	}
	return err
}

func (d *draft) retainGrant(digest uint64) {
	retained := make(map[uint64]uint64, len(d.RetainedGrants)+1)
	maps.Copy(retained, d.RetainedGrants)
	retained[digest] = d.GetHistoryNumber() + 1
	d.RetainedGrants = retained
}
