package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestIncomingHolderNeverHandsOffAndYieldsToRepair(t *testing.T) {
	clusterMap := newTestMap(2)
	for nodeID, node := range clusterMap.Nodes {
		node.Domain = nodeID
	}
	clusterMap.Table[0].Members, clusterMap.Table[0].Standbys = []string{"d", "b", "c"}, nil
	planner := newTestPlanner("d", clusterMap, 0)
	finishTasks(planner, Deferred, planner.StartTasks(startTime))
	transfers := planner.StartTasks(startTime)
	require.Equal(t, []Task{{Transfer, 0}}, transfers)

	moving := *clusterMap
	moving.Table = placement.Table{clusterMap.Table[0], new(*clusterMap.Table[1])}
	moving.Table[1].Move = placement.Move{Source: "a", Target: "d"}
	planner.countBlocks = func(placement.PartitionID) int { return 1 }
	planner.Update(&moving, startTime, Intervals{})
	require.Empty(t, planner.StartTasks(startTime))
	finishTasks(planner, Completed, transfers)
	require.Equal(t, []Task{{Move, 1}}, planner.StartTasks(startTime.Add(scanInterval)))
}

func TestPlanningTimeIsLinearInThePartitionCount(t *testing.T) {
	const partitionCount = 2000
	clusterMap, callCount := newTestMap(partitionCount), 0
	planner := NewPlanner("d", func(placement.PartitionID) int { callCount++; return 1 })
	finishedCount := 0
	for range partitionCount {
		planner.Update(clusterMap, startTime, Intervals{})
		tasks := planner.StartTasks(startTime)
		finishTasks(planner, Completed, tasks)
		finishedCount += len(tasks)
	}
	require.Equal(t, partitionCount, finishedCount)
	require.Equal(t, partitionCount, callCount)
}
