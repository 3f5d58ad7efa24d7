package shard

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	maxUsersPerBatch = 1024
	// maxBatchDelay is how long a batch waits for its predecessor, which a shard without a quorum may hold up.
	maxBatchDelay = 100 * time.Millisecond
)

// membershipBatch reads the memberships of several users with one query for each shard.
// Users join only before it starts, so each of its reads is linearizable for each of them.
type membershipBatch struct {
	ctx    context.Context
	cancel context.CancelFunc
	routes routing.Table
	reads  []membershipRead // in the order of routes.ListShards

	// membershipBatcher.mutex guards these. The batch is canceled when its last reader leaves.
	users       map[string]struct{}
	readerCount int
}

// membershipRead is valid once finished is closed.
type membershipRead struct {
	shard             int
	finished          chan struct{}
	historyID         string
	membershipsByUser map[string][]*journalpb.Membership
	err               error
}

// waitForResult prefers a result to the end of ctx.
func (r *membershipRead) waitForResult(ctx context.Context) error {
	select {
	case <-r.finished:
	case <-ctx.Done():
	}
	select {
	case <-r.finished:
		return r.err
	default:
		return fmt.Errorf("%w: %w", rpc.Errorf(rpc.Unavailable, "a shard has not listed the namespaces"), ctx.Err())
	}
}

// membershipBatcher starts a batch when the previous one has finished, so an idle client does not wait.
type membershipBatcher struct {
	mutex sync.Mutex
	// pending has not started, and is nil without users.
	pending *membershipBatch
	// isDelaying is set while a new batch must wait.
	isDelaying bool
}

// joinMembershipBatch returns a batch for principals that has not read anything yet. The caller must call leave.
func (c *Client) joinMembershipBatch(principals ...string) (batch *membershipBatch, leave func()) {
	batcher := c.membershipBatcher
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	if batcher.pending == nil {
		batcher.pending = newMembershipBatch(c.GetRoutes())
	}
	batch = batcher.pending
	for _, principal := range principals {
		batch.users[principal] = struct{}{}
	}
	batch.readerCount++
	// A shard of an earlier release reads one user in each query.
	if !batcher.isDelaying || len(batch.users) >= maxUsersPerBatch || c.GetClusterVersion() < 4 {
		c.startPendingBatchLocked()
	}
	return batch, func() {
		batcher.mutex.Lock()
		defer batcher.mutex.Unlock()
		if batch.readerCount--; batch.readerCount == 0 {
			if batch.cancel(); batch == batcher.pending {
				batcher.pending = nil
			}
		}
	}
}

func newMembershipBatch(routes routing.Table) *membershipBatch {
	batch := &membershipBatch{routes: routes, users: map[string]struct{}{}}
	batch.ctx, batch.cancel = context.WithCancel(context.Background())
	for _, shard := range routes.ListShards() {
		batch.reads = append(batch.reads, membershipRead{shard: shard, finished: make(chan struct{})})
	}
	return batch
}

func (c *Client) startPendingBatchLocked() {
	batcher := c.membershipBatcher
	batch := batcher.pending
	if batcher.pending, batcher.isDelaying = nil, batch != nil; batch == nil {
		return
	}
	users := slices.Sorted(maps.Keys(batch.users))
	startSuccessor := sync.OnceFunc(func() {
		batcher.mutex.Lock()
		defer batcher.mutex.Unlock()
		c.startPendingBatchLocked()
	})
	go func() {
		defer startSuccessor()
		defer time.AfterFunc(maxBatchDelay, startSuccessor).Stop()
		var readers sync.WaitGroup
		for index := range batch.reads {
			readers.Go(func() { c.readMemberships(batch.ctx, batch.routes, users, &batch.reads[index]) })
		}
		readers.Wait()
	}()
}

func (c *Client) readMemberships(ctx context.Context, routes routing.Table, users []string, read *membershipRead) {
	defer close(read.finished)
	read.membershipsByUser, read.err = collectMemberships(routes, read.shard, users, func(query *journalpb.Query) (*journalpb.Answer, error) {
		query.HistoryId = read.historyID
		answer, err := c.queryInHistory(ctx, read.shard, query)
		read.historyID = query.HistoryId
		return answer, err
	})
}

// collectMemberships calls sendQuery until shard has listed the memberships of all users.
func collectMemberships(routes routing.Table, shard int, users []string,
	sendQuery func(*journalpb.Query) (*journalpb.Answer, error)) (map[string][]*journalpb.Membership, error) {
	membershipsByUser := map[string][]*journalpb.Membership{}
	for len(users) > 0 {
		answer, err := sendQuery(&journalpb.Query{Type: journalpb.Query_LIST_NAMESPACES, User: users[0], FurtherUsers: users[1:], Coverage: NewCoverage(routes, shard)})
		if err != nil {
			return nil, err
		}
		for _, membership := range answer.Memberships {
			user := cmp.Or(membership.User, users[0])
			membershipsByUser[user] = append(membershipsByUser[user], membership)
		}
		users = users[min(1+int(answer.FurtherUserCount), len(users)):]
	}
	return membershipsByUser, nil
}
