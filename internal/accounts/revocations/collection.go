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

// collection reads the grants of all gateways and storage nodes once, in a new history. It asks every storage node,
// because the holders change with the map.
type collection struct {
	log     *Log
	fetches sync.WaitGroup

	mutex sync.Mutex
	// hasAnswered has a key for each node that has been asked.
	hasAnswered map[string]bool
	// newGrants are those that the store lacked. A full store may have declined them.
	newGrants []accounts.Grant
	// unconfirmedPurges holds the purges that only one storage node has named, with its ID. One such node may not erase files.
	unconfirmedPurges map[accounts.Grant]string
}

func newCollection(log *Log) *collection {
	return &collection{log: log, hasAnswered: map[string]bool{}, unconfirmedPurges: map[accounts.Grant]string{}}
}

// askHolders starts a fetch, which lasts until it succeeds or ctx ends, from each node that has none.
// It returns the nodes that have not answered and are neither out nor removed, and whether a storage node has answered.
func (c *collection) askHolders(ctx context.Context) (silent []*clustermap.Node, hasStorageAnswer bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, holder := range slices.Concat(c.log.control.Map().ListNodes(clustermap.RoleStorage), c.log.listPeers()) {
		hasAnswered, isAsked := c.hasAnswered[holder.ID]
		if !isAsked {
			c.hasAnswered[holder.ID] = false
			c.fetches.Go(func() { c.fetchUntilAnswered(ctx, holder.ID) })
		}
		if hasAnswered {
			hasStorageAnswer = hasStorageAnswer || holder.Role == clustermap.RoleStorage
		} else if holder.State != placement.Out {
			silent = append(silent, holder)
		}
	}
	return silent, hasStorageAnswer
}

func (c *collection) fetchUntilAnswered(ctx context.Context, nodeID string) {
	for delay := collectionPollInterval; ; delay = min(2*delay, maxFetchRetryDelay) {
		holder := c.log.control.Map().Nodes[nodeID] // Its address may change.
		if holder == nil {
			return
		}
		grants, _, err := c.log.fetchGrants(ctx, holder.Address, grantCursor{})
		if err == nil || delay == maxFetchRetryDelay && c.log.isEarlierRelease(err) {
			c.addAnswer(holder, grants)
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
			if grant.Kind == accounts.GrantFile && holder.Role == clustermap.RoleStorage && cmp.Or(c.unconfirmedPurges[grant], holder.ID) == holder.ID {
				c.unconfirmedPurges[grant] = holder.ID
				continue
			}
			delete(c.unconfirmedPurges, grant)
			c.newGrants = append(c.newGrants, grant)
		}
		accepted = append(accepted, grant)
	}
	c.log.addFetchedGrants(accepted)
	c.hasAnswered[holder.ID] = true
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
			c.log.logger.Warn("the new history is not served until more storage nodes have sent their revocations", "silent_domain_count", domainCount)
		}
		if err := wait.Sleep(ctx, collectionPollInterval); err != nil {
			return err
		}
	}
}

// replayLateAnswers passes the grants of the remaining nodes to replay, and returns nil once none is silent.
func (c *collection) replayLateAnswers(ctx context.Context, replay func([]accounts.Grant)) error {
	for {
		silent, _ := c.askHolders(ctx)
		if grants := c.takeNewGrants(); len(grants) > 0 {
			replay(grants)
		}
		if len(silent) == 0 {
			c.reportUnconfirmedPurges()
			return ctx.Err()
		}
		if err := wait.Sleep(ctx, repetitionRetryDelay); err != nil {
			return err
		}
	}
}

func (c *collection) reportUnconfirmedPurges() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for grant, nodeID := range c.unconfirmedPurges {
		c.log.logger.Warn("a purge that only one storage node names was not repeated", "grant", grant, "node", nodeID)
	}
}
