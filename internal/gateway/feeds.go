package gateway

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/gateway/fanout"
	"github.com/tessera-drive/tessera/internal/gateway/files"
	"github.com/tessera-drive/tessera/internal/gateway/httpapi"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// maxCoalescingInterval trades the delay of entries in busy namespaces against writes.
// Only a gateway with 7,000 streams and 100,000 deliveries per second reaches it; see journal/peak-tuning.md.
const maxCoalescingInterval = 700 * time.Millisecond

const (
	// feedTimeout is an election (2 s) plus a feed switch (1 s). A shorter one
	// would make every device reconnect whenever a metadata leader fails.
	feedTimeout      = 3 * time.Second
	ringBytes        = 16 << 20
	catchUpPageBytes = 256 << 10
	// routeCheckInterval bounds the time from learning of a split to the start of its child's feed.
	routeCheckInterval = 100 * time.Millisecond
)

var errHistoryChanged = api.NewProblem(api.CodeHistoryMismatch, "the cluster's history ID has changed")

// shardJournal implements fanout.Journal.
type shardJournal struct {
	*shard.Client
	// verifyStreams precedes the delivery of a page.
	verifyStreams func()
	files         *files.Service
}

func (j shardJournal) ReadHead(ctx context.Context, user string, id api.NamespaceID) (shard.Head, error) {
	return j.files.ReadHead(ctx, shard.Scope{Namespace: id, User: user})
}

func (j shardJournal) ReadHeads(ctx context.Context, shardIndex int, scopes []shard.Scope) ([]shard.Head, error) {
	return j.files.ReadHeads(ctx, shardIndex, scopes)
}

func (j shardJournal) ReadEntries(ctx context.Context, user string, id api.NamespaceID, afterSeq uint64, limit int) ([][]byte, error) {
	page, err := j.ReadJournal(ctx, shard.Scope{Namespace: id, User: user}, api.Seq(afterSeq), limit, catchUpPageBytes)
	j.verifyStreams()
	return page.Entries, err
}

// newHub returns a hub whose streams end on revocation and on a change of history.
func (g *Gateway) newHub(ctx context.Context, shards *shard.Client) *fanout.Hub {
	hub := fanout.NewHub(ctx, fanout.Config{
		Journal:               shardJournal{shards, func() { g.handler.VerifyStreams(ctx) }, g.files},
		RingBytes:             ringBytes,
		FeedTimeout:           feedTimeout,
		MaxCoalescingInterval: maxCoalescingInterval,
		GetGroups:             g.control.Accounts.GetUserGroups,
		IsIsolated:            g.isIsolated,
		IsOutageShared:        func() bool { return g.channels.IsOutageShared.Load() },
	})
	g.control.Accounts.OnGroupRemoval(func(isAffected map[string]bool) {
		g.files.ForgetAllEditors()
		hub.CloseStreams(func(identity fanout.Identity) bool { return isAffected[identity.User] }, fanout.ErrAccessChanged)
	})
	g.control.Accounts.OnRevocation(func(revocation accounts.Revocation) {
		hub.CloseStreams(func(identity fanout.Identity) bool {
			return identity.User == revocation.User && (revocation.DeviceID == "" || identity.DeviceID == revocation.DeviceID)
		}, httpapi.ErrInvalidToken)
	})
	g.control.OnChange(func(previous, current *clustermap.Map) {
		if previous.HistoryID != current.HistoryID {
			g.files.ForgetHomes()
			hub.Reset(errHistoryChanged)
		}
	})
	return hub
}

// startFeeds runs the hub and one feed and probe per shard in group until feedContext ends, also for the shards that splits add.
// It returns when every feed has been confirmed, or after feedTimeout: a shard
// without a quorum must not keep the gateway from serving the others.
func (g *Gateway) startFeeds(ctx, feedContext context.Context, group *errgroup.Group) error {
	g.control.Accounts.SetShardProbe(g.shards.ProbeShard)
	group.Go(func() error {
		g.hub.Run()
		return nil
	})
	shards := g.shards.GetRoutes().ListShards()
	isStarted, confirmations := map[int]bool{}, make(chan struct{}, len(shards))
	for _, index := range shards {
		isStarted[index] = true
		g.startFeed(feedContext, group, index, sync.OnceFunc(func() { confirmations <- struct{}{} }))
	}
	group.Go(func() error {
		for wait.Sleep(feedContext, routeCheckInterval) == nil {
			for _, split := range g.shards.GetRoutes().Splits {
				if !isStarted[split.Child] {
					isStarted[split.Child] = true
					g.startFeed(feedContext, group, split.Child, func() {})
				}
			}
		}
		return nil
	})
	waitContext, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	for range shards {
		select {
		case <-confirmations:
		case <-waitContext.Done():
		}
	}
	return ctx.Err()
}

func (g *Gateway) startFeed(ctx context.Context, group *errgroup.Group, shardIndex int, reportConfirmed func()) {
	filter := g.hub.GetFeedFilter(shardIndex)
	group.Go(func() error { return g.getProbe(shardIndex).run(ctx, g.shards, shardIndex) })
	group.Go(func() error {
		g.shards.Subscribe(ctx, shardIndex, filter, func(batch *shard.FeedBatch) {
			g.files.ApplyFeedBatch(shardIndex, batch)
			g.handler.VerifyStreams(ctx)
			if g.hub.Publish(shardIndex, batch); batch.IsConfirmed {
				reportConfirmed()
			}
		})
		return nil
	})
}

// closeUnverifiedStreams calls VerifyStreams periodically until ctx ends.
func (g *Gateway) closeUnverifiedStreams(ctx context.Context) error {
	for wait.Sleep(ctx, time.Second) == nil {
		g.handler.VerifyStreams(ctx)
	}
	return nil
}

// recordWatchingDevices counts an open stream as a use of its device, until ctx ends.
func (g *Gateway) recordWatchingDevices(ctx context.Context) error {
	for wait.Sleep(ctx, time.Minute) == nil {
		g.hub.VisitIdentities(func(identity fanout.Identity) { g.control.Accounts.RecordDeviceUse(identity.DeviceID) })
	}
	return nil
}
