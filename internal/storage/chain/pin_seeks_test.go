package chain

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVerifiedPinsOfSmallBlocksShareTheirReadsAndFindCorruption(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		const seekTime = 8 * time.Millisecond
		blocks := cluster.writeBlocks(200, 100)
		corrupt := cluster.writeBlocks(1, 100)[0]
		for _, id := range testNodeIDs[:3] {
			cluster.nodes[id].disk.ReadDelay.Store(int64(seekTime))
		}
		blocks = append(blocks, corrupt)
		slices.Reverse(blocks)
		startTime := time.Now() // The clock is simulated.
		require.Empty(t, cluster.pinBlocks(blocks, PinVerified).Missing)
		require.Less(t, time.Since(startTime), 3*seekTime)

		for _, id := range testNodeIDs[:3] {
			cluster.corruptLastByte(id)
		}
		result := cluster.pinBlocks(blocks, PinVerified)
		require.Len(t, result.Missing, 1)
		require.Equal(t, corrupt.Hash, result.Missing[0])
	})
}
