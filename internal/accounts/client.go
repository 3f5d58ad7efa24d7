// Package accounts implements users, groups, devices, invitations, share links and the audit log. The control group stores
// them: its state machine calls ApplyCommand, and its heartbeats carry the changes to the Client of each gateway.
package accounts

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/base/clock"
	"github.com/tessera-drive/tessera/internal/base/observable"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/transport/route"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Control is a node's connection to the control group. Its reads pass the account changes to Client.ApplyDelta.
type Control interface {
	Map() *clustermap.Map
	// Refresh reads all committed changes linearizably.
	Refresh(ctx context.Context) (*clustermap.Map, error)
	// RefreshFrom is Refresh through the replica at address.
	RefreshFrom(ctx context.Context, address string) error
	WaitForChange(ctx context.Context, afterVersion uint64) (*clustermap.Map, error)
	GetCacheAge() time.Duration
	ListGroupAddresses(group uint32) []string
	Router() *route.Router
	// Execute commits command. The receipt is never nil.
	Execute(ctx context.Context, command *controlpb.Command) (*controlpb.Receipt, error)
	// SurveyLeaders returns a function that gives the status of a group's leader, or nil if none has answered.
	SurveyLeaders(ctx context.Context) func(group uint32) *controlpb.ReplicaStatus
}

// Client reads and changes accounts. On a gateway it caches every user and device, and the cache stays usable
// while the control group is unavailable.
type Client struct {
	runtime *node.Runtime
	control Control
	pool    *rpc.Pool
	clock   *clock.Clock

	// cache is nil except on gateways.
	cache *accountCache
	// hasLoaded is set once cache has been complete. Heartbeats update it only from then on.
	hasLoaded observable.Value[bool]
	// lease is used on gateways only.
	lease leaseHolder
	uses  deviceUses
	// recent stays empty on storage nodes. On a gateway it has the version of cache.
	recent observable.Value[recentAccounts]
	// requiredVersion is the version of the newest delta that a gateway could not apply.
	requiredVersion  atomic.Uint64
	revocationMissed chan struct{}

	// applyMutex serializes the deltas and guards the following fields.
	applyMutex sync.Mutex
	// initialDeletedVersion is that of the first AccountDelta; cache never held the devices deleted by then.
	initialDeletedVersion uint64
	revocationCallbacks   []func(Revocation)
	groupRemovalCallbacks []func(isAffected map[string]bool)
}

// NewClient returns a client without accounts. The caller must call Run.
func NewClient(runtime *node.Runtime, control Control, pool *rpc.Pool, clusterClock *clock.Clock) *Client {
	c := &Client{runtime: runtime, control: control, pool: pool, clock: clusterClock}
	c.recent.Store(recentAccounts{})
	c.lease.Store(accountLease{})
	c.hasLoaded.Store(runtime.Role != node.RoleGateway)
	if runtime.Role == node.RoleGateway {
		c.cache, c.revocationMissed = &accountCache{clock: clusterClock}, make(chan struct{}, 1)
	}
	return c
}

// Run keeps the accounts current until ctx ends. It returns an error if a gateway must restart to load them again.
func (c *Client) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	if c.runtime.Role != node.RoleStorage {
		rpc.HandleUnary(c.runtime.Server, MethodReadRecentAccounts, c.readRecentAccounts)
		rpc.HandleUnary(c.runtime.Server, methodConfirmAccounts, c.confirmAccounts)
		tasks.Go(func() error { return c.runAccountGossip(ctx) })
	}
	if c.cache != nil {
		tasks.Go(func() error { return c.loadAccounts(ctx) })
		tasks.Go(func() error { return c.failOnMissedRevocation(ctx) })
		tasks.Go(func() error { return c.revokeExpiredSessions(ctx) })
		tasks.Go(func() error { return c.storeDeviceUsesPeriodically(ctx) })
	}
	return tasks.Wait()
}

// HasLoaded reports whether a gateway has loaded every account. It is true on other nodes.
func (c *Client) HasLoaded() bool { return c.hasLoaded.Load() }

// WaitUntilLoaded blocks until HasLoaded is true.
func (c *Client) WaitUntilLoaded(ctx context.Context) error {
	_, err := c.hasLoaded.WaitUntil(ctx, func(hasLoaded bool) bool { return hasLoaded })
	return err
}

// GetPosition returns the history and the account version that this node has. The latter is nil on a storage node.
func (c *Client) GetPosition() *controlpb.Position {
	recent := c.recent.Load()
	position := &controlpb.Position{HistoryId: recent.historyID}
	if c.runtime.Role != node.RoleStorage {
		position.AccountVersion, position.AllowsAccountGap = new(recent.version), c.cache == nil
	}
	return position
}

// ApplyDelta applies a delta, which may be nil, that the control group has sent for historyID.
func (c *Client) ApplyDelta(historyID string, delta *controlpb.AccountDelta) {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	c.applyAccountDeltaLocked(historyID, delta)
}
