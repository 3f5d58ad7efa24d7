package fanout

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// blockedJournal answers no ReadHead until answer is closed.
type blockedJournal struct {
	Journal
	readCount atomic.Int64
	answer    chan struct{}
}

func (j *blockedJournal) ReadHead(ctx context.Context, user string, namespace api.NamespaceID) (shard.Head, error) {
	j.readCount.Add(1)
	<-j.answer
	return j.Journal.ReadHead(ctx, user, namespace)
}

// It is a regression test of X128, for watches over HTTP.
func TestStreamsWithManyCursorsOpenInTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 1<<20)
		journal := &blockedJournal{Journal: h, answer: make(chan struct{})}
		h.hub.config.Journal = journal
		cursors := make([]api.Cursor, 32)
		for index := range cursors {
			cursors[index].Namespace = api.NamespaceID(index + 1)
		}
		var streams sync.WaitGroup
		for range GetMaxOpeningSubscriptions()/len(cursors) + 10 {
			streams.Go(func() {
				if stream, err := h.hub.Open(t.Context(), Identity{User: "ana"}, CompactFrames, cursors); assert.NoError(t, err) {
					stream.Discard()
				}
			})
		}
		synctest.Wait()
		concurrentReadCount := journal.readCount.Load()
		close(journal.answer)
		streams.Wait()
		require.EqualValues(t, GetMaxOpeningSubscriptions(), concurrentReadCount)
	})
}
