package accounts

import (
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// RetentionPeriod is how long receipts, IDs of audit events, revoked devices and expired sessions are kept.
	// It exceeds the 7 days for which an idempotency key is valid.
	RetentionPeriod = 8 * 24 * time.Hour
	// maxDeletionsPerRecord exceeds the number of keys that one command or audit event schedules for deletion.
	maxDeletionsPerRecord = 8
	// maxAuditEvents is the length of the audit log: more than 8 months at 40,000 events per day.
	maxAuditEvents = 10_000_000
)

// ScheduleDeletion makes DeleteExpiredKeys delete key one RetentionPeriod after unixMs.
func ScheduleDeletion(batch kv.Writer, key string, unixMs int64) {
	batch.Set([]byte(records.FormatNumberKey(prefixDeletion, uint64(unixMs+RetentionPeriod.Milliseconds()))+key), nil)
}

// DeleteExpiredKeys deletes a bounded number of the keys that are due at the time of command.
func DeleteExpiredKeys(batch kv.ReadWriter, command *controlpb.Command) {
	end := records.FormatNumberKey(prefixDeletion, uint64(max(command.UnixMs, 0)))
	var entries [][]byte
	for entry := range batch.Scan([]byte(prefixDeletion), []byte(end)) {
		if entries = append(entries, slices.Clone(entry)); len(entries) == maxDeletionsPerRecord*(1+len(command.AuditEvents)) {
			break
		}
	}
	for _, entry := range entries {
		recordDeletedRevocation(batch, string(entry[len(end):]))
		batch.Delete(entry)
		batch.Delete(entry[len(end):])
	}
}

// recordDeletedRevocation advances keyDeletedVersion if key, which is about to be deleted, holds the revocation of a device.
// A session does not count, because a gateway that misses its revocation still refuses it after its expiry.
func recordDeletedRevocation(batch kv.ReadWriter, key string) {
	if !strings.HasPrefix(key, prefixChange) {
		return
	}
	if device := records.Read[controlpb.AccountChange](batch, key).GetDevice(); device != nil && device.ExpiresUnixMs == 0 {
		records.WriteCounter(batch, keyDeletedVersion, max(device.ChangedAt, records.ReadCounter(batch, keyDeletedVersion)))
	}
}

// dailyLimit bounds the rate at which one account adds records and audit events.
type dailyLimit struct {
	// kind is part of the key.
	kind     string
	maxCount uint64
}

// countDailyUse counts one use by the account that scope names, unless that exceeds limit on the command's day (UTC).
func (w *accountWriter) countDailyUse(limit dailyLimit, scope string) error {
	if w.isVersion1 {
		return nil
	}
	key, day := prefixDailyUsage+limit.kind+"/"+scope, w.unixMs/(24*time.Hour).Milliseconds()
	usage := records.Read[controlpb.DailyUsage](w.batch, key)
	if usage.GetDay() != day || usage == nil {
		usage = &controlpb.DailyUsage{Day: day}
	}
	if usage.Count >= limit.maxCount {
		return rpc.Errorf(rpc.FailedPrecondition, "%q has reached the limit of %d %s per day; try again after 00:00 UTC", scope, limit.maxCount, limit.kind)
	}
	usage.Count++
	records.Write(w.batch, key, usage)
	return nil
}
