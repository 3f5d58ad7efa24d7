package agent

import (
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// findRegistration serves node.PeerAuthorizer from the cached map.
func (c *Client) findRegistration(nodeID string) node.Registration {
	registered := c.Map().Nodes[nodeID]
	if registered == nil {
		return node.Registration{}
	}
	return node.Registration{Role: node.Role(registered.Role), IsRemoved: registered.State == placement.Removed}
}

// NewReplicaRegistry returns the registry of a metadata node's node.PeerAuthorizer. Until a leader has sent a map, it takes
// roles from getLocalMap, so that a gateway whose certificate names none can recover a quorum. It takes no removal from there: that may be of a discarded history.
func (c *Client) NewReplicaRegistry(getLocalMap func() *clustermap.Map) func(nodeID string) node.Registration {
	return func(nodeID string) node.Registration {
		if c.Map().Version == 0 {
			if registered := getLocalMap().Nodes[nodeID]; registered != nil && registered.State != placement.Removed {
				return node.Registration{Role: node.Role(registered.Role)}
			}
		}
		return c.findRegistration(nodeID)
	}
}
