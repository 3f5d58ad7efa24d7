package fsck

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/jobs"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestCheckOfAllPartitionsProceedsInBoundedRounds(t *testing.T) {
	const roundCount = 16
	clusterMap := &clustermap.Map{Losses: clustermap.Losses{Suspects: map[placement.PartitionID]uint64{}}}
	for id := range placement.PartitionID(roundCount * minRoundLength) {
		clusterMap.Table, clusterMap.Losses.Suspects[id] = append(clusterMap.Table, &placement.Partition{ID: id}), 1
	}
	monitor, isChecked := &Monitor{Environment: jobs.NewEnvironment(nil, nil)}, map[placement.PartitionID]bool{}
	for range roundCount {
		var isDue map[placement.PartitionID]bool
		isDue, monitor.backoffs = monitor.selectPartitions(clusterMap)
		require.Len(t, isDue, minRoundLength)
		maps.Copy(isChecked, isDue)
	}
	require.Len(t, isChecked, len(clusterMap.Table))
}
