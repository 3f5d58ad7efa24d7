package audit

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardtest"
)

var (
	actionTime = time.UnixMilli(1_800_000_000_000)
	ownerScope = shard.Scope{Namespace: 7, User: "ada", Device: "laptop"}
)

// recordingLog retains every event that it receives, and returns err.
type recordingLog struct {
	events []*accounts.AuditEvent
	err    error
}

func (l *recordingLog) AppendAuditEvents(_ context.Context, events []*accounts.AuditEvent) error {
	l.events = append(l.events, events...)
	return l.err
}

// recordingCopier retains every grant that it receives, and returns isDurable and err.
type recordingCopier struct {
	grants    []accounts.Grant
	isDurable bool
	err       error
}

func (c *recordingCopier) CopyGrants(_ context.Context, grants []accounts.Grant) (bool, error) {
	c.grants = append(c.grants, grants...)
	return c.isDurable, c.err
}

func newRelay(t *testing.T) (Relay, *recordingLog) {
	shards, log := shardtest.NewClient(1, func() time.Time { return actionTime }), &recordingLog{}
	_, err := shards.CreateNamespace(t.Context(), ownerScope, "project")
	require.NoError(t, err)
	return Relay{Shards: shards, Log: log, Copier: &recordingCopier{isDurable: true}}, log
}

func TestUnconfirmedEventIsResentWithTheSameID(t *testing.T) {
	relay, log := newRelay(t)
	require.NoError(t, relay.Shards.SetMember(t.Context(), ownerScope, "bo", api.RoleViewer))
	log.err = errors.New("the reply was lost")
	require.ErrorIs(t, relay.FlushOutbox(t.Context(), 0), log.err)
	log.err = nil
	for range 2 {
		require.NoError(t, relay.FlushOutbox(t.Context(), 0))
	}
	expected := &accounts.AuditEvent{
		Id: log.events[0].Id, UnixMs: actionTime.UnixMilli(), User: "ada", DeviceId: "laptop",
		Action: "namespace.share", Target: ownerScope.Namespace.String(), Detail: "bo as viewer",
	}
	require.Equal(t, []*accounts.AuditEvent{expected, expected}, log.events)
}

func TestRefusedAndRepeatedCommandsAddNoEvent(t *testing.T) {
	relay, log := newRelay(t)
	require.Equal(t, api.CodeInvalidState, api.GetCode(relay.Shards.RemoveMember(t.Context(), ownerScope, "ada")))
	retriedScope := ownerScope
	retriedScope.IdempotencyKey = "key"
	for range 2 {
		require.NoError(t, relay.Shards.SetMember(t.Context(), retriedScope, "bo", api.RoleViewer))
		require.NoError(t, relay.FlushOutbox(t.Context(), 0))
	}
	require.Len(t, log.events, 1)
}

func TestBacklogOfSeveralPagesIsRelayedInOrder(t *testing.T) {
	const actionCount = 600
	relay, log := newRelay(t)
	for index := range actionCount {
		require.NoError(t, relay.Shards.SetMember(t.Context(), ownerScope, fmt.Sprint(index), api.RoleViewer))
	}
	require.NoError(t, relay.FlushOutbox(t.Context(), 0))
	require.Len(t, log.events, actionCount)
	for index, event := range log.events {
		require.Equal(t, fmt.Sprint(index, " as viewer"), event.Detail)
	}
}

// The second shard has the record number and the time of the first, as it may after a forced recovery.
func TestDelayedDeletionKeepsRecordOfAnotherHistory(t *testing.T) {
	original, _ := newRelay(t)
	recovered, log := newRelay(t)
	for _, relay := range []Relay{original, recovered} {
		require.NoError(t, relay.Shards.SetMember(t.Context(), ownerScope, "bo", api.RoleViewer))
	}
	records, _, err := original.Shards.ListAuditRecords(t.Context(), 0, nil)
	require.NoError(t, err)
	require.NoError(t, recovered.Shards.DeleteAuditRecords(t.Context(), 0, records))
	require.NoError(t, recovered.FlushOutbox(t.Context(), 0))
	require.Len(t, log.events, 1)
	require.NotEqual(t, records[0].Id, log.events[0].Id)
}

func TestRevocationsAreCopiedWithoutTheControlGroupAndKeptUntilTheyAreDurable(t *testing.T) {
	const removalCount = 200 // The outbox has two pages.
	relay, log := newRelay(t)
	for index := range removalCount {
		require.NoError(t, relay.Shards.SetMember(t.Context(), ownerScope, fmt.Sprint("user", index), api.RoleViewer))
		require.NoError(t, relay.Shards.RemoveMember(t.Context(), ownerScope, fmt.Sprint("user", index)))
	}
	relay.Copier = &recordingCopier{err: errors.New("no holder answers")}
	require.ErrorIs(t, relay.FlushOutbox(t.Context(), 0), ErrNotCopied)
	for _, step := range []struct {
		logError  error
		isDurable bool
	}{{errors.New("no quorum"), true}, {nil, false}} {
		copier := &recordingCopier{isDurable: step.isDurable}
		relay.Copier, log.err = copier, step.logError
		err := relay.FlushOutbox(t.Context(), 0)
		require.Error(t, err)
		require.NotErrorIs(t, err, ErrNotCopied)
		require.Len(t, copier.grants, removalCount)
	}
	relay.Copier = &recordingCopier{isDurable: true}
	require.NoError(t, relay.FlushOutbox(t.Context(), 0))
	records, _, err := relay.Shards.ListAuditRecords(t.Context(), 0, nil)
	require.NoError(t, err)
	require.Empty(t, records)
}
