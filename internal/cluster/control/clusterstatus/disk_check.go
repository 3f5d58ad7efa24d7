package clusterstatus

import (
	"context"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

// confirmHealth compares the disks with s.Map before s may report health or the survival of a site's loss, because heartbeats describe the past.
func (s *Survey) confirmHealth(ctx context.Context, reader *hostReader) {
	if cluster := s.DescribeCluster(); !cluster.Healthy && !slices.ContainsFunc(cluster.Sites, func(site api.Site) bool { return site.SurvivesLoss }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, control.DiskCheckTimeout+control.SurveyTimeout)
	defer cancel()
	var checks controlpb.DiskChecks
	host, _ := s.FindLeader(control.GroupID)
	_ = reader.callHost(ctx, host, control.MethodCheckDisks, &controlpb.Empty{}, &checks) // After an error no disk is confirmed.
	assignmentCounts := s.Map.CountAssignments()
	for _, node := range s.Map.ListNodes(clustermap.RoleStorage) {
		switch check := checks.ByNode[node.ID]; {
		case !node.IsUp() || assignmentCounts[node.ID] == 0:
		case check == nil:
			s.unconfirmedDisks = append(s.unconfirmedDisks, node.ID)
		case check.HasUnrecordedLoss || check.DiskId != node.DiskID:
			s.damagedDisks = append(s.damagedDisks, node.ID)
		}
	}
}

func (s *Survey) addDiskCheckAlarms(alarms *alarmList) {
	alarms.addIf(len(s.damagedDisks) > 0, api.AlarmNodeFault, "%s: copies, segment files or the data directory have just been lost", strings.Join(s.damagedDisks, ", "))
	alarms.addIf(len(s.unconfirmedDisks) > 0, api.AlarmNodeFault,
		"%s: no confirmation of the segment files within %v", strings.Join(s.unconfirmedDisks, ", "), control.DiskCheckTimeout)
}
