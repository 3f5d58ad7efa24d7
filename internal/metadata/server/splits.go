package server

import (
	"context"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
)

// childBootstrapInterval is the period at which a node looks for the child groups that it has to create.
const childBootstrapInterval = 100 * time.Millisecond

// bootstrapChildrenPeriodically creates this node's replicas of the children that are not routed yet, until ctx ends. That
// includes the child of an abandoned split, which elects no leader until each of its initial voters has answered.
// All nodes create a group with its initial voters, even if the map has moved it since, so they agree on the first membership.
func (s *server) bootstrapChildrenPeriodically(ctx context.Context) error {
	isCreated := map[multiraft.GroupID]bool{}
	for wait.Sleep(ctx, childBootstrapInterval) == nil {
		current := s.controlClient.Map()
		routes := current.GetRoutes()
		for shardIndex := routes.BaseCount; shardIndex < current.ShardCount(); shardIndex++ {
			id := multiraft.GroupID(shardIndex + 1)
			voters := current.Groups[id].InitialVoters
			if !slices.Contains(voters, s.runtime.NodeID) || isCreated[id] || routes.IsRouted(shardIndex) {
				continue
			}
			placement := multiraft.Placement{PreferredLeader: current.Groups[id].PreferredLeader}
			for _, nodeID := range voters {
				placement.Nodes = append(placement.Nodes, multiraft.Peer{NodeID: nodeID, Address: getAddress(current, nodeID)})
			}
			// It has no effect on a group that the node knows. A failure of the storage raises its own alarm, and the next round repeats the call.
			if isCreated[id] = s.host.Bootstrap(ctx, multiraft.Lineage(current.Lineage), map[multiraft.GroupID]multiraft.Placement{id: placement}) == nil; isCreated[id] {
				s.host.SetPlacement(id, listPlacements(s.controlClient.Map())[id])
			}
		}
	}
	return nil
}

// getAddress returns "" for a node that the map does not have.
func getAddress(current *clustermap.Map, nodeID string) string {
	if member := current.Nodes[nodeID]; member != nil {
		return member.Address
	}
	return ""
}

// newSplitNetwork has its own connections, so that the chunks of a split delay no other request.
func (s *server) newSplitNetwork() shard.SplitNetwork {
	pool := s.runtime.NewPool()
	client := shard.NewClient(pool, s.controlClient.Router(), func() shard.Cluster {
		return shard.Cluster{Version: s.controlClient.Map().GetClusterVersion()}
	})
	return shard.SplitNetwork{Client: client, Pool: pool, ListVoterAddresses: s.listVoterAddresses}
}

func (s *server) listVoterAddresses(shardIndex int) (addresses []string) {
	if current := s.controlClient.Map(); shardIndex < current.ShardCount() {
		for _, nodeID := range current.Groups[shardIndex+1].Voters {
			addresses = append(addresses, getAddress(current, nodeID))
		}
	}
	return addresses
}
