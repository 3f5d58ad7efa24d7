package clusterstatus

import (
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
)

// listSlowNodeAlarms omits nodes that are down, whose state already says so.
func (s *Survey) listSlowNodeAlarms() alarmList {
	alarms := alarmList{}
	leader, _ := s.FindLeader(control.GroupID)
	evidenceByAddress := s.Reports[leader.GetNodeId()].GetStats().GetSlowNodes()
	for _, node := range slices.Concat(s.Map.ListNodes(clustermap.RoleMetadata), s.Map.ListNodes(clustermap.RoleGateway)) {
		evidence := evidenceByAddress[node.Address]
		alarms.addIf(evidence != "" && node.IsUp(), api.AlarmSlowNode, "%s is slow or unstable: %s", node.ID, evidence)
	}
	return alarms
}
