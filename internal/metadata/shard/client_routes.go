package shard

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// frozenBackoff separates the attempts of a request while a split holds its namespace.
var frozenBackoff = retry.Backoff{Initial: 5 * time.Millisecond, Max: 40 * time.Millisecond}

// errStaleRoutes is not an *api.Problem, because a device would take a 4xx status for the loss of the namespace.
var errStaleRoutes = rpc.Errorf(rpc.Unavailable, "the cached routes and the shard disagree on its splits")

// NewCluster returns the Cluster of current.
func NewCluster(current *clustermap.Map) Cluster {
	routes := current.GetRoutes()
	return Cluster{ShardCount: routes.BaseCount, Splits: routes.Splits, HistoryID: current.HistoryID, Version: current.GetClusterVersion()}
}

// routeCache adds the splits that shards have reported to those of the map, so that a split needs no control group to take effect.
type routeCache struct {
	updateMutex sync.Mutex
	current     atomic.Pointer[cachedRoutes]
}

// cachedRoutes is immutable.
type cachedRoutes struct {
	routing.Table
	historyID     string
	mapSplitCount int
}

// load returns the routes in the history of cluster, with reported.
func (r *routeCache) load(getCluster func() Cluster, reportedHistoryID string, reported []routing.Split) *cachedRoutes {
	isSameHistory := func(cached *cachedRoutes, cluster Cluster) bool {
		return cached != nil && cached.historyID == cluster.HistoryID && cached.BaseCount == cluster.ShardCount
	}
	if cached, cluster := r.current.Load(), getCluster(); isSameHistory(cached, cluster) && cached.mapSplitCount == len(cluster.Splits) && len(reported) == 0 {
		return cached
	}
	r.updateMutex.Lock()
	defer r.updateMutex.Unlock()
	cluster := getCluster()
	next := &cachedRoutes{routing.Table{BaseCount: cluster.ShardCount, Splits: cluster.Splits}, cluster.HistoryID, len(cluster.Splits)}
	if cached := r.current.Load(); isSameHistory(cached, cluster) {
		next.Table = cached.WithSplits(cluster.Splits[min(cached.mapSplitCount, len(cluster.Splits)):])
	}
	if reportedHistoryID == "" || reportedHistoryID == cluster.HistoryID {
		next.Table = next.WithSplits(reported)
	}
	r.current.Store(next)
	return next
}

func (c *Client) loadRoutes() *cachedRoutes { return c.routes.load(c.getCluster, "", nil) }

// GetRoutes returns the routes of the map, with the later splits that shards have reported to this client.
func (c *Client) GetRoutes() routing.Table { return c.loadRoutes().Table }

// GetShard returns the index of the shard that holds namespace according to GetRoutes, or -1 until the cluster map is known.
func (c *Client) GetShard(namespace api.NamespaceID) int {
	return c.GetRoutes().FindShard(uint64(namespace))
}

// DecodeChildren returns the splits that the child records of parent describe.
func DecodeChildren(parent int, children []*journalpb.ChildRecord) []routing.Split {
	return convertAll(children, func(child *journalpb.ChildRecord) routing.Split {
		return routing.Split{ID: child.SplitId, Parent: parent, Child: int(child.Shard), First: child.FirstId, Last: child.LastId}
	})
}

// NewCoverage returns what a request for all of shard must state under routes.
func NewCoverage(routes routing.Table, shard int) *journalpb.Coverage {
	origin, _ := routes.FindOrigin(shard)
	return journalpb.NewCoverage(routes.CountChildren(shard), origin.ID)
}

type coveredRoutesKey struct{}

// getCoveredRoutes returns the routes of the enclosing CoverShards, or the current ones outside it.
func (c *Client) getCoveredRoutes(ctx context.Context) *cachedRoutes {
	if routes, isSet := ctx.Value(coveredRoutesKey{}).(*cachedRoutes); isSet {
		return routes
	}
	return c.loadRoutes()
}

// CoverShards calls scan, and calls it again whenever it fails because a shard has split. Under the context that scan
// receives, a shard answers a request for all of its namespaces only if routes has exactly its splits. So if each of
// routes.ListShards answers, the answers cover every namespace once. scan must wrap the errors of those requests.
func (c *Client) CoverShards(ctx context.Context, scan func(ctx context.Context, routes routing.Table) error) error {
	return c.callWithCurrentRoutes(ctx, func(routes *cachedRoutes) error {
		if routes.BaseCount == 0 {
			return errors.New("the cluster map is not known yet")
		}
		return scan(context.WithValue(ctx, coveredRoutesKey{}, routes), routes.Table)
	})
}

// VisitShards calls visit for one shard after another, under CoverShards. It may visit a shard more than once.
func (c *Client) VisitShards(ctx context.Context, visit func(ctx context.Context, shard int) error) error {
	return c.CoverShards(ctx, func(ctx context.Context, routes routing.Table) error {
		for _, shard := range routes.ListShards() {
			if err := visit(ctx, shard); err != nil {
				return err
			}
		}
		return nil
	})
}

// callWithCurrentRoutes repeats call after errStaleRoutes. If the refusal named no unknown
// split, as while a recovered shard lacks one, it waits for as long as callInHistory does.
func (c *Client) callWithCurrentRoutes(ctx context.Context, call func(*cachedRoutes) error) error {
	for attemptCount := 1; ; {
		routes := c.loadRoutes()
		err := call(routes)
		if !errors.Is(err, errStaleRoutes) || ctx.Err() != nil {
			return err
		}
		if len(c.GetRoutes().Splits) == len(routes.Splits) {
			if attemptCount++; attemptCount > maxHistoryAttempts || wait.Sleep(ctx, historyCheckInterval) != nil {
				return err
			}
		}
	}
}

// callInOwner calls call, as callWhenServing does, with the shard that holds namespace.
func (c *Client) callInOwner(ctx context.Context, namespace uint64, requiredHistoryID string, call func(shard int, historyID string) error) error {
	return c.callWithCurrentRoutes(ctx, func(routes *cachedRoutes) error {
		shard := routes.FindShard(namespace)
		return c.callWhenServing(ctx, shard, requiredHistoryID, func(historyID string) error {
			if historyID != routes.historyID {
				return errStaleRoutes // A recovery may have lost the split of shard, which still holds an outdated copy.
			}
			return call(shard, historyID)
		})
	})
}

// sendUntilUnfrozen repeats send while a split holds the request, and learns the routes that a refusal in historyID reports.
func (c *Client) sendUntilUnfrozen(ctx context.Context, shard int, historyID string, send func() (*journalpb.Refusal, error)) error {
	for delay := time.Duration(0); ; {
		refusal, err := send()
		if err != nil {
			return err
		}
		switch api.Code(refusal.GetCode()) {
		case journal.CodeFrozen:
			if delay = frozenBackoff.GetNextDelay(delay); wait.Sleep(ctx, delay) != nil {
				return errors.Join(rpc.Errorf(rpc.Unavailable, "group %d has not finished a split", getGroup(shard)), ctx.Err())
			}
		case journal.CodeWrongOwner, journal.CodeStaleCoverage:
			c.routes.load(c.getCluster, historyID, DecodeChildren(shard, refusal.Children))
			return errStaleRoutes
		default:
			return convertRefusal(refusal)
		}
	}
}

// callWithCoverage passes the coverage of shard and the history of its routes to call.
func (c *Client) callWithCoverage(ctx context.Context, shard int, call func(coverage *journalpb.Coverage, historyID string) error) error {
	routes := c.getCoveredRoutes(ctx)
	if c.GetClusterVersion() < clustermap.SplitsClusterVersion {
		return call(nil, "")
	}
	// A forced recovery may have lost a split, and the shard has it again once it has the new history.
	err := call(NewCoverage(routes.Table, shard), routes.historyID)
	if errors.Is(err, errOtherHistory) {
		return errors.Join(errStaleRoutes, err)
	}
	return err
}

// executeWithCoverage is executeUntilAdmitted for a command that concerns every namespace of shard.
func (c *Client) executeWithCoverage(ctx context.Context, shard int, command *journalpb.Command) (result *journalpb.Result, err error) {
	err = c.callWithCoverage(ctx, shard, func(coverage *journalpb.Coverage, historyID string) (err error) {
		if command.Coverage = coverage; command.HistoryId == "" {
			command.HistoryId = historyID
		}
		result, err = c.executeUntilAdmitted(ctx, shard, command)
		return err
	})
	return result, err
}

// queryWithCoverage is queryShard for a query that concerns every namespace of shard.
func (c *Client) queryWithCoverage(ctx context.Context, shard int, query *journalpb.Query) (answer *journalpb.Answer, err error) {
	err = c.callWithCoverage(ctx, shard, func(coverage *journalpb.Coverage, historyID string) (err error) {
		query.Coverage, query.HistoryId = coverage, historyID
		answer, err = c.queryShard(ctx, shard, query)
		return err
	})
	return answer, err
}

// ProbeShard reports whether shard answers a linearizable read. The child of an unfinished split does not.
func (c *Client) ProbeShard(ctx context.Context, shard int) bool {
	_, err := c.queryInHistory(ctx, shard, &journalpb.Query{Type: journalpb.Query_GET_NAMESPACE, Namespace: uint64(shard)})
	return api.GetCode(err) == api.CodeNamespaceNotFound || errors.Is(err, errStaleRoutes)
}
