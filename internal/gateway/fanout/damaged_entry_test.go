package fanout

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

// damagedJournal fails the reads that start at damagedSeq, and ends the others before it, as a shard does.
type damagedJournal struct {
	*harness
	damagedSeq uint64
}

func (j damagedJournal) ReadEntries(ctx context.Context, user string, namespace api.NamespaceID, afterSeq uint64, limit int) ([][]byte, error) {
	if afterSeq+1 == j.damagedSeq {
		return nil, api.NewProblem(api.CodeInternal, "the metadata is damaged")
	} else if afterSeq < j.damagedSeq {
		limit = min(limit, int(j.damagedSeq-afterSeq-1))
	}
	return j.harness.ReadEntries(ctx, user, namespace, afterSeq, limit)
}

func TestStreamEndsWithAnErrorAtADamagedEntry(t *testing.T) {
	runWithHarness(t, 1<<10, func(t *testing.T, h *harness) {
		h.hub.config.Journal = damagedJournal{harness: h, damagedSeq: 3}
		h.commit(1, 5)
		before, after := h.watch("ana", ServerSentEvents, api.Cursor{Namespace: 1}), h.watch("ben", CompactFrames, api.Cursor{Namespace: 1, Seq: 3})
		h.advanceTime(time.Second)
		require.True(t, before.getState().isClosed)
		received := string(bytes.Join(before.getState().sends, nil))
		require.Contains(t, received, `"seq":2`)
		require.Contains(t, received, "the metadata is damaged")
		after.requireRange(t, 1, 3, 5)
		require.False(t, after.getState().isClosed)
	})
}
