package clusterstatus

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// CheckGroupsCanReplace fails if nodeID may be a member of a group that has no leader to replace it. A removed metadata node can never start again.
func (s *Survey) CheckGroupsCanReplace(nodeID string) error {
	if node := s.Map.Nodes[nodeID]; node == nil || node.Role != clustermap.RoleMetadata || s.isRemoved(nodeID) {
		return nil
	}
	var groupIDs []int
	for groupID, desired := range s.Map.Groups {
		var members []string
		for _, host := range s.Hosts {
			replica := FindReplica(host, uint32(groupID))
			members = slices.Concat(members, replica.GetMembers(), replica.GetWaitingFor())
		}
		if _, leader := s.FindLeader(uint32(groupID)); leader == nil && !s.isUnused(groupID) && !s.isUnformedChild(groupID) && (len(members) == 0 || slices.Contains(members, nodeID) || slices.Contains(desired.Voters, nodeID)) {
			groupIDs = append(groupIDs, groupID)
		}
	}
	if len(groupIDs) > 0 {
		return rpc.Errorf(rpc.FailedPrecondition, "groups %v have no leader and may need node %q; start it, or restore their quorum "+
			"with --destroyed or `tessera cluster force-recover`, or force the removal", groupIDs, nodeID)
	}
	return nil
}

// HasHeartbeat reports whether the control leader has a heartbeat of nodeID from its term, and has seen no disconnection since.
func (s *Survey) HasHeartbeat(nodeID string) bool {
	return s.Reports[nodeID].GetStats() != nil && !s.Reports[nodeID].IsDisconnected
}

// describeDestroyableNodes returns the clause of the no_quorum alarm that names the commands which would end a wait.
func (s *Survey) describeDestroyableNodes() string {
	var clauses []string
	for _, host := range s.Hosts {
		for _, replica := range host.Replicas {
			if nodeID := replica.DestroyableNode; nodeID != "" {
				clauses = append(clauses, fmt.Sprintf("; if %s will not return, run `tessera node remove %[1]s --destroyed --yes`", nodeID))
			}
		}
	}
	slices.Sort(clauses)
	return strings.Join(slices.Compact(clauses), "")
}
