// Package agent is the client of the control group that every node runs. It registers the node, sends its heartbeats
// and reports, and caches the cluster map, the accounts and the cluster's time.
//
// The version of the cached map only increases, and a reply from an earlier history confirms nothing. The caches stay
// usable while the control group is unavailable. The data directory's version is raised before its map is published.
package agent

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/clock"
	"github.com/tessera-drive/tessera/internal/base/observable"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/clusterstatus"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/transport/route"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// refreshTimeout bounds one linearizable read, including a leader election.
	refreshTimeout = 5 * time.Second
	// followerReadDelay is how long that read waits for the leader before it also asks the followers.
	followerReadDelay = 500 * time.Millisecond
)

// Client registers a node with the control group, sends its heartbeats and caches the cluster map.
// The cache stays usable while the control group is unavailable.
type Client struct {
	// Accounts receives the account changes that arrive with those of the map.
	Accounts *accounts.Client
	// Clock gives the cluster's time, which replaces time.Now for everything that is stored or expires.
	Clock            clock.Clock
	hasComparedClock observable.Value[bool]
	// ListRaftPeers, if set before Run, returns further addresses with which to compare the clock.
	ListRaftPeers func() []string

	runtime     *node.Runtime
	incarnation uint64
	pool        *rpc.Pool
	router      *route.Router
	current     observable.Value[*clustermap.Map]

	mapFloor      mapFloorStore
	announcements announcementStore
	// announcedHistoryID is the last history in which this gateway was announced.
	announcedHistoryID observable.Value[string]

	// applyMutex serializes applyChanges and guards the fields below.
	applyMutex               sync.Mutex
	changeCallbacks          []func(previous, current *clustermap.Map)
	hasDirectoryVersionError bool

	// reportMutex guards the content of the next heartbeat.
	reportMutex    sync.Mutex
	statsSources   []func(*control.NodeStats)
	pendingReports map[placement.PartitionID]*controlpb.PartitionReport
	reportAdded    chan struct{}

	areHeartbeatsSuspended atomic.Bool
	// contactTime is when the leader or a linearizable read last confirmed the caches.
	contactTime atomic.Pointer[time.Time]

	// nextRefresh is the read that has not started yet, which new callers of Refresh join.
	nextRefresh      atomic.Pointer[refreshRound]
	refreshRequested chan struct{}
}

type refreshRound struct {
	done chan struct{}
	err  error
}

// NewClient returns a client with an empty map. The caller must call Run.
func NewClient(runtime *node.Runtime) *Client {
	c := &Client{
		runtime: runtime, incarnation: rand.Uint64(), pool: runtime.NewPool(),
		pendingReports: make(map[placement.PartitionID]*controlpb.PartitionReport),
		reportAdded:    make(chan struct{}, 1), refreshRequested: make(chan struct{}, 1),
	}
	c.router = route.New(c.pool, c.ListGroupAddresses)
	c.router.ForwardedMethods = control.ForwardedMethods
	c.router.AddAddressSource(func() []string { return runtime.Seeds }) // Every address in the cached map may be out of date.
	c.current.Store(&clustermap.Map{})
	c.announcements.directory = runtime.DataDirectory
	c.announcedHistoryID.Store("")
	c.Clock.ExpectSamples()
	c.hasComparedClock.Store(runtime.Role != node.RoleGateway)
	runtime.Peers.SetRegistry(c.findRegistration)
	c.contactTime.Store(new(time.Now()))
	c.nextRefresh.Store(&refreshRound{done: make(chan struct{})})
	c.Accounts = accounts.NewClient(runtime, accountsControl{c}, c.pool, &c.Clock)
	return c
}

// Run sends heartbeats until ctx ends, and then returns nil. It returns an error if the control
// group refuses the node permanently, as after `tessera node remove`.
func (c *Client) Run(ctx context.Context) error {
	rpc.HandleUnary(c.runtime.Server, control.MethodRelayProbe, c.relayProbe)
	rpc.HandleUnary(c.runtime.Server, control.MethodReadWitnessReport, c.buildWitnessReport)
	rpc.HandleUnary(c.runtime.Server, control.MethodAnnounceGateway, c.acceptAnnouncement)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return c.sendHeartbeats(ctx) })
	tasks.Go(func() error { return c.compareClocks(ctx) })
	tasks.Go(func() error { return wait.RunOnSignal(ctx, c.reportAdded, c.sendReports) })
	tasks.Go(func() error { return wait.RunOnSignal(ctx, c.refreshRequested, c.runRefresh) })
	tasks.Go(func() error { return c.Accounts.Run(ctx) })
	return tasks.Wait()
}

// Map returns the cached map. It is never nil.
func (c *Client) Map() *clustermap.Map { return c.current.Load() }

// GetCacheAge returns the time since the control group last confirmed the caches.
func (c *Client) GetCacheAge() time.Duration { return time.Since(*c.contactTime.Load()) }

// Router returns the router that the client uses.
func (c *Client) Router() *route.Router { return c.router }

// Pool returns the connection pool that the client uses.
func (c *Client) Pool() *rpc.Pool { return c.pool }

// WaitReady blocks until this process is registered, the partition table exists, and a gateway has
// every account and has compared its clock.
func (c *Client) WaitReady(ctx context.Context) error {
	_, err := c.current.WaitUntil(ctx, func(current *clustermap.Map) bool {
		self := current.Nodes[c.runtime.NodeID]
		return self != nil && self.Incarnation == c.incarnation && len(current.Table) > 0
	})
	if err == nil {
		err = c.Accounts.WaitUntilLoaded(ctx)
	}
	if err == nil {
		_, err = c.hasComparedClock.WaitUntil(ctx, func(hasCompared bool) bool { return hasCompared })
	}
	return err
}

// WaitForChange blocks until the version of the cached map exceeds afterVersion.
func (c *Client) WaitForChange(ctx context.Context, afterVersion uint64) (*clustermap.Map, error) {
	return c.current.WaitUntil(ctx, func(current *clustermap.Map) bool { return current.Version > afterVersion })
}

// WaitForMap blocks until the cached map satisfies condition, and returns that map.
func (c *Client) WaitForMap(ctx context.Context, condition func(*clustermap.Map) bool) (*clustermap.Map, error) {
	return c.current.WaitUntil(ctx, condition)
}

// OnChange registers a callback for every later map. Calls are sequential and precede the moment
// at which Map returns current. The callback must not wait for the client.
func (c *Client) OnChange(callback func(previous, current *clustermap.Map)) {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	c.changeCallbacks = append(c.changeCallbacks, callback)
}

// Refresh returns a map that includes every change committed before the call.
// Concurrent calls share one request.
func (c *Client) Refresh(ctx context.Context) (*clustermap.Map, error) {
	round := c.nextRefresh.Load()
	wait.SendSignal(c.refreshRequested)
	select {
	case <-round.done:
		if round.err != nil {
			return nil, round.err
		}
		return c.Map(), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *Client) runRefresh(ctx context.Context) {
	round := c.nextRefresh.Swap(&refreshRound{done: make(chan struct{})})
	defer close(round.done)
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	// In a partial partition, a follower may reach the leader although this node does not.
	var hasFollowerAnswered atomic.Bool
	hedge := time.AfterFunc(followerReadDelay, func() {
		if c.readFromAnyReplica(ctx) {
			hasFollowerAnswered.Store(true)
			cancel()
		}
	})
	defer hedge.Stop()
	readFromLeader := func(ctx context.Context, address string) error {
		return c.readChanges(ctx, address, control.MethodReadChanges)
	}
	if err := c.router.Do(ctx, control.GroupID, readFromLeader); !hasFollowerAnswered.Load() {
		round.err = err
	}
}

// readChanges brings the caches up to date from the node at address.
func (c *Client) readChanges(ctx context.Context, address string, method rpc.Method) error {
	for {
		var changes controlpb.Changes
		if err := c.pool.Call(ctx, address, method, c.getPosition(), control.ChangesReply{Changes: &changes}); err != nil {
			return err
		}
		if err := c.applyChanges(&changes); err != nil || !changes.AccountDelta.GetHasMore() {
			return err
		}
	}
}

func (c *Client) getPosition() *controlpb.Position {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	position := c.Accounts.GetPosition()
	position.HistoryId, position.MapVersion = c.Map().HistoryID, c.Map().Version
	return position
}

// applyChanges updates the caches. Replies may arrive out of order: one that is not newer than
// the caches is ignored. Map versions increase across a change of the history ID too.
// A reply from an earlier history is an error, because it confirms nothing.
func (c *Client) applyChanges(changes *controlpb.Changes) error {
	arrivalTime := time.Now()
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	previous := c.Map()
	current := previous
	if changes.MapDelta.GetVersion() > previous.Version {
		current = previous.WithDelta(changes.MapDelta)
	}
	if changes.HistoryId != current.HistoryID {
		return rpc.Errorf(rpc.Unavailable, "the reply has history ID %q, and this node has the later %q", changes.HistoryId, current.HistoryID)
	}
	defer c.contactTime.Store(&arrivalTime)
	c.raiseDirectoryVersionLocked(current.TargetVersion)
	c.Accounts.ApplyDelta(current.HistoryID, changes.AccountDelta)
	if current == previous {
		return nil
	}
	if !maps.Equal(previous.Settings, current.Settings) {
		if err := c.runtime.Settings.Replace(current.Settings); err != nil {
			c.runtime.Logger.Warn("some cluster settings were ignored", "error", err)
		}
	}
	for _, callback := range c.changeCallbacks {
		callback(previous, current)
	}
	c.current.Store(current)
	return nil
}

// ListGroupAddresses returns the addresses that may host a replica of group, likeliest leader first.
// It lists every metadata node, because the actual members lag the desired ones.
func (c *Client) ListGroupAddresses(group uint32) []string {
	return control.ListGroupAddresses(c.Map(), group, c.runtime.Seeds)
}

// raiseDirectoryVersionLocked precedes the publication of a map. After a failure the next heartbeat repeats it.
func (c *Client) raiseDirectoryVersionLocked(version uint32) {
	err := c.runtime.DirectoryVersion.Raise(version)
	if err != nil && !c.hasDirectoryVersionError {
		c.runtime.Logger.Error("cannot raise the format version of the data directory", "version", version, "error", err)
	}
	c.hasDirectoryVersionError = err != nil
}

// RunSurvey surveys the cluster. It includes the nodes that only another metadata node can reach.
func (c *Client) RunSurvey(ctx context.Context) *clusterstatus.Survey {
	return clusterstatus.RunNodeSurvey(ctx, c.pool, c.Map(), c.runtime.Seeds)
}
