package clustermap

import "github.com/tessera-drive/tessera/internal/cluster/placement"

// HistoryNumberShift is the position of the history number in a map version.
const HistoryNumberShift = 32

// GetHistoryNumber returns 0 in the history that a bootstrap starts, and a higher number in each later one.
func (m *Map) GetHistoryNumber() uint64 { return m.Version >> HistoryNumberShift }

// hasRestartedAfterRestore reports whether more storage nodes are up than are down without having registered since a restore.
func (m *Map) hasRestartedAfterRestore() bool {
	upCount, unregisteredCount := 0, 0
	for _, node := range m.Nodes {
		if node.Role == RoleStorage && node.Incarnation != 0 && node.IsUp() {
			upCount++
		} else if node.Role == RoleStorage && node.Incarnation == 0 && node.State == placement.Down {
			unregisteredCount++
		}
	}
	return m.GetHistoryNumber() > 0 && upCount > unregisteredCount
}

// GetGroupEpoch returns the element of GroupEpochs for groupID, or 0.
func (m *Map) GetGroupEpoch(groupID uint32) uint64 {
	if int(groupID) >= len(m.GroupEpochs) {
		return 0
	}
	return m.GroupEpochs[groupID]
}
