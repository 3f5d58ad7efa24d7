package main

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestAuditExportOfATrimmedLogRepeatsNoEvent(t *testing.T) {
	const droppedCount, lastSeq = 100, 103
	readPage := func(_ context.Context, afterSeq uint64, _ int) (api.AuditPage, error) {
		seq := max(afterSeq, droppedCount) + 1
		return api.AuditPage{Events: []api.AuditEvent{{Seq: seq}}, HasMore: seq < lastSeq}, nil
	}
	events, err := readAuditEvents(t.Context(), readPage, 0, 0)
	require.NoError(t, err)
	require.Equal(t, []api.AuditEvent{{Seq: 101}, {Seq: 102}, {Seq: 103}}, events)
}
