package shard_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The clock is simulated, so the durations count only deliberate delays.
func TestOverlappingReadsUseTheNextRound(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient("gateway")
		_, err := client.GetNamespace(t.Context(), owner)
		require.NoError(t, err)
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
