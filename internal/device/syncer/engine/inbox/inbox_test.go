package inbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestFullBufferDropsEntriesAndRequestsAJournalRead(t *testing.T) {
	events := New()
	events.DeliverEntries([]api.JournalEntry{{Seq: 1}, {Seq: 2, Changes: make([]api.Change, maxBufferedChanges)}, {Seq: 3}})
	delivered := events.TakeDelivery()
	require.Equal(t, []api.JournalEntry{{Seq: 1}}, delivered.Entries)
	require.True(t, delivered.NeedsJournalRead)
	require.Zero(t, events.TakeDelivery())
}

func TestJobCompletesOnlyThroughTheInbox(t *testing.T) {
	events := New()
	var calls []string
	runJob := events.NewJobRunner(func(job func()) { job() })
	runJob(func() { calls = append(calls, "work") }, func() { calls = append(calls, "complete") })
	require.Equal(t, []string{"work"}, calls)
	require.Len(t, events.Wakeups(), 1)
	for _, complete := range events.TakeCompletions() {
		complete()
	}
	require.Equal(t, []string{"work", "complete"}, calls)
	require.Empty(t, events.TakeCompletions())
}

func TestEntriesAreAwaitedOnlyFromAStreamThatHasKeptUp(t *testing.T) {
	events := New()
	require.Empty(t, events.AwaitEntries(0, 1, time.Hour))
	events.DeliverEntries([]api.JournalEntry{{Seq: 1}})
	require.Len(t, events.AwaitEntries(2, 3, time.Hour), 1)
	require.Empty(t, events.AwaitEntries(1, 2, time.Nanosecond))
	go events.DeliverEntries([]api.JournalEntry{{Seq: 2}})
	require.Equal(t, []api.JournalEntry{{Seq: 2}}, events.AwaitEntries(1, 2, time.Hour))
}
