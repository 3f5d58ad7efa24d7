package revocations

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

const (
	// collectionGracePeriod is how long a replay waits for the holders that are up, although enough others have answered.
	collectionGracePeriod  = 2 * time.Second
	collectionPollInterval = 20 * time.Millisecond
	maxFetchRetryDelay     = 500 * time.Millisecond
)

// collection reads the grants of all gateways and storage nodes in a new history, once from each process. It asks every storage
// node, because the holders change with the map. It lasts for the history, because a restored map lacks the newest nodes.
type collection struct {
	log *Log
	// tasks has the fetches and the replays.
	tasks sync.WaitGroup

	mutex sync.Mutex
	// isFetching and answeredIncarnations have node IDs as keys.
	isFetching           map[string]bool
	answeredIncarnations map[string]uint64
	runningReplayCount   int
	// newGrants are those that the store lacked. A full store may have declined them.
	newGrants []accounts.Grant
	// unconfirmedPurges holds the purges that only one storage node has named, with its ID. One such node may not erase files.
	unconfirmedPurges map[accounts.Grant]string
}

func newCollection(log *Log) *collection {
	return &collection{log: log, isFetching: map[string]bool{}, answeredIncarnations: map[string]uint64{}, unconfirmedPurges: map[accounts.Grant]string{}}
}

// askHolders starts a fetch from each node that has none and has not answered since its start, when it may have got another disk.
// It returns the nodes that have never answered and are neither out nor removed, and whether a storage node has answered.
func (c *collection) askHolders(ctx context.Context) (silent []*clustermap.Node, hasStorageAnswer bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, holder := range slices.Concat(c.log.control.Map().ListNodes(clustermap.RoleStorage), c.log.listPeers()) {
		incarnation, hasAnswered := c.answeredIncarnations[holder.ID]
		if (!hasAnswered || incarnation != holder.Incarnation) && !c.isFetching[holder.ID] {
			c.isFetching[holder.ID] = true
			c.tasks.Go(func() { c.fetchUntilAnswered(ctx, holder.ID) })
		}
		if hasAnswered {
			hasStorageAnswer = hasStorageAnswer || holder.Role == clustermap.RoleStorage
		} else if holder.State != placement.Out {
			silent = append(silent, holder)
		}
	}
	return silent, hasStorageAnswer
}

// fetchUntilAnswered also returns when the node is removed or ctx ends.
func (c *collection) fetchUntilAnswered(ctx context.Context, nodeID string) {
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.isFetching, nodeID)
	}()
	for delay := collectionPollInterval; ; delay = min(2*delay, maxFetchRetryDelay) {
		holder := c.log.control.Map().Nodes[nodeID] // Its address may change.
		if holder == nil || holder.State == placement.Removed {
			return
		}
		if _, err := c.log.fetchGrants(ctx, holder.Address, grantCursor{}, func(grants []accounts.Grant) { c.addAnswer(holder, grants) }); err == nil {
			return
		} else if delay == maxFetchRetryDelay && c.log.isEarlierRelease(err) {
			c.addAnswer(holder, nil)
			return
		}
		if wait.Sleep(ctx, delay) != nil {
			return
		}
	}
}

func (c *collection) addAnswer(holder *clustermap.Node, grants []accounts.Grant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var accepted []accounts.Grant
	for _, grant := range grants {
		if !c.log.store.containsGrant(grant) {
			if grant.Kind.IsPurge() && holder.Role == clustermap.RoleStorage && cmp.Or(c.unconfirmedPurges[grant], holder.ID) == holder.ID {
				c.unconfirmedPurges[grant] = holder.ID
				continue
			}
			delete(c.unconfirmedPurges, grant)
			c.newGrants = append(c.newGrants, grant)
		}
		accepted = append(accepted, grant)
	}
	if len(c.newGrants) > 0 { // After a restart they would not be new.
		c.log.addRecord(record{RepeatedHistoryID: noHistoryID})
	}
	c.log.addFetchedGrants(accepted)
	c.answeredIncarnations[holder.ID] = holder.Incarnation
}

func (c *collection) takeNewGrants() (grants []accounts.Grant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	grants, c.newGrants = c.newGrants, nil
	return grants
}

func (c *collection) hasUnconfirmedPurges() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.unconfirmedPurges) > 0
}

// waitForQuorum returns nil once the silent storage nodes cannot hold all the copies of a revocation,
// nor the second copy of a purge that one has named.
func (c *collection) waitForQuorum(ctx context.Context) error {
	for startTime, warningTime := time.Now(), time.Now().Add(callTimeout); ; {
		silent, hasStorageAnswer := c.askHolders(ctx)
		domainCount := countStorageDomains(silent)
		isEnough := domainCount == 0 || domainCount < requiredDomainCount && hasStorageAnswer && !c.hasUnconfirmedPurges()
		if isEnough && (time.Since(startTime) > collectionGracePeriod || !slices.ContainsFunc(silent, (*clustermap.Node).IsUp)) {
			return nil
		}
		if time.Now().After(warningTime) {
			warningTime = time.Now().Add(time.Minute)
			c.log.logger.Warn("the new history is not served, or a backup does not finish, until more storage nodes have sent their revocations", "silent_domain_count", domainCount)
		}
		if err := wait.Sleep(ctx, collectionPollInterval); err != nil {
			return err
		}
	}
}

// startReplay runs replay in a goroutine, so that a shard without a quorum does not delay the grants that arrive later.
func (c *collection) startReplay(replay func()) {
	addToCount := func(difference int) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.runningReplayCount += difference
	}
	addToCount(1)
	c.tasks.Go(func() {
		replay()
		addToCount(-1)
	})
}

// replayLateAnswers passes the grants of each later answer to replay, until ctx ends.
func (c *collection) replayLateAnswers(ctx context.Context, historyID string, replay func([]accounts.Grant)) {
	hasReportedPurges := false
	for err := ctx.Err(); err == nil; err = wait.Sleep(ctx, repetitionRetryDelay) {
		silent, _ := c.askHolders(ctx)
		if grants := c.takeNewGrants(); len(grants) > 0 {
			c.startReplay(func() { replay(grants) })
		}
		c.recordCompletion(ctx, historyID)
		if len(silent) == 0 && !hasReportedPurges {
			hasReportedPurges = true
			c.reportUnconfirmedPurges()
		}
	}
}

// recordCompletion stores historyID if every grant that has arrived is in effect. A restarted gateway then serves while it asks the nodes again.
func (c *collection) recordCompletion(ctx context.Context, historyID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.newGrants) == 0 && c.runningReplayCount == 0 && ctx.Err() == nil { // A replay also returns when ctx ends.
		c.log.addRecord(record{RepeatedHistoryID: historyID})
	}
}

func (c *collection) reportUnconfirmedPurges() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for grant, nodeID := range c.unconfirmedPurges {
		c.log.logger.Warn("a purge that only one storage node names was not repeated", "grant", grant, "node", nodeID)
	}
}
