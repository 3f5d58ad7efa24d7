package server

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/metadata/server/metadatapb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// An attempt that resumes the lineage of another bootstrap or restore must plan the same voters.
// Otherwise the replicas of one group would start with different memberships.

const otherPlanAdvice = "repeat that command with its --seeds, or empty the data directories of all metadata nodes"

// checkCreatedGroups fails if a replica on hosts has a member that planned does not give its group.
func checkCreatedGroups(hosts []*controlpb.HostStatus, planned []clustermap.Group) error {
	for _, host := range hosts {
		for _, replica := range host.Replicas {
			if slices.ContainsFunc(replica.Members, func(nodeID string) bool {
				return int(replica.Group) >= len(planned) || !slices.Contains(planned[replica.Group].Voters, nodeID)
			}) {
				return fmt.Errorf("another bootstrap or restore has created group %d on nodes %v; %s", replica.Group, replica.Members, otherPlanAdvice)
			}
		}
	}
	return nil
}

// requestedVoters decides between concurrent attempts whose groups do not exist yet. Its zero value is empty.
type requestedVoters struct {
	byGroup sync.Map // From the lineage and the group ID to the formatted node IDs.
}

// reserveGroups fails if an earlier request of the same lineage had other voters for a group.
func (r *requestedVoters) reserveGroups(request *metadatapb.CreateGroupsRequest) error {
	for groupID, placement := range request.Groups {
		var nodeIDs []string
		for _, peer := range placement.Nodes {
			nodeIDs = append(nodeIDs, peer.NodeId)
		}
		voters := fmt.Sprint(nodeIDs)
		if reserved, _ := r.byGroup.LoadOrStore([2]uint64{request.Lineage, uint64(groupID)}, voters); reserved != voters {
			return rpc.Errorf(rpc.FailedPrecondition, "another bootstrap or restore has planned group %d on nodes %v; %s", groupID, reserved, otherPlanAdvice)
		}
	}
	return nil
}
