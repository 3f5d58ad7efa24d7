// Package audit moves audit records from the outboxes of the shards to the control group's audit log, and has their revocations copied.
//
// Each action appears there exactly once, with any number of concurrent or interrupted relays:
//
//  1. A shard writes a record in the transaction of its action, and none for a repeated idempotency key.
//  2. A relay deletes a record only after the control group has committed its event, and its revocation has all its copies.
//  3. The control group skips an event whose ID it has stored.
//
// journal/audit-outbox.md has the alternatives.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/accounts/revocations"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const (
	flushInterval = time.Second
	// flushTimeout exceeds the duration of an election.
	flushTimeout = 5 * time.Second
)

var (
	// ErrNotCopied is returned by FlushOutbox if a restore could still undo one of the actions.
	ErrNotCopied = errors.New("the revocations of the outbox were not copied")
	errFewCopies = errors.New("the revocations of the outbox have too few copies on storage nodes")
)

// Copier is the part of revocations.Copier that a Relay uses.
type Copier interface {
	CopyGrants(ctx context.Context, grants []accounts.Grant) (isDurable bool, err error)
}

// Log is the part of accounts.Client that a Relay uses.
type Log interface {
	AppendAuditEvents(ctx context.Context, events []*accounts.AuditEvent) error
}

// Relay moves records from Shards to Log. It has no state of its own.
type Relay struct {
	Shards *shard.Client
	Log    Log
	Copier Copier
}

// RunPeriodically flushes the outbox of each shard for which isLeader reports true, until ctx ends.
func (r Relay) RunPeriodically(ctx context.Context, logger *slog.Logger, isLeader func(shardIndex int) bool) {
	for wait.Sleep(ctx, flushInterval) == nil {
		for _, shardIndex := range r.Shards.GetRoutes().ListShards() {
			if !isLeader(shardIndex) {
				continue
			}
			if err := r.FlushOutbox(ctx, shardIndex); err != nil && ctx.Err() == nil {
				logger.Warn("audit outbox was not flushed; retrying", "shard", shardIndex, "error", err)
			}
		}
	}
}

// FlushOutbox returns nil once the audit log has every action that the shard accepted before the call.
// It returns within flushTimeout. Unless the error is an ErrNotCopied, each revocation among those actions has a copy.
func (r Relay) FlushOutbox(ctx context.Context, shardIndex int) error {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	// All revocations are copied first, because that does not need the control group.
	oldest, hasMore, isDurable, err := r.copyRevocations(ctx, shardIndex, nil)
	for records, hasNext := oldest, hasMore && r.Shards.GetClusterVersion() >= 4; err == nil && hasNext; {
		records, hasNext, _, err = r.copyRevocations(ctx, shardIndex, records[len(records)-1])
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrNotCopied, err)
	}
	for len(oldest) > 0 {
		events := make([]*accounts.AuditEvent, len(oldest))
		for index, record := range oldest {
			events[index] = convertRecord(record)
		}
		if appendError := r.Log.AppendAuditEvents(ctx, events); appendError != nil {
			return errors.Join(err, fmt.Errorf("append %d events to the audit log: %w", len(events), appendError))
		}
		if err != nil || !isDurable {
			return cmp.Or(err, errFewCopies)
		}
		if err := r.Shards.DeleteAuditRecords(ctx, shardIndex, oldest); err != nil || !hasMore {
			return err
		}
		oldest, hasMore, isDurable, err = r.copyRevocations(ctx, shardIndex, nil)
	}
	return err
}

// copyRevocations returns the page of records that follows after, which may be nil, and the result of Copier.CopyGrants for it.
func (r Relay) copyRevocations(ctx context.Context, shardIndex int, after *journalpb.AuditRecord) (records []*journalpb.AuditRecord, hasMore, isDurable bool, err error) {
	records, hasMore, err = r.Shards.ListAuditRecords(ctx, shardIndex, after)
	var grants []accounts.Grant
	for _, record := range records {
		if record.Revocation != nil {
			grants = append(grants, revocations.ConvertShardRevocation(record.Command.Namespace, record.Revocation))
		}
	}
	if isDurable = true; len(grants) > 0 {
		isDurable, err = r.Copier.CopyGrants(ctx, grants)
	}
	return records, hasMore, isDurable, err
}

// convertRecord runs outside the state machine, so the text of events may differ between releases.
func convertRecord(record *journalpb.AuditRecord) *accounts.AuditEvent {
	command := record.Command
	event := &accounts.AuditEvent{
		Id: record.Id, UnixMs: time.Unix(0, record.TimeUnixNano).UnixMilli(),
		User: command.User, DeviceId: command.Device, Target: api.NamespaceID(command.Namespace).String(),
	}
	switch action := command.Action.(type) {
	case *journalpb.Command_SetMember:
		describeMemberChange(event, action.SetMember, record.Result)
	case *journalpb.Command_ExpireMember:
		event.Action, event.Detail = "namespace.unshare", describePrincipal(action.ExpireMember, "")+" expired"
	case *journalpb.Command_UpdateNamespace:
		event.Action, event.Detail = describeUpdate(action.UpdateNamespace, record.Result.PreviousName)
	case *journalpb.Command_PurgeSuperseded:
		event.Action, event.Detail = "file.purge_superseded", describeSupersededPurge(record)
	case *journalpb.Command_ReleaseLock:
		event.Action, event.Detail = "lock.break", "held by "+record.Result.Lock.User
		event.Target += ":" + action.ReleaseLock.Path
	case *journalpb.Command_Purge:
		event.Action, event.Detail = "file.purge", "file ID "+api.FileID(record.Result.FileIds[0]).String()
		if command.User == "" {
			event.Detail += " repeated in a new history"
		}
		event.Target += ":" + cmp.Or(action.Purge.Path, record.Result.Path)
	}
	return event
}
