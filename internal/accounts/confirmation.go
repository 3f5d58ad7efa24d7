package accounts

import (
	"context"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

// confirmationTimeout lets a node that has just lost contact with the control group receive a change by gossip.
const confirmationTimeout = gossipDelay + 3*gossipInterval

// ConfirmAccountChanges returns nil once no partition can hide this gateway's account changes from
// a gateway that serves data. Either every gateway has applied them, or every quorum of every shard
// includes a node that has them, from which gossip reaches the gateways that use the shard.
// The operator's token works without any quorum, so every gateway must confirm a revocation that affects it.
func (c *Client) ConfirmAccountChanges(ctx context.Context, revocation Revocation) error {
	clusterMap, position := c.control.Map(), c.GetPosition()
	isConfirmed := c.collectConfirmations(ctx, clusterMap)
	gatewayIDs := listUnconfirmedGateways(clusterMap, isConfirmed)
	if isConfirmedByAllGateways(clusterMap, isConfirmed) {
		return nil
	}
	if len(gatewayIDs) > 0 && c.cache.affectsOperator(revocation) {
		return api.NewProblem(api.CodeUnavailable, "the change is stored, but gateways %v have not confirmed it, and may accept the operator's token "+
			"for a forced recovery; start or remove them, and repeat the request to confirm it", gatewayIDs)
	}
	findLeader := c.control.SurveyLeaders(ctx)
	var groupIDs []int
	for _, shardIndex := range clusterMap.GetRoutes().ListShards() {
		groupID := clustermap.ControlGroupID + 1 + shardIndex
		// Gateways renew their leases from the voters in the map, which the members of a partitioned shard do not follow.
		leader := findLeader(uint32(groupID))
		voters, members := clusterMap.Groups[groupID].Voters, leader.GetMembers()
		unconfirmedCount := max(len(voters)-countMembersIn(voters, isConfirmed), len(members)-countMembersIn(members, isConfirmed))
		if leader == nil || unconfirmedCount > min(len(voters), len(members))/2 {
			groupIDs = append(groupIDs, groupID)
		}
	}
	if len(groupIDs) == 0 {
		groupIDs = c.raiseShardVersions(ctx, clusterMap, position)
	}
	if len(groupIDs) == 0 {
		return nil
	}
	return api.NewProblem(api.CodeUnavailable, "the change is stored, but gateways %v and the shards of groups %v have not confirmed it; "+
		"if they run in a network partition, they apply it when that ends; repeat the request to confirm it", gatewayIDs, groupIDs)
}

// isConfirmedByAllGateways is false once a gateway has been removed: it may still run in a partition whose shards do not know of that.
func isConfirmedByAllGateways(clusterMap *clustermap.Map, isConfirmed map[string]bool) bool {
	for _, member := range clusterMap.Nodes {
		if member.Role == clustermap.RoleGateway && !isConfirmed[member.ID] {
			return false
		}
	}
	return true
}

func listUnconfirmedGateways(clusterMap *clustermap.Map, isConfirmed map[string]bool) (nodeIDs []string) {
	for _, gateway := range clusterMap.ListNodes(clustermap.RoleGateway) {
		if !isConfirmed[gateway.ID] {
			nodeIDs = append(nodeIDs, gateway.ID)
		}
	}
	return nodeIDs
}

// collectConfirmations returns the set of nodes that have this node's account version. It returns early once that includes every gateway.
func (c *Client) collectConfirmations(ctx context.Context, clusterMap *clustermap.Map) map[string]bool {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	position, isConfirmed := c.GetPosition(), map[string]bool{c.runtime.NodeID: true}
	peers := slices.DeleteFunc(listAccountPeers(clusterMap), func(peer *clustermap.Node) bool { return !peer.IsUp() || isConfirmed[peer.ID] })
	confirmations := make(chan *controlpb.AccountConfirmation, len(peers))
	for _, peer := range peers {
		go func() {
			confirmation := &controlpb.AccountConfirmation{}
			_ = c.pool.Call(ctx, peer.Address, methodConfirmAccounts, position, confirmation) // A failure leaves node_id empty.
			confirmations <- confirmation
		}()
	}
	for range peers {
		if isConfirmedByAllGateways(clusterMap, isConfirmed) {
			cancel()
		}
		isConfirmed[(<-confirmations).NodeId] = true
	}
	return isConfirmed
}

// confirmAccounts answers once this node has reached position.
func (c *Client) confirmAccounts(ctx context.Context, position *controlpb.Position) (*controlpb.AccountConfirmation, error) {
	_, err := c.recent.WaitUntil(ctx, func(recent recentAccounts) bool {
		return recent.historyID == position.HistoryId && recent.version >= position.GetAccountVersion()
	})
	return &controlpb.AccountConfirmation{NodeId: c.runtime.NodeID}, err
}
