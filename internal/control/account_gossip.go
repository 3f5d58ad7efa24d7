package control

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/control/controlpb"
)

// Gateways and metadata nodes keep the recent account changes. One that has lost contact with the control
// group reads them from all the others. A revocation therefore follows every path that a gateway can
// use to read or write a shard, and needs no quorum once it is committed. See journal/revocation.md.
const (
	// maxRecentChanges is below maxAccountChanges, so the recent changes fit in one AccountDelta.
	maxRecentChanges = 4096
	// gossipDelay is the time without contact after which gossip starts. It exceeds heartbeatHoldTime.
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
	return max(change.User.GetChangedAt(), change.Device.GetChangedAt())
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
	if excessCount := len(r.changes) - maxRecentChanges; excessCount > 0 {
		r.changes, r.baseVersion = slices.Clone(r.changes[excessCount:]), getChangeVersion(r.changes[excessCount-1])
	}
	return r
}

// applyAccountDeltaLocked applies a delta of historyID, which may be nil. The caller holds applyMutex.
func (c *Client) applyAccountDeltaLocked(historyID string, delta *controlpb.AccountDelta) {
	recent := c.recentAccounts.load()
	isNewHistory := recent.historyID != historyID
	if isNewHistory {
		recent = recentAccounts{historyID: historyID}
		c.requiredAccountVersion.Store(0)
	}
	if c.accounts != nil {
		c.notifyRevocationsLocked(c.accounts.applyDelta(delta, isNewHistory))
		if delta.GetBaseVersion() > recent.version {
			c.requiredAccountVersion.Store(max(c.requiredAccountVersion.Load(), delta.Version))
			delta = nil
		}
	}
	c.recentAccounts.store(recent.withDelta(delta))
}

// IsMissingAccountChanges reports whether this gateway knows of account changes that no reachable node
// has supplied. Any of them may be a revocation.
func (c *Client) IsMissingAccountChanges() bool {
	return c.requiredAccountVersion.Load() > c.recentAccounts.load().version
}

// listAccountPeers returns the nodes that keep the recent account changes.
func (m *Map) listAccountPeers() []*Node {
	return slices.Concat(m.ListNodes(RoleGateway), m.ListNodes(RoleMetadata))
}

// readRecentAccounts answers gossip. The delta starts after position if the changes in between are no longer kept.
func (c *Client) readRecentAccounts(_ context.Context, position *controlpb.Position) (*controlpb.Changes, error) {
	recent := c.recentAccounts.load()
	changes := &controlpb.Changes{HistoryId: recent.historyID}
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
		if c.GetCacheAge() >= gossipDelay {
			c.runGossipRound(ctx)
		}
		sleepUntil(ctx, c.contactTime.Load().Add(gossipDelay))
	}
	return nil
}

// runGossipRound takes gossipInterval. It does not reset the cache age, because the peers may be equally stale.
func (c *Client) runGossipRound(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, gossipInterval)
	defer cancel()
	position := c.getPosition()
	var reads sync.WaitGroup
	for _, peer := range c.Map().listAccountPeers() {
		reads.Go(func() {
			var changes controlpb.Changes
			if c.pool.Call(ctx, peer.Address, methodReadRecentAccounts, position, &changes) != nil {
				return
			}
			c.applyMutex.Lock()
			defer c.applyMutex.Unlock()
			if changes.HistoryId == c.Map().HistoryID {
				c.applyAccountDeltaLocked(changes.HistoryId, changes.AccountDelta)
			}
		})
	}
	reads.Wait()
	<-ctx.Done()
}
