package journal

import (
	"bytes"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

const (
	// AgeInterval is the time for which a leader must have observed the same
	// Machine.Age, on its monotonic clock, before it proposes AdvanceAge. A wrong
	// wall clock therefore cannot expire idempotency records early.
	AgeInterval = 10 * time.Minute
	// IdempotencyRetention is the minimum lifetime of an idempotency record.
	IdempotencyRetention = 7 * 24 * time.Hour

	// Records are grouped in generations, of which the last two are kept. Expiry
	// is then one range deletion and needs no index by time.
	agesPerGeneration = uint64(IdempotencyRetention / AgeInterval)
)

func (t *transaction) newIdempotencyKey(generation uint64) []byte {
	return append(newKey(prefixIdempotency, generation), t.command.IdempotencyId...)
}

// findRecordedResult returns nil if the command's idempotency key is unused.
func (t *transaction) findRecordedResult() *journalpb.Result {
	if len(t.command.IdempotencyId) == 0 {
		return nil
	}
	generation := t.shard.Age / agesPerGeneration
	record := getRecord[journalpb.IdempotencyRecord](t.state, t.newIdempotencyKey(generation))
	if record == nil && generation > 0 {
		record = getRecord[journalpb.IdempotencyRecord](t.state, t.newIdempotencyKey(generation-1))
	}
	switch {
	case record == nil:
		return nil
	case !bytes.Equal(record.RequestDigest, t.command.RequestDigest):
		reason := newRefusal(api.CodeIdempotencyKeyReused, "the idempotency key was used for a different request")
		reason.RecordedChunking, reason.IsRecorded = record.Chunking, true
		return &journalpb.Result{Refusal: reason}
	case record.Result.Refusal != nil:
		record.Result.Refusal.Detail = "this request was refused when it was first sent with this idempotency key"
		record.Result.Refusal.IsRecorded = true
	}
	return record.Result
}

// recordResult stores the outcome unless a retry of the same request may
// succeed. Recording a conflict prevents a delayed duplicate from being
// accepted after the device was told that the request was refused.
func (t *transaction) recordResult() {
	if len(t.command.IdempotencyId) == 0 {
		return
	}
	if reason := t.result.Refusal; reason != nil {
		if code := api.Code(reason.Code); code == CodeStalePins || code == CodeStaleRole || code == api.CodeMissingBlocks || code == api.CodeQuotaExceeded {
			return
		}
		// The wording may differ between releases, while the state of replicas must not.
		defer func(detail string) { reason.Detail, reason.IsRecorded = detail, true }(reason.Detail)
		reason.Detail = ""
	}
	record := &journalpb.IdempotencyRecord{RequestDigest: t.command.RequestDigest, Result: t.result, Chunking: t.command.Chunking}
	t.buffer.setRecord(t.newIdempotencyKey(t.shard.Age/agesPerGeneration), record)
}

func expireIdempotencyRecords(state kv.Writer, previousAge, age uint64) {
	if generation := age / agesPerGeneration; generation > max(1, previousAge/agesPerGeneration) {
		state.DeleteRange(newKey(prefixIdempotency), newKey(prefixIdempotency, generation-1))
	}
}
