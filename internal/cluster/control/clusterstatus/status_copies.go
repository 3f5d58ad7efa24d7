package clusterstatus

import (
	"maps"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// isLive is stricter than Map.IsUp: a node whose process has just exited or lost its disk is not live,
// although the failure detector has not timed out yet.
func (s *Survey) isLive(nodeID string) bool {
	report := s.Reports[nodeID]
	return s.Map.IsUp(nodeID) && !report.GetIsDisconnected() && !report.GetStats().GetIsUnusable()
}

func (s *Survey) getLiveness(nodeID string) (domain string, isLive bool) {
	return s.Map.Nodes[nodeID].Domain, s.isLive(nodeID)
}

func (s *Survey) countPartitions() api.PartitionSummary {
	summary := api.PartitionSummary{Total: len(s.Map.Table)}
	for _, partition := range s.Map.Table {
		hasFailedMember := slices.ContainsFunc(partition.Members, func(nodeID string) bool { return !s.isLive(nodeID) })
		switch copyCount := partition.CountCopies(s.getLiveness); {
		case partition.IsHealthy(s.getLiveness):
			summary.Healthy++
		case copyCount == 0:
			summary.Critical++
			summary.Incomplete++
		case copyCount == 1:
			summary.Critical++
		case copyCount < placement.MemberCount || hasFailedMember:
			summary.Degraded++
		default:
			summary.Reconciling++
		}
		if !s.Map.IsWritable(partition, nil) {
			summary.Unwritable++
		}
	}
	return summary
}

// addCopyAlarms reports the partitions with at most one copy, and the nodes that cannot be used.
func (s *Survey) addCopyAlarms(alarms *alarmList, partitions api.PartitionSummary) {
	alarms.addIf(partitions.Critical > 0, api.AlarmLastCopy, "%d partitions have at most one complete copy", partitions.Critical)
	alarms.addIf(partitions.Incomplete > 0, api.AlarmIncomplete, "%d partitions may lack blocks that were only on these disks: %s",
		partitions.Incomplete, strings.Join(s.describeAbsentDisks(), ", "))
	for _, node := range s.Map.ListNodes(clustermap.RoleStorage) {
		alarms.addIf(node.Fault != "", api.AlarmNodeFault, "%s is %s because %s", node.ID, node.State, node.Fault)
	}
}

// describeAbsentDisks lists the unreachable and lost disks of the incomplete partitions.
func (s *Survey) describeAbsentDisks() []string {
	descriptions := make(map[string]bool)
	for _, partition := range s.Map.Table {
		if !partition.IsIncomplete(s.getLiveness) {
			continue
		}
		for _, nodeID := range partition.ListUnreachable(s.getLiveness) {
			if s.Map.Nodes[nodeID].State == placement.Removed {
				descriptions[nodeID+" (removed; import it if its disk is intact)"] = true
			} else {
				descriptions[nodeID+" (unreachable)"] = true
			}
		}
		for _, nodeID := range partition.Lost {
			descriptions[nodeID+" (disk replaced or rolled back, or copies damaged)"] = true
		}
	}
	return slices.Sorted(maps.Keys(descriptions))
}

func (s *Survey) addLossAlarms(alarms *alarmList) {
	summary := s.Map.Losses.Summary
	files := strings.Join(summary.GetFiles(), ", ")
	if summary.GetHasMoreFiles() {
		files += " and more, which `tessera fsck --quick` lists"
	}
	alarms.addIf(summary != nil, api.AlarmLostBlocks,
		"%d blocks have no valid copy; sync clients that hold the bytes upload them; affected: %s", summary.GetBlockCount(), files)
	alarms.addIf(len(s.Map.Losses.Suspects) > 0, api.AlarmUncheckedBlocks,
		"%d partitions may have lost blocks and await a check, which needs their holders", len(s.Map.Losses.Suspects))
}
