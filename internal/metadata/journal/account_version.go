package journal

// A shard stores the account version that a gateway must have, because it includes an acknowledged revocation
// that some gateway has not confirmed. Account versions repeat in another history, so the record names its own.

func getAccountVersion(state *writeBuffer, historyID string) uint64 {
	value, _ := state.Get(newKey(prefixAccountVersion))
	if recordedID, version := cutLastInteger(value); string(recordedID) == historyID {
		return version
	}
	return 0
}

func (t *transaction) raiseAccountVersion(version uint64) {
	if version > getAccountVersion(t.state, t.command.HistoryId) {
		t.buffer.setValue(newKey(prefixAccountVersion), appendInteger([]byte(t.command.HistoryId), version))
	}
}
