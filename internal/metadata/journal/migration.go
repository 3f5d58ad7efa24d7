package journal

import (
	"bytes"

	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// The migration to version 4 visits every key once, in order. It adds the checksums of value_checksums.go, and indexes
// the Cherokee names of earlier versions. The first entry of version 4 runs one step, and so does each later entry without
// commands. The progress is in the shard state, so it survives restarts, snapshots and backups.
const (
	migrationVersion = 4
	// These limits keep a step to a few milliseconds. They are part of the format.
	maxMigrationStepKeys  = 1024
	maxMigrationStepBytes = 1 << 20
)

// NeedsMigrationStep reports whether the leader should propose an entry without commands.
func (m *Machine) NeedsMigrationStep() bool {
	return m.shard.FormatVersion >= migrationVersion && !m.shard.IsMigrated
}

// runMigrationStep takes the underlying state of m.checked.
func (m *Machine) runMigrationStep(state kv.ReadWriter) {
	lower := m.shard.MigrationCursor
	if len(lower) == 0 {
		lower = []byte{prefixShardState + 1}
	}
	var cursor []byte
	var linkKeys [][]byte
	keyCount, byteCount := 0, 0
	visitRange := func(lower, upper []byte) {
		for key, value := range state.Scan(lower, upper) {
			if keyCount == maxMigrationStepKeys || byteCount >= maxMigrationStepBytes {
				cursor = bytes.Clone(key)
				return
			}
			keyCount, byteCount = keyCount+1, byteCount+len(key)+len(value)
			state.Set(key, m.checked.appendChecksum(key, value))
			if isCherokeeLinkKey(key) {
				linkKeys = append(linkKeys, bytes.Clone(key))
			}
		}
	}
	if lower[0] < prefixBlockReference {
		visitRange(lower, []byte{prefixBlockReference})
		lower = []byte{prefixBlockReference + 1}
	}
	if cursor == nil {
		visitRange(lower, nil)
	}
	m.shard.MigrationCursor, m.shard.IsMigrated = cursor, cursor == nil
	for _, key := range linkKeys {
		indexEarlierSpelling(&m.buffer, key)
	}
	m.buffer.flushWrites(m.cache)
	m.buffer.retainArena()
}
