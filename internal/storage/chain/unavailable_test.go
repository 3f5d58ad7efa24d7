package chain

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// It is the regression test of X140. The clock is simulated, so the durations are exact.
func TestRequestsForUnavailableBlocksDoNotHoldTheLinkWindow(t *testing.T) {
	const blockSize, unavailableCount = 4 << 20, 6
	for _, scenario := range []struct {
		name            string
		isPaused, isUp  bool
		maxReadDuration time.Duration
	}{
		{name: "killed", isUp: true, maxReadDuration: time.Second},
		{name: "paused and down", isPaused: true, maxReadDuration: time.Second},
		{name: "paused and undetected", isPaused: true, isUp: true, maxReadDuration: 3 * time.Second},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			runWithTopology(t, TopologyAutomatic, func(t *testing.T, cluster *testCluster) {
				blocks := cluster.makeBlocks(2, blockSize)
				available, unavailable := blocks[0], blocks[1]
				require.NoError(t, cluster.nodes["d"].store.Put(blocks[:1], 1))
				cluster.stopMembers(scenario.isPaused, scenario.isUp)
				ctx, cancel := context.WithCancel(WithTenant(t.Context(), 1))
				var readers sync.WaitGroup
				defer readers.Wait()
				defer cancel()
				for range unavailableCount {
					readers.Go(func() {
						for ctx.Err() == nil {
							_, _ = cluster.client.Read(ctx, unavailable.Ref())
						}
					})
				}
				for range 4 {
					time.Sleep(4 * time.Second)
					startTime := time.Now()
					_, err := cluster.client.Read(WithTenant(t.Context(), 2), available.Ref())
					require.NoError(t, err)
					require.LessOrEqual(t, time.Since(startTime), scenario.maxReadDuration)
				}
			})
		})
	}
}

func TestWriteWithoutAQuorumDoesNotHoldOrShrinkTheLinkWindow(t *testing.T) {
	runWithTopology(t, TopologyAutomatic, func(t *testing.T, cluster *testCluster) {
		cluster.stopMembers(false, false)
		result := make(chan error)
		go func() {
			_, err := cluster.client.Write(workclass.NewContext(t.Context(), workclass.Bulk), cluster.makeBlocks(1, 1<<20))
			result <- err
		}()
		time.Sleep(5 * time.Second)
		queue := &cluster.client.writes[workclass.Bulk].credit
		queue.mutex.Lock()
		usedWindow := queue.usedWindow
		queue.mutex.Unlock()
		require.ErrorIs(t, <-result, ErrUnavailable)
		require.Zero(t, usedWindow)
		require.Zero(t, queue.addedWindow)
	})
}

// stopMembers kills or pauses the members of the partition. Unless isUp is set, the client's map has them as down.
func (c *testCluster) stopMembers(isPaused, isUp bool) {
	for _, id := range testNodeIDs[:placement.MemberCount] {
		if isPaused {
			c.setPaused(id, true)
		} else {
			c.nodes[id].kill()
		}
		if !isUp {
			c.changeMap(func(changed *clustermap.Map) { changed.Nodes[id].State = placement.Down })
		}
	}
	c.refreshClient()
}
