package chain

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tessera-drive/tessera/internal/base/pacing"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/transport/eventloop"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond
	// Progress extends the deadline of an attempt by at most maxExtensionFactor times RequestTimeout.
	maxExtensionFactor = 5
)

var (
	errTimeout  = errors.New("no answer within storage.request_timeout")
	errIsolated = errors.New("this gateway cannot use storage nodes that are up; retry at another gateway")
	errStaleMap = rpc.Errorf(rpc.FailedPrecondition, "the partition version has changed")
)

// lane is the connections, the queue and the latency history of one class of traffic.
type lane struct {
	pool    *rpc.Pool
	credit  creditQueue
	latency latencyEstimator
}

// isBulk reports whether the lane's requests queue behind those of a higher class.
func (l *lane) isBulk() bool { return l.credit.class != workclass.Interactive }

// Client writes, pins and reads blocks. It is safe for concurrent use.
type Client struct {
	nodeID   string
	site     string
	cluster  Cluster
	settings *settings.Store
	view     atomic.Pointer[clusterView]
	health   sync.Map // Node ID to *nodeHealth.

	writes [workclass.Count]lane
	// smallWrites is the interactive lane of writes.
	smallWrites    *lane
	pins, reads    lane
	backgroundPool *rpc.Pool
	// readCredits only limit the bytes on the link, because a read may use any of several nodes.
	readCredits [workclass.Count]creditQueue
	readHedges  readHedgeLimiter

	// interactiveReads carries the reads of up to about 1 MiB.
	interactiveReads lane
	intake           intakePolicy

	hedgeCount        *prometheus.CounterVec
	standbyWriteCount prometheus.Counter
	intakeWriteCount  prometheus.Counter
	pinCopyCount      prometheus.Counter
}

// NewClient returns a client, which the caller must close. It registers metrics, so a process has one.
func NewClient(runtime *node.Runtime, cluster Cluster) *Client {
	metrics := promauto.With(runtime.Metrics)
	// Reads fill a connection toward the client and bulk writes away from it, but either would delay the other's small frames.
	latencyPool, bulkPool := runtime.NewPool(), runtime.NewPool()
	client := &Client{
		nodeID: runtime.NodeID, site: runtime.Site, cluster: cluster, settings: runtime.Settings,
		pins: lane{pool: latencyPool}, reads: lane{pool: runtime.NewPool()}, backgroundPool: runtime.NewPool(),
		readHedges:       readHedgeLimiter{budget: byteBudget{limit: maxHedgedReadBytes}},
		interactiveReads: lane{pool: runtime.NewPool()},
		intake:           intakePolicy{smallWrites: pacing.NewMeter(1)},
		hedgeCount: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "tessera_block_hedges_total", Help: "Block requests that exceeded the hedge delay.",
		}, []string{"operation"}),
		standbyWriteCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "tessera_block_standby_writes_total", Help: "Blocks written to a standby in place of a member.",
		}),
		intakeWriteCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "tessera_block_intake_writes_total", Help: "Small blocks sent to intake nodes.",
		}),
		pinCopyCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "tessera_block_pin_copies_total", Help: "Under-replicated blocks that a pin had to copy.",
		}),
	}
	for class := range client.writes {
		client.writes[class].pool, client.writes[class].credit.class = bulkPool, workclass.Class(class)
	}
	client.smallWrites = &client.writes[workclass.Interactive]
	client.smallWrites.pool = latencyPool
	return client
}

// SetPollInterval makes the client poll the connections for small requests every getInterval(), unless that is 0.
// Call it before the first request.
func (c *Client) SetPollInterval(getInterval func() time.Duration) {
	c.smallWrites.pool.SetEventLoop(eventloop.New(getInterval))
}

// Close closes the client's connections.
func (c *Client) Close() {
	c.smallWrites.pool.Close()
	c.writes[workclass.Bulk].pool.Close()
	c.reads.pool.Close()
	c.interactiveReads.pool.Close()
	c.backgroundPool.Close()
}

func (c *Client) getView() *clusterView {
	view, clusterMap := c.view.Load(), c.cluster.Map()
	if view == nil || view.Map != clusterMap {
		view = newClusterView(c, clusterMap)
		c.view.Store(view)
	}
	return view
}

func (c *Client) getHealth(nodeID string) *nodeHealth {
	health, isKnown := c.health.Load(nodeID)
	if !isKnown {
		health, _ = c.health.LoadOrStore(nodeID, &nodeHealth{})
	}
	return health.(*nodeHealth)
}

func (c *Client) getHedgeDelay(traffic *lane) time.Duration {
	minDelay := MinHedgeDelay.Get(c.settings)
	if traffic.isBulk() {
		minDelay = max(minDelay, minBulkHedgeDelay)
	}
	return traffic.latency.getHedgeDelay(minDelay)
}

func (c *Client) mayExtendDeadline(deadline time.Time) bool {
	return time.Since(deadline) < maxExtensionFactor*RequestTimeout.Get(c.settings)
}

// computeDueTime returns when a request that is bypassed now becomes overdue.
func (c *Client) computeDueTime(traffic *lane) time.Time {
	if traffic.isBulk() {
		return time.Now() // Its hedge delay already exceeds the jitter of a saturated cluster.
	}
	return time.Now().Add(graceFactor * c.getHedgeDelay(traffic))
}

// isSuperseded reports whether the client's map has a newer version of the partition of list.
func (c *Client) isSuperseded(list *holderList) bool {
	return c.cluster.Map().Table[list.partition.ID].Version != list.partition.Version
}

func isStaleError(err error) bool { return rpc.GetCode(err) == rpc.FailedPrecondition }

// runWithRetries repeats attempt until it succeeds, fails with ErrNotFound or in a full cluster, or
// RequestTimeout (for errIsolated, isolationTimeout) has passed. attempt must return by deadline, which only admission.acquire extends.
func (c *Client) runWithRetries(ctx context.Context, attempt func(view *clusterView, deadline *time.Time) error) error {
	timeout := RequestTimeout.Get(c.settings)
	deadline := time.Now().Add(timeout)
	backoff := retry.Backoff{Initial: minRetryDelay, Max: maxRetryDelay}
	for retryDelay := time.Duration(0); ; retryDelay = backoff.GetNextDelay(retryDelay) {
		view := c.getView()
		var err error = errStaleMap
		if len(view.Table) > 0 {
			err = attempt(view, &deadline)
		}
		if err == nil || errors.Is(err, ErrFull) && !c.hasWritableDomains() || errors.Is(err, ErrNotFound) || errors.Is(err, errUnreadable) || errors.Is(err, errNoCredit) {
			return err
		}
		if isStaleError(err) && c.cluster.Map() == view.Map {
			_ = c.refreshMap(ctx, deadline) // After a failure the next attempt is refused in the same way.
		}
		isIsolated := errors.Is(err, errIsolated) && timeout-time.Until(deadline) >= isolationTimeout
		if ctx.Err() != nil || isIsolated || time.Until(deadline) <= retryDelay {
			if rpc.GetCode(err) == rpc.Overloaded {
				return fmt.Errorf("%w: %w", ErrOverloaded, err)
			}
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		if retryDelay == 0 {
			continue
		}
		if wait.Sleep(ctx, retryDelay) != nil {
			return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
	}
}

// hasWritableDomains reports whether the control group can still give a partition with full nodes new standbys.
func (c *Client) hasWritableDomains() bool {
	var writable []placement.Node
	for _, candidate := range c.cluster.Map().ListNodes(clustermap.RoleStorage) {
		if candidate.IsUp() && !candidate.IsFull {
			writable = append(writable, candidate.Node)
		}
	}
	return placement.CountDomains(writable) >= placement.MemberCount
}

func (c *Client) refreshMap(ctx context.Context, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	_, err := c.cluster.Refresh(ctx)
	return err
}

// countPrefix returns the length of the longest non-empty prefix of items within both limits.
func countPrefix[Item any](items []Item, maxCount, maxBytes int, getSize func(Item) int) (count, byteCount int) {
	for count < min(len(items), maxCount) && (count == 0 || byteCount+getSize(items[count]) <= maxBytes) {
		byteCount += getSize(items[count])
		count++
	}
	return count, byteCount
}
