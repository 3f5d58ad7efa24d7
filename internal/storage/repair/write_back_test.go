package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestIntakeNodesTakeTurnsToWriteBack(t *testing.T) {
	const interval, step = 30 * time.Second, 500 * time.Millisecond
	clusterMap, intake := newTestMap(1), []string{"e", "f", "g"}
	clusterMap.Table[0].Standbys, clusterMap.Table[0].Intake = intake, intake
	var offsets []time.Duration
	for _, nodeID := range intake {
		clusterMap.Nodes[nodeID] = &clustermap.Node{}
	}
	for _, nodeID := range intake {
		planner := NewPlanner(nodeID, func(placement.PartitionID) int { return 1 })
		for offset := time.Duration(0); offset <= 2*interval; offset += step {
			planner.Update(clusterMap, startTime.Add(offset), Intervals{WriteBack: interval})
			for _, task := range planner.StartTasks(startTime.Add(offset)) {
				require.Equal(t, WriteBack, task.Kind)
				planner.Finish(task, Completed, startTime.Add(offset))
				offsets = append(offsets, offset)
			}
		}
	}
	require.Len(t, offsets, 6)
	slices.Sort(offsets)
	for index := range offsets[1:] {
		require.Equal(t, interval/3, offsets[index+1]-offsets[index])
	}
}
