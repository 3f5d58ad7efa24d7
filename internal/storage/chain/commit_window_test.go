package chain

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
)

func TestCommitWindowFollowsTheRatesOfTheNodeAndTheCluster(t *testing.T) {
	type sample struct {
		writesPerSecond int64
		isWindowUsed    bool
	}
	for name, testCase := range map[string]struct {
		nodeCount int
		window    time.Duration
		samples   []sample
	}{
		"large cluster":   {400, 16 * time.Millisecond, []sample{{70, false}, {100, true}, {70, true}, {60, false}, {70, false}}},
		"long window":     {400, 32 * time.Millisecond, []sample{{40, false}, {55, true}, {0, false}}},
		"small cluster":   {10, 16 * time.Millisecond, []sample{{900, false}, {1100, true}, {700, true}, {600, false}}},
		"disabled window": {400, 0, []sample{{10_000, false}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster, nodes := &cachedMap{}, map[string]*clustermap.Node{}
			for index := range testCase.nodeCount {
				nodes[strconv.Itoa(index)] = &clustermap.Node{Role: clustermap.RoleStorage}
			}
			cluster.cached.Store(&clustermap.Map{Nodes: nodes})
			policy := &windowPolicy{cluster: cluster, settings: &settings.Store{}}
			require.NoError(t, policy.settings.Replace(map[string]string{CommitWindow.Key: testCase.window.String()}))
			require.Zero(t, policy.getLength())
			for index, current := range testCase.samples {
				policy.writeCount.Add(current.writesPerSecond)
				time.Sleep(time.Second)
				var expected time.Duration
				if current.isWindowUsed {
					expected = testCase.window
				}
				require.Equal(t, expected, policy.getLength(), "%s, sample %d", name, index)
			}
		})
	}
}

func TestCommitWindowIsBounded(t *testing.T) {
	for text, isValid := range map[string]bool{"0s": true, "1ms": true, "64ms": true, "-1ms": false, "1us": false, "65ms": false, "16": false} {
		_, err := parseCommitWindow(text)
		require.Equal(t, isValid, err == nil, text)
	}
}

func TestOnlyDirectWritesOfSmallSavesCountTowardACommitWindow(t *testing.T) {
	for topology, expectedCount := range map[Topology]int64{TopologyAutomatic: maxUnbatchedWrites, TopologyChain: 0} {
		runWithTopology(t, topology, func(t *testing.T, cluster *testCluster) {
			cluster.changeMap(func(changed *clustermap.Map) { changed.FinalizedVersion = 5 })
			cluster.refreshClient()
			for _, blocks := range [][]Block{cluster.makeBlocks(maxUnbatchedWrites, 100), cluster.makeBlocks(maxUnbatchedWrites+1, 100), cluster.makeBlocks(1, 2<<20)} {
				_, err := cluster.client.Write(t.Context(), blocks)
				require.NoError(t, err)
			}
			for _, id := range testNodeIDs[:3] {
				require.Equal(t, expectedCount, cluster.nodes[id].service.window.writeCount.Load(), "%s, node %s", topology, id)
			}
		})
	}
}
