package control

import (
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

// listSlowNodeAlarms omits nodes that are down, whose state already says so.
func (s *Survey) listSlowNodeAlarms() alarmList {
	alarms := alarmList{}
	leader, _ := s.FindLeader(GroupID)
	evidenceByAddress := s.reports[leader.GetNodeId()].GetStats().GetSlowNodes()
	for _, node := range slices.Concat(s.Map.ListNodes(clustermap.RoleMetadata), s.Map.ListNodes(clustermap.RoleGateway)) {
		evidence := evidenceByAddress[node.Address]
		alarms.addIf(evidence != "" && node.IsUp(), api.AlarmSlowNode, "%s is slow or unstable: %s", node.ID, evidence)
	}
	return alarms
}
