package shard_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// failoverBudget is the part of the 5 s delivery promise for an election and a feed switch.
const failoverBudget = 3 * time.Second

// feedRecorder checks that a feed delivers each seq once and in order, and resets only at its start.
type feedRecorder struct {
	cluster                    *testCluster
	lastSeq, confirmationCount atomic.Uint64
	lastRemoval                atomic.Pointer[shard.Removal]
}

func (c *testCluster) recordFeed(client *shard.Client) *feedRecorder {
	recorder := &feedRecorder{cluster: c}
	filter := shard.NewFeedFilter()
	filter.AddNamespace(owner.Namespace)
	c.goroutines.Go(func() {
		client.Subscribe(c.t.Context(), 0, filter, func(batch *shard.FeedBatch) {
			assert.Equal(c.t, recorder.confirmationCount.Load() == 0, batch.IsReset)
			for _, entry := range batch.Entries {
				assert.EqualValues(c.t, recorder.lastSeq.Add(1), entry.Seq)
			}
			for _, removal := range batch.Removals {
				recorder.lastRemoval.Store(&removal)
			}
			if batch.IsConfirmed {
				recorder.confirmationCount.Add(1)
			}
		})
	})
	c.waitUntil("the feed is confirmed repeatedly", time.Minute, func() bool { return recorder.confirmationCount.Load() > 2 })
	return recorder
}

// requireDelivery commits a file, and requires that the commit and its delivery fit in failoverBudget.
func (r *feedRecorder) requireDelivery(writer *shard.Client) {
	t, deadline := r.cluster.t, time.Now().Add(failoverBudget)
	t.Helper()
	ctx, cancel := context.WithDeadline(t.Context(), deadline)
	defer cancel()
	seq, err := createFile(ctx, writer, fmt.Sprint("file-", r.lastSeq.Load()))
	require.NoError(t, err)
	r.cluster.waitUntil("the commit is delivered", time.Until(deadline), func() bool { return r.lastSeq.Load() == uint64(seq) })
}

func TestFeedContinuesWithoutGapAfterLeaderFailovers(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		writer := cluster.newClient("writer")
		feed := cluster.recordFeed(cluster.newClient("watcher"))
		for round := range 8 {
			// The old leader is alternately unreachable, and reachable but without a quorum.
			peers := cluster.addresses
			if round%2 == 0 {
				peers = append([]string{"writer", "watcher"}, peers...)
			}
			leader := cluster.findLeader()
			cluster.setPartitioned(leader, true, peers...)
			feed.requireDelivery(writer)
			cluster.setPartitioned(leader, false, peers...)
			feed.requireDelivery(writer)
			time.Sleep(time.Duration(round) * time.Second)
		}
	})
}

func TestFeedFindsNewLeaderDespiteUnreachableNodes(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		addresses := []string{cluster.findLeader()}
		for index := range 8 {
			address := fmt.Sprint("unreachable-", index)
			defer cluster.network.Listen(address).Close()
			cluster.setPartitioned(address, true, "writer", "watcher")
			addresses = append(addresses, address)
		}
		cluster.addresses = append(addresses, cluster.addresses...)
		writer := cluster.newClient("writer")
		feed := cluster.recordFeed(cluster.newClient("watcher"))
		cluster.setPartitioned(cluster.findLeader(), true, append([]string{"writer", "watcher"}, cluster.addresses...)...)
		feed.requireDelivery(writer)
	})
}

func TestFeedLeavesFollowerThatStopsHearingFromLeader(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, watcher := cluster.newClient("writer"), cluster.newClient("watcher")
		feed := cluster.recordFeed(watcher)
		leader := cluster.findLeader()
		cluster.setPartitioned(leader, true, "watcher")
		feed.requireDelivery(writer)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		namespace, err := watcher.GetNamespace(ctx, owner)
		require.NoError(t, err)
		require.EqualValues(t, 1, namespace.Seq)

		for _, follower := range cluster.addresses {
			cluster.network.SetBlocked(leader, follower, true)
			feed.requireDelivery(writer)
			cluster.network.SetBlocked(leader, follower, false)
		}
	})
}

func TestFeedIsNotConfirmedWithoutQuorum(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		feed := cluster.recordFeed(cluster.newClient("watcher"))
		for _, address := range cluster.addresses {
			cluster.setPartitioned(address, true, cluster.addresses...)
		}
		time.Sleep(time.Millisecond)
		confirmationCount := feed.confirmationCount.Load()
		time.Sleep(10 * time.Second)
		require.Equal(t, confirmationCount, feed.confirmationCount.Load())

		for _, address := range cluster.addresses {
			cluster.setPartitioned(address, false, cluster.addresses...)
		}
		feed.requireDelivery(cluster.newClient("writer"))
	})
}

func TestFeedReportsRemovedMember(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient("gateway")
		feed := cluster.recordFeed(client)
		require.NoError(t, client.SetMember(t.Context(), owner, "eric", api.RoleViewer))
		require.NoError(t, client.RemoveMember(t.Context(), owner, "eric"))
		cluster.waitUntil("a removal is delivered", time.Second, func() bool { return feed.lastRemoval.Load() != nil })
		require.Equal(t, &shard.Removal{Namespace: owner.Namespace, User: "eric"}, feed.lastRemoval.Load())
	})
}

func TestFeedCarriesOnlySelectedNamespacesAcrossLeaderFailovers(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, watcher, filter := cluster.newClient("writer"), cluster.newClient("watcher"), shard.NewFeedFilter()
		var lastSeq atomic.Uint64
		cluster.goroutines.Go(func() {
			watcher.Subscribe(t.Context(), 0, filter, func(batch *shard.FeedBatch) {
				for _, entry := range batch.Entries {
					lastSeq.Store(uint64(entry.Seq))
				}
			})
		})
		for round := range 6 {
			time.Sleep(3 * time.Second)
			previousSeq := lastSeq.Load()
			_, err := createFile(t.Context(), writer, fmt.Sprint("unselected-", round))
			require.NoError(t, err)
			time.Sleep(time.Second)
			require.Equal(t, previousSeq, lastSeq.Load())

			// In odd rounds the update of the filter is lost, and the next stream confirms it.
			leader, peers := cluster.findLeader(), append([]string{"writer", "watcher"}, cluster.addresses...)
			cluster.setPartitioned(leader, round%2 == 1, peers...)
			<-filter.AddNamespace(owner.Namespace)
			seq, err := createFile(t.Context(), writer, fmt.Sprint("selected-", round))
			require.NoError(t, err)
			cluster.waitUntil("the commit is delivered", failoverBudget, func() bool { return lastSeq.Load() == uint64(seq) })
			cluster.setPartitioned(leader, false, peers...)
			filter.RemoveNamespace(owner.Namespace)
		}
	})
}
