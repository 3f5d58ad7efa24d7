package announcements

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

type countingSink struct{ frameCount, byteCount atomic.Int64 }

func (s *countingSink) SendAnnouncements(payload []byte) bool {
	s.frameCount.Add(1)
	s.byteCount.Add(int64(len(payload)))
	return true
}

func newTestTopics(t *testing.T, listError error, isBusy bool) *Topics {
	return NewTopics(t.Context(), TopicsConfig{
		ListMembers: func(context.Context, api.NamespaceID, string) ([]api.Member, error) {
			return []api.Member{{User: "member"}}, listError
		},
		IsBusy: func() bool { return isBusy },
	})
}

func subscribeSink(topics *Topics, namespace api.NamespaceID, user string) *countingSink {
	sink := new(countingSink)
	topics.Subscribe(namespace, user, sink)
	return sink
}

func TestOnlyAConfirmedMemberOfTheNamespaceReceivesAnAnnouncement(t *testing.T) {
	for name, test := range map[string]struct {
		listError     error
		isBusy        bool
		expectedCount int64
	}{"healthy": {expectedCount: 1}, "failed read": {listError: errors.New("no quorum")}, "busy gateway": {isBusy: true}} {
		synctest.Test(t, func(t *testing.T) {
			topics, unsubscribed := newTestTopics(t, test.listError, test.isBusy), new(countingSink)
			member, removed, otherNamespace := subscribeSink(topics, 1, "member"), subscribeSink(topics, 1, "removed"), subscribeSink(topics, 2, "member")
			topics.Subscribe(1, "member", unsubscribed)()
			topics.enqueueMessage(message{Namespace: 1, Encoded: []byte("a")})
			time.Sleep(time.Second)
			require.Equal(t, test.expectedCount, member.frameCount.Load(), name)
			require.Zero(t, removed.frameCount.Load()+otherNamespace.frameCount.Load()+unsubscribed.frameCount.Load(), name)
			synctest.Wait()
			require.Empty(t, topics.pending)
		})
	}
}

func TestALargeNamespaceSharesFramesAndDoesNotDelayASmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deviceCount, messageCount, messageSize = 2000, 500, 100
		topics := newTestTopics(t, nil, false)
		small := subscribeSink(topics, 2, "member")
		var sinks []*countingSink
		for range deviceCount {
			sinks = append(sinks, subscribeSink(topics, 1, "member"))
		}
		for index := range messageCount { // It takes 5 s.
			topics.enqueueMessage(message{Namespace: 1, Encoded: make([]byte, messageSize)})
			topics.enqueueMessage(message{Namespace: 2, Encoded: make([]byte, messageSize)})
			time.Sleep(10 * time.Millisecond)
			require.EqualValues(t, index+1, small.frameCount.Load())
		}
		time.Sleep(2 * time.Second)
		for _, sink := range sinks {
			require.EqualValues(t, messageCount*messageSize, sink.byteCount.Load())
			require.LessOrEqual(t, sink.frameCount.Load(), int64(12))
		}
	})
}

func TestAnnouncementsBeyondTheBoundOfANamespaceAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		topics := newTestTopics(t, nil, false)
		sink := subscribeSink(topics, 1, "member")
		topics.limiter.ReserveN(time.Now(), frameBurst)
		for range 1000 {
			topics.enqueueMessage(message{Namespace: 1, Encoded: make([]byte, 1024)})
		}
		time.Sleep(time.Second)
		require.LessOrEqual(t, sink.byteCount.Load(), int64(2*maxPendingBytes))
		require.EqualValues(t, 1000, sink.byteCount.Load()/1024+topics.DroppedCount.Load())
	})
}
