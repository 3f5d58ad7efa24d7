package fanout

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const headReplyDelay = time.Second

// slowHeadJournal delays the replies of ReadHead to one user by headReplyDelay, or with isRequestDelayed the requests.
type slowHeadJournal struct {
	*harness
	user             string
	isRequestDelayed bool
}

func (j slowHeadJournal) ReadHead(ctx context.Context, user string, namespace api.NamespaceID) (shard.Head, error) {
	if user == j.user && j.isRequestDelayed {
		time.Sleep(headReplyDelay)
	} else if user == j.user {
		defer time.Sleep(headReplyDelay)
	}
	return j.harness.ReadHead(ctx, user, namespace)
}

// commitAfterRemoval removes user from namespace 1 and appends an entry. It publishes neither.
func (h *harness) commitAfterRemoval(user string) {
	h.update(func() { h.removed[shard.Removal{Namespace: 1, User: user}] = true })
	h.commit(1, 1)
}

func TestAnotherMembersPageGivesARemovedMemberNoLaterEntry(t *testing.T) {
	openStream := func(h *harness, user string) *recordingSink {
		return h.watch(user, CompactFrames, api.Cursor{Namespace: 1})
	}
	for name, runSchedule := range map[string]func(*harness) *recordingSink{
		"purge before the feed reports the removal": func(h *harness) *recordingSink {
			removed := openStream(h, "ana")
			removed.setFrozen(true)
			h.commitAfterRemoval("ana")
			h.purgeFile(1)
			openStream(h, "ben")
			return removed
		},
		"slow access check after a feed reset": func(h *harness) *recordingSink {
			h.hub.config.Journal = slowHeadJournal{h, "ana", true}
			openStream(h, "ben")
			removed := openStream(h, "ana")
			removed.setFrozen(true)
			h.commitAfterRemoval("ana")
			time.AfterFunc(headReplyDelay-time.Millisecond, func() { removed.setFrozen(false) })
			h.hub.Publish(0, &shard.FeedBatch{IsReset: true})
			return removed
		},
		"stream opened during a feed reset": func(h *harness) *recordingSink {
			h.hub.config.Journal = slowHeadJournal{h, "ben", true}
			openStream(h, "ben")
			go h.hub.Publish(0, &shard.FeedBatch{IsReset: true, IsConfirmed: true})
			synctest.Wait()
			removed := openStream(h, "ana")
			removed.setFrozen(true)
			h.commitAfterRemoval("ana")
			return removed
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
				removed := runSchedule(h)
				time.Sleep(2 * headReplyDelay)
				removed.setFrozen(false)
				synctest.Wait()
				removed.requireRange(t, 1, 0, 0)
			})
		})
	}
}

func TestOpenChecksAccessAgainIfTheTopicStartsAfterItsFirstCheck(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		h.hub.config.Journal = slowHeadJournal{h, "ana", false}
		time.AfterFunc(headReplyDelay/2, func() {
			h.commitAfterRemoval("ana")
			h.watch("ben", CompactFrames, api.Cursor{Namespace: 1})
		})
		_, err := h.hub.Open(t.Context(), Identity{User: "ana"}, CompactFrames, []api.Cursor{{Namespace: 1}})
		require.Equal(t, api.CodeNamespaceNotFound, api.GetCode(err))
	})
}
