package accounts

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

// Gateways and metadata nodes keep the recent account changes. One that has lost contact with the control
// group reads them from all the others. A revocation therefore follows every path that a gateway can
// use to read or write a shard, and needs no quorum once it is committed. See journal/revocation.md.
const (
	// MaxRecentChanges is below MaxDeltaChanges, so the recent changes fit in one AccountDelta.
	MaxRecentChanges = 4096
	// gossipDelay is the time without contact after which gossip starts. It exceeds the time for which the control group holds a heartbeat.
	gossipDelay = 1500 * time.Millisecond
	// gossipInterval is the period of the rounds, and the timeout of each.
	gossipInterval = 500 * time.Millisecond
)

// recentAccounts is an immutable suffix of the account changes of one history.
type recentAccounts struct {
	historyID string
	// changes holds every record that changed in (baseVersion, version], oldest first.
	changes              []*controlpb.AccountChange
	baseVersion, version uint64
}

func getChangeVersion(change *controlpb.AccountChange) uint64 {
	return max(change.User.GetChangedAt(), change.Device.GetChangedAt(), change.Group.GetChangedAt())
}

func selectChangesAfter(changes []*controlpb.AccountChange, version uint64) []*controlpb.AccountChange {
	return changes[sort.Search(len(changes), func(index int) bool { return getChangeVersion(changes[index]) > version }):]
}

// withDelta returns r extended by delta, which may be nil. After a gap it holds only delta.
func (r recentAccounts) withDelta(delta *controlpb.AccountDelta) recentAccounts {
	if delta.GetVersion() <= r.version {
		return r
	}
	if delta.BaseVersion > r.version {
		r.changes, r.baseVersion = nil, delta.BaseVersion
	}
	r.changes, r.version = slices.Concat(r.changes, selectChangesAfter(delta.Changes, r.version)), delta.Version
	if delta.DeletedVersion > r.baseVersion {
		r.changes, r.baseVersion = selectChangesAfter(r.changes, delta.DeletedVersion), min(delta.DeletedVersion, r.version)
	}
	if excessCount := len(r.changes) - MaxRecentChanges; excessCount > 0 {
		r.changes, r.baseVersion = slices.Clone(r.changes[excessCount:]), getChangeVersion(r.changes[excessCount-1])
	}
	return r
}

// applyAccountDeltaLocked applies a delta of historyID, which may be nil. The caller holds applyMutex.
func (c *Client) applyAccountDeltaLocked(historyID string, delta *controlpb.AccountDelta) {
	recent := c.recent.Load()
	isNewHistory := recent.historyID != historyID
	if isNewHistory {
		recent = recentAccounts{historyID: historyID}
		c.requiredVersion.Store(0)
	}
	if c.cache != nil {
		if recent.version == 0 {
			c.initialDeletedVersion = delta.GetDeletedVersion()
		}
		if delta.GetDeletedVersion() > max(recent.version, c.initialDeletedVersion) {
			c.requiredVersion.Store(math.MaxUint64)
			wait.SendSignal(c.revocationMissed)
			return
		}
		if isNewHistory {
			c.cache.setHistory(historyID)
		}
		c.notifyRevocationsLocked(c.cache.applyDelta(delta, isNewHistory))
		c.notifyGroupRemovalsLocked()
		if delta.GetBaseVersion() > recent.version {
			c.requiredVersion.Store(max(c.requiredVersion.Load(), delta.Version))
			delta = nil
		}
	}
	c.recent.Store(recent.withDelta(delta))
}

// failOnMissedRevocation returns an error once the account cache may hold a device whose revocation has been deleted.
// That needs RetentionPeriod without contact. The restarted gateway loads the accounts again.
func (c *Client) failOnMissedRevocation(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-c.revocationMissed:
		return fmt.Errorf("this gateway has missed device revocations that are older than %s; restart it", RetentionPeriod)
	}
}

// IsMissingAccountChanges reports whether this gateway knows of account changes that no reachable node
// has supplied. Any of them may be a revocation.
func (c *Client) IsMissingAccountChanges() bool {
	return c.requiredVersion.Load() > c.recent.Load().version
}

// listAccountPeers returns the nodes that keep the recent account changes.
func listAccountPeers(m *clustermap.Map) []*clustermap.Node {
	return slices.Concat(m.ListNodes(clustermap.RoleGateway), m.ListNodes(clustermap.RoleMetadata))
}

// readRecentAccounts answers gossip. The delta starts after position if the changes in between are no longer kept.
func (c *Client) readRecentAccounts(_ context.Context, position *controlpb.Position) (*controlpb.Changes, error) {
	recent := c.recent.Load()
	changes := &controlpb.Changes{HistoryId: recent.historyID, NodeId: c.runtime.NodeID}
	if position.HistoryId == recent.historyID && position.GetAccountVersion() < recent.version {
		baseVersion := max(position.GetAccountVersion(), recent.baseVersion)
		changes.AccountDelta = &controlpb.AccountDelta{BaseVersion: baseVersion, Version: recent.version}
		if baseVersion == position.GetAccountVersion() || position.AllowsAccountGap {
			changes.AccountDelta.Changes = selectChangesAfter(recent.changes, baseVersion)
		} else {
			changes.AccountDelta.BaseVersion = recent.version // The reader could not apply any record.
		}
	}
	return changes, nil
}

// runAccountGossip runs until ctx ends.
func (c *Client) runAccountGossip(ctx context.Context) error {
	for ctx.Err() == nil {
		delay := gossipDelay - c.control.GetCacheAge()
		if c.cache != nil {
			delay = min(delay, leaseGossipDelay-c.lease.Load().getAge())
		}
		if delay > 0 {
			wait.SleepUntil(ctx, time.Now().Add(delay))
		} else {
			c.runGossipRound(ctx)
		}
	}
	return nil
}

// runGossipRound takes at least gossipInterval. It does not reset the cache age, because the peers may be equally stale.
func (c *Client) runGossipRound(parentContext context.Context) {
	ctx, cancel := context.WithTimeout(parentContext, gossipInterval)
	defer cancel()
	startTime, position, hasAnswered := time.Now(), c.GetPosition(), map[string]bool{}
	var reads sync.WaitGroup
	for _, peer := range listAccountPeers(c.control.Map()) {
		reads.Go(func() {
			var changes controlpb.Changes
			if c.pool.Call(ctx, peer.Address, MethodReadRecentAccounts, position, &changes) != nil {
				return
			}
			c.applyMutex.Lock()
			defer c.applyMutex.Unlock()
			if changes.HistoryId == c.recent.Load().historyID {
				c.applyAccountDeltaLocked(changes.HistoryId, changes.AccountDelta)
				hasAnswered[changes.NodeId] = position.HistoryId == changes.HistoryId
			}
		})
	}
	reads.Wait()
	c.renewLeaseFromGossip(parentContext, startTime, hasAnswered)
	<-ctx.Done()
}
