package shard_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// startLoad returns once the leader is busy, and keeps it so until stop is called.
func (c *testCluster) startLoad() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	client := c.newClient("load")
	var requests sync.WaitGroup
	requests.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			requests.Go(func() { _, _ = client.GetNamespace(ctx, owner) })
			for range 3 {
				requests.Go(func() { _ = client.SetMember(ctx, shard.Scope{Namespace: 8, User: "olga"}, "eric", api.RoleViewer) })
			}
		}
	})
	time.Sleep(600 * time.Millisecond)
	return func() {
		cancel()
		requests.Wait()
	}
}

func TestRoundsDelayReadsOnlyUnderLoad(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient("gateway")
		measureReads := func() time.Duration {
			startTime := time.Now()
			var readers sync.WaitGroup
			for range 4 {
				readers.Go(func() {
					for range 5 {
						_, err := client.GetNamespace(t.Context(), owner)
						assert.NoError(t, err)
					}
				})
			}
			readers.Wait()
			return time.Since(startTime)
		}
		measureReads() // finds the leader
		require.Zero(t, measureReads())
		stopLoad := cluster.startLoad()
		assert.Greater(t, measureReads(), 3*batchInterval)
		stopLoad()
		time.Sleep(time.Second)
		require.Zero(t, measureReads())
	})
}

// The clock is simulated, so the durations count only deliberate delays.
func TestOverlappingReadsUseTheNextRound(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient("gateway")
		_, err := client.GetNamespace(t.Context(), owner)
		require.NoError(t, err)
		defer cluster.startLoad()()
		var readers sync.WaitGroup
		for range 30 {
			readers.Go(func() {
				startTime := time.Now()
				_, err := client.GetNamespace(t.Context(), owner)
				assert.NoError(t, err)
				assert.LessOrEqual(t, time.Since(startTime), batchInterval)
			})
			time.Sleep(batchInterval * 3 / 7)
		}
		readers.Wait()
	})
}

func TestBusyClientCommitsOnceAcrossLeaderChange(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		const commitCount = 200
		client, leader := cluster.newClient("gateway"), cluster.findLeader()
		defer cluster.startLoad()()
		var writers sync.WaitGroup
		for index := range commitCount {
			if index == commitCount/2 {
				cluster.setPartitioned(leader, true, append([]string{"gateway"}, cluster.addresses...)...)
			}
			writers.Go(func() {
				_, err := createFile(t.Context(), client, fmt.Sprint(index))
				assert.NoError(t, err)
			})
			time.Sleep(batchInterval / 30)
		}
		writers.Wait()
		namespace, err := client.GetNamespace(t.Context(), owner)
		require.NoError(t, err)
		require.EqualValues(t, commitCount, namespace.Seq)
	})
}
