package control

import (
	"crypto/rand"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

// ListGroupAddresses returns the addresses of all metadata nodes, the preferred leader of group first, or seeds if m lacks group.
func ListGroupAddresses(m *clustermap.Map, group uint32, seeds []string) []string {
	if int(group) >= len(m.Groups) {
		return seeds
	}
	var addresses []string
	for _, candidate := range m.ListNodes(clustermap.RoleMetadata) {
		if candidate.ID == m.Groups[group].PreferredLeader {
			addresses = slices.Insert(addresses, 0, candidate.Address)
		} else {
			addresses = append(addresses, candidate.Address)
		}
	}
	return addresses
}

// GenerateHistoryID returns 80 random bits as 16 characters.
func GenerateHistoryID() string { return strings.ToLower(rand.Text()[:16]) }

// HasLostDisk reports whether the sender of heartbeat lacks the disk that n records, or its recorded generation.
func HasLostDisk(n *clustermap.Node, heartbeat *controlpb.Heartbeat) bool {
	disk := heartbeat.Stats.GetDisk()
	if disk == nil || n.DiskID == 0 {
		return false
	}
	return disk.Id != n.DiskID || (heartbeat.Node.Incarnation != n.Incarnation && disk.StartGeneration <= n.DiskGeneration)
}

// GetHistoryCounters returns the counters of current that a new history must exceed.
func GetHistoryCounters(current *clustermap.Map) *controlpb.HistoryCounters {
	recoveryEpoch := slices.Max(append([]uint64{current.RecoveryEpoch}, current.GroupEpochs...))
	return &controlpb.HistoryCounters{MapVersion: current.Version, GcEpoch: current.GCEpoch, RecoveryEpoch: recoveryEpoch, ShardCount: uint32(max(current.ShardCount(), 0))}
}
