package server

import (
	"context"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/route/routepb"
)

// controlReplica implements leader.Replica by giving the errors of a group their RPC codes.
type controlReplica struct{ *multiraft.Group }

func (r controlReplica) Propose(ctx context.Context, command []byte) (any, error) {
	result, err := r.Group.Propose(ctx, command)
	return result, multiraft.ToRPCError(err)
}

func (r controlReplica) ReadIndex(ctx context.Context) error {
	return multiraft.ToRPCError(r.Group.ReadIndex(ctx))
}

func (r controlReplica) View(read func(kv.Reader) error) error {
	return multiraft.ToRPCError(r.Group.View(read))
}

// updatePlacements passes the lineage and the changed groups of the map to the Raft host.
func (s *server) updatePlacements(previous, current *clustermap.Map) {
	// A forced recovery of displaced replicas keeps their lineage, and starts a later history than the restore's.
	s.host.FollowLineage(multiraft.Lineage(current.Lineage), func() bool {
		return current.GetHistoryNumber() < s.controlService.LocalMap().GetHistoryNumber()
	}, current.AncestorLineages...)
	previousPlacements := listPlacements(previous)
	for groupID, after := range listPlacements(current) {
		if groupID >= len(previousPlacements) || !previousPlacements[groupID].Equal(after) {
			s.host.SetPlacement(multiraft.GroupID(groupID), after)
		}
	}
}

// listPlacements returns the placement of each group. Its spares are the available nodes outside its voters' domains.
func listPlacements(clusterMap *clustermap.Map) []multiraft.Placement {
	sites := map[string]string{}
	var available []*clustermap.Node
	for _, member := range clusterMap.ListPlacementNodes(clustermap.RoleMetadata) {
		if member.Site == "" {
			continue
		}
		if sites[member.ID] = member.Site; member.IsUp() && !member.IsFull && !member.IsDraining {
			available = append(available, clusterMap.Nodes[member.ID])
		}
	}
	placements := make([]multiraft.Placement, len(clusterMap.Groups))
	for groupID, group := range clusterMap.Groups {
		placement := multiraft.Placement{PreferredLeader: group.PreferredLeader, Sites: sites}
		for _, nodeID := range omitDestroyedVoter(clusterMap, group.Voters) {
			placement.Nodes = append(placement.Nodes, multiraft.Peer{NodeID: nodeID, Address: clusterMap.Nodes[nodeID].Address})
		}
		for _, spare := range available {
			if !slices.ContainsFunc(group.Voters, func(nodeID string) bool { return clusterMap.Nodes[nodeID].Domain == spare.Domain }) {
				placement.Spares = append(placement.Spares, multiraft.Peer{NodeID: spare.ID, Address: spare.Address})
			}
		}
		placements[groupID] = placement
	}
	return placements
}

// omitDestroyedVoter omits one voter that was removed without a replacement, for which a restart of the others would wait.
// It does so only from an odd number, so a commit needs as many voters as before.
func omitDestroyedVoter(clusterMap *clustermap.Map, voters []string) []string {
	index := slices.IndexFunc(voters, func(nodeID string) bool { return clusterMap.Nodes[nodeID].State == placement.Removed })
	if index < 0 || len(voters) < 3 || len(voters)%2 == 0 {
		return voters
	}
	return slices.Delete(slices.Clone(voters), index, index+1)
}

func (s *server) listLeaders() *routepb.LeaderList {
	var leaders []*routepb.Leader
	for _, status := range s.host.ListStatuses() {
		if status.Leader.Address != "" {
			leaders = append(leaders, &routepb.Leader{Group: uint32(status.Group), Term: status.Term, Address: status.Leader.Address})
		}
	}
	return &routepb.LeaderList{Leaders: leaders, PeerAddresses: s.host.ListPeerAddresses()}
}

func (s *server) getHostStatus(context.Context, *controlpb.Empty) (*controlpb.HostStatus, error) {
	storage := s.host.GetStorageStatus()
	host := &controlpb.HostStatus{
		NodeId: s.runtime.NodeID, Address: s.runtime.Address, MapVersion: s.controlService.LocalMap().Version, SupportedVersion: api.LatestClusterVersion,
		StorageError: storage.Failure, IsOpening: !storage.IsOpen, Lineage: s.host.GetLineage(), DisplacedDirectories: s.host.ListDisplacedDirectories(),
	}
	for _, status := range s.host.ListStatuses() {
		replica := &controlpb.ReplicaStatus{
			Group: uint32(status.Group), Role: string(status.Role), Term: status.Term, AppliedIndex: status.AppliedIndex,
			WaitingFor: status.WaitingFor, DestroyableNode: status.DestroyableNode, Alarm: status.Alarm, RecoveryEpoch: status.RecoveryEpoch,
			IsVoting:          status.Role == multiraft.RoleLeader || status.Role == multiraft.RoleFollower,
			HistoryMapVersion: s.shardService.GetHistoryMapVersion(status.Group, status.RecoveryEpoch),
		}
		for _, member := range status.Members {
			replica.Members = append(replica.Members, member.NodeID)
			if member.IsVoter {
				replica.VoterCount++
			}
			if member.IsVoter && member.IsCurrent {
				replica.CurrentVoters = append(replica.CurrentVoters, member.NodeID)
			}
		}
		host.Replicas = append(host.Replicas, replica)
	}
	host.PeerAddresses = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.host.ListPeerAddresses(), s.runtime.Seeds))))
	return host, nil
}
