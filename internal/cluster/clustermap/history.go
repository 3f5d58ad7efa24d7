package clustermap

// HistoryNumberShift is the position of the history number in a map version.
const HistoryNumberShift = 32

// GetHistoryNumber returns 0 in the history that a bootstrap starts, and a higher number in each later one.
func (m *Map) GetHistoryNumber() uint64 { return m.Version >> HistoryNumberShift }

// GetGroupEpoch returns the element of GroupEpochs for groupID, or 0.
func (m *Map) GetGroupEpoch(groupID uint32) uint64 {
	if int(groupID) >= len(m.GroupEpochs) {
		return 0
	}
	return m.GroupEpochs[groupID]
}
