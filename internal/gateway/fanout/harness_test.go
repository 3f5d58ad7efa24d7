package fanout

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const (
	testCoalescingInterval = 200 * time.Millisecond
	testFeedTimeout        = 3 * time.Second
	testPageLength         = 50
)

// harness is a hub with a one-shard journal in memory. It needs a synctest bubble.
type harness struct {
	t   *testing.T
	hub *Hub

	pageReplyDelay               time.Duration
	lastPurgeSeq, readEntryCount atomic.Uint64
	// owner answers reads, and cachedOwner follows it at each read, as the routes of a shard.Client do.
	owner, cachedOwner atomic.Int64
	// Page reads wait until partitionEnd is closed, unless it is nil.
	partitionEnd chan struct{}

	mu            sync.Mutex
	entries       map[api.NamespaceID][][]byte
	removed       map[shard.Removal]bool
	isUnavailable bool
}

func newHarness(t *testing.T, ringBytes int) *harness {
	return newConfiguredHarness(t, Config{RingBytes: ringBytes})
}

func newConfiguredHarness(t *testing.T, config Config) *harness {
	h := &harness{t: t, entries: map[api.NamespaceID][][]byte{}, removed: map[shard.Removal]bool{}}
	config.Journal, config.FeedTimeout, config.MaxCoalescingInterval = h, testFeedTimeout, testCoalescingInterval
	h.hub = NewHub(t.Context(), config)
	h.setShardCount(1)
	go h.hub.Run()
	return h
}

func (h *harness) setShardCount(shardCount int) {
	h.hub.feeds.Store(&map[int]*feed{})
	for shardIndex := range shardCount {
		h.hub.getFeed(shardIndex)
	}
	go h.hub.GetFeedFilter(0).ConfirmAdditions(h.t.Context())
}

func (h *harness) GetShard(api.NamespaceID) int { return int(h.cachedOwner.Load()) }

func (h *harness) ReadHead(_ context.Context, user string, namespace api.NamespaceID) (shard.Head, error) {
	entries, err := h.getJournal(user, namespace)
	h.cachedOwner.Store(h.owner.Load())
	return shard.Head{Seq: uint64(len(entries)), LastPurgeSeq: h.lastPurgeSeq.Load(), Shard: int(h.owner.Load())}, err
}

func (h *harness) ReadHeads(ctx context.Context, _ int, scopes []shard.Scope) ([]shard.Head, error) {
	heads := make([]shard.Head, len(scopes))
	for index, scope := range scopes {
		if head, err := h.ReadHead(ctx, scope.User, scope.Namespace); err == nil {
			head.Role = api.RoleEditor
			heads[index] = head
		}
	}
	return heads, nil
}

func (h *harness) ReadEntries(ctx context.Context, user string, namespace api.NamespaceID, afterSeq uint64, limit int) ([][]byte, error) {
	if h.partitionEnd != nil {
		select {
		case <-h.partitionEnd:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	entries, err := h.getJournal(user, namespace)
	time.Sleep(h.pageReplyDelay)
	entries = entries[afterSeq:min(len(entries), int(afterSeq)+min(limit, testPageLength))]
	h.readEntryCount.Add(uint64(len(entries)))
	return entries, err
}

func (h *harness) getJournal(user string, namespace api.NamespaceID) (entries [][]byte, err error) {
	h.update(func() {
		entries = h.entries[namespace]
		if h.isUnavailable {
			err = errors.New("no leader")
		} else if h.removed[shard.Removal{Namespace: namespace, User: user}] {
			err = api.NewProblem(api.CodeNamespaceNotFound, "not a member")
		}
	})
	return entries, err
}

func (h *harness) update(change func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change()
}

// commit appends count entries to the journal without publishing them.
func (h *harness) commit(namespace api.NamespaceID, count int) (frames []wire.EntryFrame) {
	h.update(func() {
		for range count {
			seq := api.Seq(len(h.entries[namespace]) + 1)
			change := api.Change{Op: api.ChangeUpdate, FileState: api.FileState{FileID: 2, Path: "projects/render\n.mov"}}
			encoded, err := wire.EncodeEntry(&api.JournalEntry{Seq: seq, User: "author", Time: time.Now(), Changes: []api.Change{change}})
			require.NoError(h.t, err)
			h.entries[namespace] = append(h.entries[namespace], encoded)
			frames = append(frames, wire.EntryFrame{Namespace: namespace, Seq: seq, Encoded: encoded})
		}
	})
	return frames
}

func (h *harness) publish(namespace api.NamespaceID, count int) {
	h.hub.Publish(0, &shard.FeedBatch{IsConfirmed: true, Entries: h.commit(namespace, count)})
}

// advanceTime lets duration pass while the feed stays confirmed.
func (h *harness) advanceTime(duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		h.hub.Publish(0, &shard.FeedBatch{IsConfirmed: true})
		time.Sleep(min(time.Until(deadline), time.Second))
	}
	synctest.Wait()
}

func (h *harness) watch(user string, encoding Encoding, cursors ...api.Cursor) *recordingSink {
	stream, err := h.hub.Open(h.t.Context(), Identity{User: user, DeviceID: user + "-laptop"}, encoding, cursors)
	require.NoError(h.t, err)
	sink := &recordingSink{stream: stream}
	stream.Start(sink)
	synctest.Wait()
	return sink
}

type sinkState struct {
	sends              [][]byte
	isFrozen, isClosed bool
	sendError          error
}

type recordingSink struct {
	stream *Stream
	mu     sync.Mutex
	state  sinkState
}

func (s *recordingSink) update(change func(*sinkState)) sinkState {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.state)
	return s.state
}

func (s *recordingSink) getState() sinkState { return s.update(func(*sinkState) {}) }
func (s *recordingSink) IsWritable() bool    { return !s.getState().isFrozen }
func (s *recordingSink) Close()              { s.update(func(state *sinkState) { state.isClosed = true }) }

func (s *recordingSink) Send(data []byte) error {
	return s.update(func(state *sinkState) { state.sends = append(state.sends, bytes.Clone(data)) }).sendError
}

func (s *recordingSink) setFrozen(isFrozen bool) {
	s.update(func(state *sinkState) { state.isFrozen = isFrozen })
	s.stream.Wake()
}

// requireRange checks that the sink received exactly the seqs after afterSeq up to lastSeq.
func (s *recordingSink) requireRange(t *testing.T, namespace api.NamespaceID, afterSeq, lastSeq int) {
	t.Helper()
	frames, _, err := wire.ParseFrames(nil, bytes.Join(s.getState().sends, nil))
	require.NoError(t, err)
	seq := api.Seq(afterSeq)
	for _, frame := range frames {
		if frame.Namespace == namespace {
			seq++
			decoded, err := wire.DecodeEntry(frame.Encoded)
			require.NoError(t, err)
			require.Equal(t, [2]api.Seq{seq, seq}, [2]api.Seq{frame.Seq, decoded.Seq})
		}
	}
	require.EqualValues(t, lastSeq, seq)
}
