package clusterstatus

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/mapedit"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// getFill returns the used share of a node's capacity, or 0 if that is unknown.
func (s *Survey) getFill(node *clustermap.Node) float64 {
	stats := s.Reports[node.ID].GetStats()
	if !node.IsUp() || node.DiskBytes == 0 || stats.GetCapacityBytes() == 0 {
		return 0
	}
	return float64(stats.UsedBytes) / float64(stats.CapacityBytes)
}

func (s *Survey) describeCapacity() api.Capacity {
	var capacity api.Capacity
	freeBytesByDomain := map[string]uint64{}
	for _, node := range s.Map.ListNodes(clustermap.RoleStorage) {
		stats := s.Reports[node.ID].GetStats()
		if !node.IsUp() || stats == nil {
			continue
		}
		capacity.UsedBytes, capacity.CapacityBytes = capacity.UsedBytes+stats.UsedBytes, capacity.CapacityBytes+stats.CapacityBytes
		if fill := s.getFill(node); fill > capacity.FullestFill {
			capacity.FullestNode, capacity.FullestFill = node.ID, fill
		}
		if !node.IsDraining && !node.IsFull {
			freeBytesByDomain[node.Domain] += stats.CapacityBytes - min(stats.UsedBytes, stats.CapacityBytes)
		}
	}
	capacity.WritableBytes = computeWritableBytes(slices.Collect(maps.Values(freeBytesByDomain)))
	if s.GrowthBytesPerSecond > 0 {
		capacity.SecondsUntilFull = float64(capacity.WritableBytes) / s.GrowthBytesPerSecond
	}
	return capacity
}

// computeWritableBytes returns the content that fits with three copies in distinct domains. The
// largest domain takes at most one copy, so the others must hold two; the two largest leave one.
func computeWritableBytes(freeBytesByDomain []uint64) uint64 {
	if len(freeBytesByDomain) < placement.MemberCount {
		return 0
	}
	slices.SortFunc(freeBytesByDomain, func(x, y uint64) int { return cmp.Compare(y, x) })
	var remainingBytes uint64
	for _, freeBytes := range freeBytesByDomain {
		remainingBytes += freeBytes
	}
	writableBytes := remainingBytes
	for index, freeBytes := range freeBytesByDomain[:placement.MemberCount] {
		writableBytes = min(writableBytes, remainingBytes/uint64(placement.MemberCount-index))
		remainingBytes -= freeBytes
	}
	return writableBytes
}

func (s *Survey) describeRebalance() api.RebalanceProgress {
	var progress api.RebalanceProgress
	memberCounts, incomingCounts := map[string]float64{}, map[string]float64{}
	for _, partition := range s.Map.Table {
		for _, nodeID := range partition.Members {
			memberCounts[nodeID]++
		}
		if partition.IsMoving() {
			progress.MovingPartitions++
			incomingCounts[partition.Move.Target]++
		}
		if s.Map.CountUp(partition.FormerMembers) > 0 {
			progress.ReleasingPartitions++
		}
	}
	space, bytesPerSecond := mapedit.MeasureSpace(s.Map, s.Reports), 0.0
	for nodeID, incomingCount := range incomingCounts {
		missingBytes := (memberCounts[nodeID]+incomingCount)*space.PartitionBytes - space.ByNode[nodeID].AssignedBytes
		progress.PendingBytes += uint64(min(max(missingBytes, 0), incomingCount*space.PartitionBytes))
		bytesPerSecond += s.Reports[nodeID].GetRepairBytesPerSecond()
	}
	// The rate of a single receiver is near zero while it waits for a source, so only the sum is used.
	if bytesPerSecond > 0 {
		progress.RemainingSeconds = float64(progress.PendingBytes) / bytesPerSecond
	}
	return progress
}

func (s *Survey) addCapacityAlarms(alarms *alarmList) {
	alarms.addIf(s.MapError != "", api.AlarmMapChangeFailed, "the control leader could not commit a change of the cluster map: %s", s.MapError)
	var nearlyFull []string
	for _, node := range s.Map.ListNodes(clustermap.RoleStorage) {
		if !node.IsFull && s.getFill(node) > placement.NearlyFullFill {
			nearlyFull = append(nearlyFull, node.ID)
		}
	}
	alarms.addIf(len(nearlyFull) > 0, api.AlarmNearlyFull, "more than %.0f%% of the disk is used on %s; add capacity unless a rebalance relieves it",
		100*placement.NearlyFullFill, control.JoinNodeIDs(nearlyFull))

	// Placement replaces such a member in the map version that finds it, if any node can take over.
	unplacedCount, unplacedNodes := 0, map[string]bool{}
	for _, partition := range s.Map.Table {
		index := slices.IndexFunc(partition.Members, func(nodeID string) bool {
			node := s.Map.Nodes[nodeID]
			return node.State == placement.Out || node.State == placement.Removed || (node.IsDraining && !partition.IsMoving() && partition.IsReconciled())
		})
		if index >= 0 {
			unplacedCount, unplacedNodes[partition.Members[index]] = unplacedCount+1, true
		}
	}
	alarms.addIf(unplacedCount > 0, api.AlarmUnplaced, "%d partitions cannot leave %s, because no node outside their other members' domains has space; add a node",
		unplacedCount, control.JoinNodeIDs(slices.Sorted(maps.Keys(unplacedNodes))))

	drainingVoters := map[string]bool{}
	for _, group := range s.Map.Groups {
		for _, nodeID := range group.Voters {
			if node := s.Map.Nodes[nodeID]; node != nil && node.IsDraining {
				drainingVoters[nodeID] = true
			}
		}
	}
	alarms.addIf(len(drainingVoters) > 0, api.AlarmUnplaced, "groups cannot leave %s, because no metadata node outside their other voters' domains is available; start or add one",
		control.JoinNodeIDs(slices.Sorted(maps.Keys(drainingVoters))))
}
