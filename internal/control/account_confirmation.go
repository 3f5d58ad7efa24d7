package control

import (
	"context"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/control/controlpb"
)

// confirmationTimeout lets a node that has just lost contact with the control group receive a change by gossip.
const confirmationTimeout = gossipDelay + 3*gossipInterval

// ConfirmAccountChanges returns nil once no partition can hide this gateway's account changes from
// a gateway that serves data. Either every gateway has applied them, or every quorum of every shard
// includes a node that has them, from which gossip reaches the gateways that use the shard.
func (c *Client) ConfirmAccountChanges(ctx context.Context) error {
	clusterMap := c.Map()
	isConfirmed := c.collectConfirmations(ctx, clusterMap)
	gatewayIDs := listUnconfirmedGateways(clusterMap, isConfirmed)
	if len(gatewayIDs) == 0 {
		return nil
	}
	survey := c.RunSurvey(ctx)
	var groupIDs []int
	for groupID := GroupID + 1; groupID < len(clusterMap.Groups); groupID++ {
		// The map has only the desired voters, which the members of a partitioned shard do not follow.
		_, leader := survey.FindLeader(uint32(groupID))
		unconfirmed := slices.DeleteFunc(slices.Clone(leader.GetMembers()), func(nodeID string) bool { return isConfirmed[nodeID] })
		if leader == nil || len(unconfirmed) > min(len(clusterMap.Groups[groupID].Voters), len(leader.Members))/2 {
			groupIDs = append(groupIDs, groupID)
		}
	}
	if len(groupIDs) == 0 {
		return nil
	}
	return api.NewProblem(api.CodeUnavailable, "the change is stored, but gateways %v and the shards of groups %v have not confirmed it; "+
		"if they run in a network partition, they apply it when that ends; repeat the request to confirm it", gatewayIDs, groupIDs)
}

func listUnconfirmedGateways(clusterMap *Map, isConfirmed map[string]bool) (nodeIDs []string) {
	for _, gateway := range clusterMap.ListNodes(RoleGateway) {
		if !isConfirmed[gateway.ID] {
			nodeIDs = append(nodeIDs, gateway.ID)
		}
	}
	return nodeIDs
}

// collectConfirmations returns the set of nodes that have this node's account version. It returns early once that includes every gateway.
func (c *Client) collectConfirmations(ctx context.Context, clusterMap *Map) map[string]bool {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	position, isConfirmed := c.getPosition(), map[string]bool{c.runtime.NodeID: true}
	peers := slices.DeleteFunc(clusterMap.listAccountPeers(), func(peer *Node) bool { return !peer.IsUp() || isConfirmed[peer.ID] })
	confirmations := make(chan *controlpb.AccountConfirmation, len(peers))
	for _, peer := range peers {
		go func() {
			confirmation := &controlpb.AccountConfirmation{}
			_ = c.pool.Call(ctx, peer.Address, methodConfirmAccounts, position, confirmation) // A failure leaves node_id empty.
			confirmations <- confirmation
		}()
	}
	for range peers {
		if len(listUnconfirmedGateways(clusterMap, isConfirmed)) == 0 {
			cancel()
		}
		isConfirmed[(<-confirmations).NodeId] = true
	}
	return isConfirmed
}

// confirmAccounts answers once this node has reached position.
func (c *Client) confirmAccounts(ctx context.Context, position *controlpb.Position) (*controlpb.AccountConfirmation, error) {
	_, err := c.recentAccounts.waitUntil(ctx, func(recent recentAccounts) bool {
		return recent.historyID == position.HistoryId && recent.version >= position.GetAccountVersion()
	})
	return &controlpb.AccountConfirmation{NodeId: c.runtime.NodeID}, err
}
