package journal

import (
	"bytes"
	"slices"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// maxListedAuditRecords keeps the events of one listing, which may each have a path of the maximum length, within one Raft entry.
const maxListedAuditRecords = 256

// isAudited reports whether the accepted command belongs in the audit log.
func (t *transaction) isAudited() bool {
	switch t.command.Action.(type) {
	case *journalpb.Command_SetMember, *journalpb.Command_Purge, *journalpb.Command_PurgeSuperseded, *journalpb.Command_UpdateNamespace:
		return !t.isRepeatedPurge && (!t.isRedundantRemoval || !t.command.GetSetMember().GetOmitsRedundantAudit())
	case *journalpb.Command_ExpireMember:
		return !t.isRedundantRemoval
	case *journalpb.Command_ReleaseLock:
		return t.result.Lock != nil && t.result.Lock.User != t.command.User
	}
	return false
}

// storeAuditRecord adds the command to the shard's outbox, which package audit empties. The record
// number repeats in other shards and after a restore or a forced recovery, so the ID has two more parts.
func (t *transaction) storeAuditRecord() {
	number := t.shard.WrittenAuditCount
	id := slices.Concat(appendInteger(nil, number), appendInteger(nil, uint64(t.leaderTime)), t.command.IdempotencyId)
	t.buffer.setRecord(newKey(prefixAuditRecord, number), &journalpb.AuditRecord{Id: id, TimeUnixNano: t.leaderTime, Command: t.command, Result: t.result, Revocation: t.revocation})
	t.shard.WrittenAuditCount++
}

func (t *transaction) deleteAuditRecords(ids [][]byte) {
	for _, id := range ids {
		key := newKey(prefixAuditRecord, t.shard.DeletedAuditCount)
		if oldest := getRecord[journalpb.AuditRecord](t.state, key); oldest != nil && bytes.Equal(oldest.Id, id) {
			t.buffer.deleteKey(key)
			t.shard.DeletedAuditCount++
		}
	}
}

// listAuditRecords omits the records with a number below firstNumber. It uses point lookups, because a scan would visit
// the tombstone of every deleted record.
func listAuditRecords(state *writeBuffer, firstNumber uint64) (records []*journalpb.AuditRecord, hasMore bool) {
	shard := getShardState(state)
	firstNumber = min(max(firstNumber, shard.DeletedAuditCount), shard.WrittenAuditCount)
	pendingCount := shard.WrittenAuditCount - firstNumber
	for offset := range min(pendingCount, maxListedAuditRecords) {
		records = append(records, getRecord[journalpb.AuditRecord](state, newKey(prefixAuditRecord, firstNumber+offset)))
	}
	return records, pendingCount > maxListedAuditRecords
}
