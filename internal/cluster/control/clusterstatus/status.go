package clusterstatus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/mapedit"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// DescribeCluster converts the survey to the reply of GET /v1/cluster.
func (s *Survey) DescribeCluster() api.Cluster {
	cluster := api.Cluster{
		IsStale: s.IsStale, HistoryID: s.Map.HistoryID, MapVersion: s.Map.Version, GCEpoch: s.Map.GCEpoch,
		Partitions: s.countPartitions(), Repair: s.sumRepairProgress(), Nodes: s.DescribeNodes(), Groups: []api.Group{},
		Rebalance: s.describeRebalance(), Capacity: s.describeCapacity(), Version: mapedit.NodeVersions{Map: s.Map, Reports: s.Reports}.DescribeVersion(),
	}
	cluster.Healthy = !s.IsStale && s.Map.Losses.IsEmpty() && cluster.Partitions.Total > 0 && cluster.Partitions.Healthy == cluster.Partitions.Total
	for groupID := range s.CountGroups() {
		group := s.describeGroup(groupID)
		cluster.Groups, cluster.Healthy = append(cluster.Groups, group), cluster.Healthy && group.Healthy
	}
	cluster.Sites = s.describeSites(&cluster)
	alarms := s.listSlowNodeAlarms()
	s.addDiskCheckAlarms(&alarms)
	alarms.addIf(s.Map.GetPendingRestore() != "", api.AlarmRestorePending,
		"no gateway serves until the restore of point %s has finished; if its command has ended, repeat it", s.Map.GetPendingRestore())
	cluster.Healthy = cluster.Healthy && len(alarms) == 0
	s.addGroupAlarms(&alarms, cluster.Groups)
	s.addHostAlarms(&alarms)
	s.addMissingVoterAlarms(&alarms, cluster.Groups)
	s.addStorageAlarms(&alarms, cluster.Partitions)
	s.addCapacityAlarms(&alarms)
	s.addLossAlarms(&alarms)
	s.addSiteAlarms(&alarms, &cluster)
	s.addReportedAlarms(&alarms)
	cluster.Alarms = alarms
	return cluster
}

func (s *Survey) sumRepairProgress() api.RepairProgress {
	var progress api.RepairProgress
	for nodeID, report := range s.Reports {
		if s.isLive(nodeID) {
			progress.PendingBlocks += report.Stats.GetRepairPendingBlocks()
			progress.PendingBytes += report.Stats.GetRepairPendingBytes()
			progress.BytesPerSecond += report.RepairBytesPerSecond
		}
	}
	if progress.BytesPerSecond > 0 {
		progress.RemainingSeconds = float64(progress.PendingBytes) / progress.BytesPerSecond
	}
	progress.SecondsUntilStart, progress.IsSuspended = s.estimateRepairStart()
	return progress
}

// DescribeNodes returns Nodes of DescribeCluster.
func (s *Survey) DescribeNodes() []api.Node {
	nodes, assignmentCounts := []api.Node{}, s.Map.CountAssignments()
	for _, node := range slices.Concat(s.Map.ListNodes(clustermap.RoleMetadata), s.Map.ListNodes(clustermap.RoleGateway), s.Map.ListNodes(clustermap.RoleStorage)) {
		stats := s.Reports[node.ID].GetStats()
		nodes = append(nodes, api.Node{
			ID: node.ID, Role: node.Role, Domain: node.Domain, Site: node.Site, Host: node.Host, Address: node.Address, Weight: cmp.Or(node.Weight, 1),
			State: node.State.String(), IsDraining: node.IsDraining, IsFull: node.IsFull, IsOpening: stats.GetIsOpening() && !s.Reports[node.ID].GetIsDisconnected(),
			AssignmentCount: assignmentCounts[node.ID], Version: mapedit.GetSupportedVersion(stats),
			UsedBytes: stats.GetUsedBytes(), CapacityBytes: stats.GetCapacityBytes(), BlockCount: stats.GetBlockCount(),
			SaveLatency: api.SaveLatency{SaveCount: stats.GetRecentSaveCount(), P50Milliseconds: stats.GetSaveP50Ms(), P99Milliseconds: stats.GetSaveP99Ms()},
		})
	}
	// A metadata node is drained only when the groups' actual configurations exclude it too.
	for groupID, desired := range s.Map.Groups {
		_, leader := s.FindLeader(uint32(groupID))
		for index := range s.Map.ListNodes(clustermap.RoleMetadata) {
			if node := &nodes[index]; !slices.Contains(desired.Voters, node.ID) && (leader == nil && !s.isUnused(groupID) || slices.Contains(leader.GetMembers(), node.ID)) {
				node.AssignmentCount++
			}
		}
	}
	return nodes
}

func (s *Survey) describeGroup(groupID uint32) api.Group {
	group := api.Group{ID: int(groupID), Voters: []string{}, CurrentVoters: []string{}, WaitingFor: []string{}}
	if int(groupID) < len(s.Map.Groups) {
		group.Voters = slices.Sorted(slices.Values(s.Map.Groups[groupID].Voters))
	}
	var present []string
	if host, leader := s.FindLeader(groupID); leader != nil {
		group.Leader, group.Term, group.AppliedIndex = host.NodeId, leader.Term, leader.AppliedIndex
		for _, other := range s.Hosts {
			if slices.Contains(leader.CurrentVoters, other.NodeId) && FindReplica(other, groupID).GetIsVoting() {
				group.CurrentVoters = append(group.CurrentVoters, other.NodeId)
			}
		}
		slices.Sort(group.CurrentVoters)
		present = group.CurrentVoters
		group.Healthy = slices.Equal(present, group.Voters) && len(leader.Members) == len(group.Voters) && leader.RecoveryEpoch >= s.Map.GetGroupEpoch(groupID)
	} else {
		for _, other := range s.Hosts {
			present = append(present, other.NodeId)
			group.WaitingFor = append(group.WaitingFor, FindReplica(other, groupID).GetWaitingFor()...)
		}
	}
	for _, nodeID := range group.Voters {
		if !slices.Contains(present, nodeID) && !s.isRemoved(nodeID) {
			group.WaitingFor = append(group.WaitingFor, nodeID)
		}
	}
	slices.Sort(group.WaitingFor)
	group.WaitingFor = slices.Compact(group.WaitingFor)
	s.describeShard(&group)
	return group
}

func (s *Survey) isRemoved(nodeID string) bool {
	node := s.Map.Nodes[nodeID]
	return node != nil && node.State == placement.Removed
}

// addMissingVoterAlarms reports the removed nodes that no spare metadata node has replaced.
func (s *Survey) addMissingVoterAlarms(alarms *alarmList, groups []api.Group) {
	groupCounts := map[string]int{}
	for _, group := range groups {
		for _, nodeID := range group.Voters {
			groupCounts[nodeID]++
		}
	}
	for _, nodeID := range slices.Sorted(maps.Keys(groupCounts)) {
		alarms.addIf(s.isRemoved(nodeID), api.AlarmMissingVoter,
			"%d groups lack a voter since %s was removed; start a metadata node with a new ID, in a domain that has no other voter", groupCounts[nodeID], nodeID)
	}
}

type alarmList []api.Alarm

func (a *alarmList) addIf(condition bool, kind api.AlarmKind, format string, arguments ...any) {
	if condition {
		*a = append(*a, api.Alarm{Kind: kind, Message: fmt.Sprintf(format, arguments...)})
	}
}

func (s *Survey) addGroupAlarms(alarms *alarmList, groups []api.Group) {
	var groupIDs []int
	var waitingFor []string
	for _, group := range groups {
		if group.Leader == "" && holdsData(group) {
			groupIDs, waitingFor = append(groupIDs, group.ID), append(waitingFor, group.WaitingFor...)
		}
	}
	slices.Sort(waitingFor)
	alarms.addIf(len(groupIDs) > 0, api.AlarmNoQuorum, "groups %v have no leader and wait for %s%s",
		groupIDs, cmp.Or(strings.Join(slices.Compact(waitingFor), ", "), "an election"), s.describeDestroyableNodes())
	for groupID := range s.CountGroups() {
		_, leader := s.FindLeader(groupID)
		alarms.addIf(len(leader.GetWaitingFor()) > 0, api.AlarmNoQuorum,
			"group %d refuses commits until its forced recovery has copied it to %s", groupID, strings.Join(leader.GetWaitingFor(), ", "))
	}
	for _, host := range s.Hosts {
		for _, replica := range host.Replicas {
			alarms.addIf(replica.Alarm != "", api.AlarmReplicaFault, "%s, group %d: %s", host.NodeId, replica.Group, replica.Alarm)
		}
	}
}

func (s *Survey) addStorageAlarms(alarms *alarmList, partitions api.PartitionSummary) {
	nodes := s.Map.ListNodes(clustermap.RoleStorage)
	alarms.addIf(partitions.Total == 0 && !s.IsStale, api.AlarmNoTable,
		"%d storage nodes have registered; the first table needs %d in at least %d domains",
		len(nodes), max(s.Map.ExpectedStorageNodes, placement.MemberCount), placement.MemberCount)
	alarms.addIf(s.Map.HasMassFailure(), api.AlarmMassFailure,
		"a whole domain or a third of the storage nodes is down; while %s is true, only partitions with one copy are repaired", control.SuspendOnMassFailure.Key)
	s.addCopyAlarms(alarms, partitions)
	alarms.addIf(partitions.Unwritable > 0, api.AlarmUnwritable, "%d partitions have writable nodes in fewer than %d domains",
		partitions.Unwritable, placement.MemberCount)
	alarms.addIf(s.Map.GCSuspended, api.AlarmGCSuspended, "garbage collection is suspended until %s is set to false", clustermap.GCSuspended.Key)
	for _, node := range nodes {
		alarms.addIf(node.IsFull && node.IsUp(), api.AlarmDiskFull, "%s refuses writes for lack of disk space", node.ID)
	}
}

func (s *Survey) addReportedAlarms(alarms *alarmList) {
	for _, node := range slices.Concat(s.Map.ListNodes(clustermap.RoleMetadata), s.Map.ListNodes(clustermap.RoleGateway), s.Map.ListNodes(clustermap.RoleStorage)) {
		stats := s.Reports[node.ID].GetStats()
		for _, message := range stats.GetAlarms() {
			alarms.addIf(node.IsUp() || stats.IsUnusable, api.AlarmNodeFault, "%s: %s", node.ID, message)
		}
	}
}

// addHostAlarms reports the metadata nodes whose disks hold replicas that are not in use.
func (s *Survey) addHostAlarms(alarms *alarmList) {
	for groupID := range s.CountGroups() {
		_, leader := s.FindLeader(groupID)
		alarms.addIf(leader != nil && leader.RecoveryEpoch < s.Map.GetGroupEpoch(groupID), api.AlarmNoQuorum,
			"the leader of group %d is from before a forced recovery; start that recovery's survivors, or run `tessera cluster force-recover`", groupID)
	}
	for _, host := range s.Hosts {
		alarms.addIf(host.StorageError != "" && len(host.Replicas) == 0, api.AlarmReplicaFault, "%s: %s", host.NodeId, host.StorageError)
		alarms.addIf(host.Lineage != nil && s.Map.Version > 0 && *host.Lineage != s.Map.Lineage, api.AlarmReplicaFault,
			"%s holds the data of another bootstrap or restore; if this lasts, move its data directory aside and restart it", host.NodeId)
		for _, directory := range host.DisplacedDirectories {
			alarms.addIf(true, api.AlarmReplicaFault,
				"%s keeps commits that a restore or forced recovery may have discarded in %s; delete that directory once no file is missing", host.NodeId, directory)
		}
	}
}
