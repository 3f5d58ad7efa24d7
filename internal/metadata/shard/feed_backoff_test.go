package shard_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestNodeWithoutAReplicaDoesNotKeepAFeedFromItsReplicas(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		replicaAddresses := cluster.addresses
		cluster.startNode("spare")
		var confirmationCount atomic.Int64
		client := cluster.newClient("gateway")
		cluster.goroutines.Go(func() {
			client.Subscribe(t.Context(), 0, nil, func(batch *shard.FeedBatch) {
				if batch.IsConfirmed {
					confirmationCount.Add(1)
				}
			})
		})
		time.Sleep(10 * time.Second)
		cluster.setPartitioned("gateway", true, replicaAddresses...)
		time.Sleep(4 * time.Second) // Each replica times out once, and no backoff ends.
		confirmationCount.Store(0)
		cluster.setPartitioned("gateway", false, replicaAddresses...)
		cluster.waitUntil("the feed is confirmed", time.Second, func() bool { return confirmationCount.Load() > 1 })
	})
}
