package chain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func (c *testCluster) assignTwoStandbys() {
	c.assignPartition(placement.Partition{Members: testNodeIDs[:3], Standbys: testNodeIDs[3:]})
	c.refreshClient()
}

// requireProgress writes and pins for 20 s of simulated time, and requires each pair to end within a second.
func (c *testCluster) requireProgress(stored []Block) {
	for index := range 30 {
		startTime := time.Now()
		c.requireDurable(c.writeBlocks(1, 100))
		require.Empty(c.t, c.pinBlocks(stored[index:index+1], PinFromMemory).Missing)
		require.Less(c.t, time.Since(startTime), time.Second, "request %d", index)
		c.requireDurable(stored[index : index+1])
		time.Sleep(700 * time.Millisecond)
	}
}

func TestTwoFaultyNodesDoNotStallRequestsEvenIfTheOthersAreSuspect(t *testing.T) {
	for _, name := range []string{"killed", "paused", "slow disk"} {
		for index, first := range testNodeIDs {
			for _, second := range testNodeIDs[:index] {
				t.Run(name+"/"+first+second, func(t *testing.T) {
					runWithCluster(t, func(_ *testing.T, cluster *testCluster) {
						cluster.assignTwoStandbys()
						stored := cluster.writeBlocks(30, 100)
						for _, id := range testNodeIDs {
							if id == first || id == second {
								nodeFaults[name](cluster, id)
							} else {
								cluster.client.getHealth(id).avoidFor(maxLatenessBackoff)
							}
						}
						cluster.requireProgress(stored)
					})
				})
			}
		}
	}
}

func TestClientUsesNodesThatOnlyTheControlGroupCannotReach(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, cluster *testCluster) {
		stored := cluster.writeBlocks(30, 100)
		cluster.changeMap(func(changed *clustermap.Map) {
			changed.Nodes["a"].State, changed.Nodes["d"].State = placement.Down, placement.Down
		})
		cluster.assignTwoStandbys()
		cluster.setPaused("b", true)
		cluster.setPaused("c", true)
		cluster.requireProgress(stored)
	})
}

func TestIsolatedClientRefusesQuicklyAndRecovers(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.assignTwoStandbys()
		stored := cluster.writeBlocks(30, 100)
		for _, id := range testNodeIDs[1:4] {
			cluster.setPaused(id, true)
		}
		partitionTime := time.Now()
		for time.Since(partitionTime) < 30*time.Second {
			startTime := time.Now()
			_, err := cluster.client.Write(t.Context(), cluster.makeBlocks(1, 100))
			require.ErrorIs(t, err, ErrUnavailable)
			_, err = cluster.client.Pin(t.Context(), listRefs(stored), PinFromMemory)
			require.ErrorIs(t, err, ErrUnavailable)
			if time.Since(partitionTime) > 7*time.Second {
				require.Less(t, time.Since(startTime), time.Second, "simulated time")
			}
			time.Sleep(100 * time.Millisecond)
		}
		for _, id := range testNodeIDs[1:4] {
			cluster.setPaused(id, false)
		}
		time.Sleep(time.Second)
		cluster.requireProgress(stored)
	})
}

func TestClientThatReachesNoHolderRefusesReadsQuickly(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		stored := cluster.writeBlocks(1, 100)
		for _, id := range testNodeIDs {
			cluster.setPaused(id, true)
		}
		for partitionTime := time.Now(); time.Since(partitionTime) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
			startTime := time.Now()
			_, err := cluster.client.Read(t.Context(), listRefs(stored)[0])
			require.ErrorIs(t, err, ErrUnavailable)
			if startTime.Sub(partitionTime) > 7*time.Second {
				require.Less(t, time.Since(startTime), time.Second, "simulated time")
			}
		}
		for _, id := range testNodeIDs {
			cluster.setPaused(id, false)
		}
		time.Sleep(time.Second)
		_, err := cluster.client.Read(t.Context(), listRefs(stored)[0])
		require.NoError(t, err)
	})
}
