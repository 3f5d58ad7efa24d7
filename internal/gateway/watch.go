package gateway

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/fanout"
	"github.com/tessera-drive/tessera/internal/gateway/httpstream"
	"github.com/tessera-drive/tessera/internal/settings"
	"github.com/tessera-drive/tessera/internal/shard"
)

// MaxCoalescingInterval trades the delay of entries in busy namespaces against writes.
// Only a gateway with 7,000 streams and 100,000 deliveries per second reaches the default; see journal/peak-tuning.md.
var MaxCoalescingInterval = settings.Duration("watch.max_coalescing_interval", 700*time.Millisecond,
	"Longest time that an entry of a busy namespace waits to share a write with later entries.")

const (
	// feedTimeout is an election (2 s) plus a feed switch (1 s). A shorter one
	// would make every device reconnect whenever a metadata leader fails.
	feedTimeout      = 3 * time.Second
	ringBytes        = 16 << 20
	catchUpPageBytes = 256 << 10
)

var errHistoryChanged = api.NewProblem(api.CodeHistoryMismatch, "the cluster's history ID has changed")

func init() {
	registerEndpoint(endpoint{pattern: "GET /v1/watch", handle: (*Gateway).watchNamespaces, isUnlimited: true})
}

// shardJournal implements fanout.Journal.
type shardJournal struct{ *shard.Client }

func (j shardJournal) ReadHead(ctx context.Context, user string, id api.NamespaceID) (shard.Head, error) {
	return j.GetHead(ctx, shard.Scope{Namespace: id, User: user})
}

func (j shardJournal) ReadEntries(ctx context.Context, user string, id api.NamespaceID, afterSeq uint64) ([][]byte, error) {
	page, err := j.ReadJournal(ctx, shard.Scope{Namespace: id, User: user}, api.Seq(afterSeq), api.MaxListLimit, catchUpPageBytes)
	return page.Entries, err
}

// newHub returns a hub whose streams end on revocation and on a change of history.
func (g *Gateway) newHub(ctx context.Context) *fanout.Hub {
	hub := fanout.NewHub(ctx, fanout.Config{
		Journal:                  shardJournal{g.shards},
		RingBytes:                ringBytes,
		FeedTimeout:              feedTimeout,
		GetMaxCoalescingInterval: func() time.Duration { return MaxCoalescingInterval.Get(g.runtime.Settings) },
	})
	g.control.OnRevocation(func(revocation control.Revocation) {
		hub.CloseStreams(func(identity fanout.Identity) bool {
			return identity.User == revocation.User && (revocation.DeviceID == "" || identity.DeviceID == revocation.DeviceID)
		}, errInvalidToken)
	})
	g.control.OnChange(func(previous, current *control.Map) {
		if previous.HistoryID != current.HistoryID {
			g.usersWithHome.Clear()
			hub.Reset(errHistoryChanged)
		}
	})
	return hub
}

// startFeeds runs the hub and one feed and probe per shard in group until feedContext ends.
// It returns when every feed has been confirmed, or after feedTimeout: a shard
// without a quorum must not keep the gateway from serving the others.
func (g *Gateway) startFeeds(ctx, feedContext context.Context, group *errgroup.Group) error {
	shardCount := g.shards.ShardCount()
	g.hub.SetShardCount(shardCount)
	group.Go(func() error {
		g.hub.Run()
		return nil
	})
	confirmations := make(chan struct{}, shardCount)
	for index := range shardCount {
		probe := &shardProbe{requests: make(chan struct{})}
		g.probes = append(g.probes, probe)
		group.Go(func() error { return probe.run(feedContext, g.shards, index) })
		reportConfirmed := sync.OnceFunc(func() { confirmations <- struct{}{} })
		group.Go(func() error {
			g.shards.Subscribe(feedContext, index, func(batch *shard.FeedBatch) {
				if g.hub.Publish(index, batch); batch.IsConfirmed {
					reportConfirmed()
				}
			})
			return nil
		})
	}
	waitContext, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	for range shardCount {
		select {
		case <-confirmations:
		case <-waitContext.Done():
		}
	}
	return ctx.Err()
}

func (g *Gateway) watchNamespaces(ctx context.Context, call *call) error {
	historyID := g.control.Map().HistoryID
	cursors, err := g.parseCursors(ctx, call)
	if err != nil {
		return err
	}
	encoding, contentType := fanout.ServerSentEvents, "text/event-stream"
	if strings.Contains(call.request.Header.Get("Accept"), api.MediaTypeWatch) {
		encoding, contentType = fanout.CompactFrames, api.MediaTypeWatch
	}
	stream, err := g.hub.Open(ctx, fanout.Identity{User: call.identity.User, DeviceID: call.identity.DeviceID}, encoding, cursors)
	if err != nil {
		return err
	}
	// A revocation or a new history before Open did not see this stream.
	if _, err = g.authenticate(ctx, call.request); err == nil {
		err = g.checkHistoryID(historyID)
	}
	if err != nil || call.request.Method == http.MethodHead {
		stream.Discard()
		return err
	}
	header := call.writer.Header()
	header.Set("Content-Type", contentType)
	header.Set("Cache-Control", "no-store")
	header.Set("X-Accel-Buffering", "no")
	header.Set(api.HeaderHistoryID, historyID)
	call.watchdog.stop()
	httpstream.Serve(call.writer, call.request, stream)
	return nil
}

func (g *Gateway) parseCursors(ctx context.Context, call *call) ([]api.Cursor, error) {
	query, err := call.getQuery()
	if err != nil {
		return nil, err
	}
	texts := query["cursor"]
	if len(texts) == 0 || len(texts) > api.MaxCursorsPerWatch {
		return nil, api.NewProblem(api.CodeInvalidRequest, "the request has %d cursor parameters, expected 1 to %d", len(texts), api.MaxCursorsPerWatch)
	}
	cursors := make([]api.Cursor, 0, len(texts))
	isWatched := make(map[api.NamespaceID]bool, len(texts))
	for _, text := range texts {
		cursor, err := api.ParseCursor(text)
		if err != nil {
			return nil, err
		}
		if isWatched[cursor.Namespace] {
			return nil, api.NewProblem(api.CodeInvalidRequest, "namespace %s has more than one cursor", cursor.Namespace)
		}
		if err := g.checkHistoryID(cursor.HistoryID); err != nil {
			return nil, err
		}
		call.watchdog.monitorShard(g.shards.GetShard(cursor.Namespace))
		if cursor.Seq == 0 { // A namespace with entries exists.
			if err := g.createIfHome(ctx, newScope(call.identity, cursor.Namespace)); err != nil {
				return nil, err
			}
		}
		cursors, isWatched[cursor.Namespace] = append(cursors, cursor), true
	}
	return cursors, nil
}
