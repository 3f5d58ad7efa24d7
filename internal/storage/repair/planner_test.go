package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

var startTime = time.Unix(1_700_000_000, 0)

// newTestMap returns a map in which a, b and c are the members and d is the standby of every partition.
func newTestMap(partitionCount int, downNodes ...string) *clustermap.Map {
	clusterMap := &clustermap.Map{Nodes: map[string]*clustermap.Node{"a": {}, "b": {}, "c": {}, "d": {}}}
	for _, nodeID := range downNodes {
		clusterMap.Nodes[nodeID].State = placement.Down
	}
	for partition := range placement.PartitionID(partitionCount) {
		clusterMap.Table = append(clusterMap.Table, &placement.Partition{
			ID: partition, Version: 1, Members: []string{"a", "b", "c"}, Standbys: []string{"d"}, Complete: []string{"b", "c"},
		})
	}
	return clusterMap
}

func newTestPlanner(nodeID string, clusterMap *clustermap.Map, blockCount int) *Planner {
	planner := NewPlanner(nodeID, func(placement.PartitionID) int { return blockCount })
	planner.Update(clusterMap, startTime, Intervals{})
	return planner
}

func finishTasks(planner *Planner, outcome Outcome, tasks []Task) {
	for _, task := range tasks {
		planner.Finish(task, outcome, startTime)
	}
}

func TestLastCopyDoesNotWaitForRunningTransfers(t *testing.T) {
	planner := newTestPlanner("a", newTestMap(40), 0)
	for range 40 {
		surveys := slices.DeleteFunc(planner.StartTasks(startTime), func(task Task) bool { return task.Kind != Survey })
		finishTasks(planner, Deferred, surveys)
	}
	require.Equal(t, concurrencyLimits[Transfer], planner.runningCounts[Transfer])

	degraded := newTestMap(40)
	degraded.Table[39].Complete = []string{"b"}
	planner.Update(degraded, startTime, Intervals{})
	require.Equal(t, []Task{{LastCopyTransfer, 39}}, planner.StartTasks(startTime))
}

func TestHolderFailureRestartsTheRunningTask(t *testing.T) {
	planner := newTestPlanner("a", newTestMap(1), 0)
	running := planner.StartTasks(startTime)
	require.Equal(t, running, planner.Update(newTestMap(1, "d"), startTime, Intervals{}))
	require.Empty(t, planner.StartTasks(startTime))
	finishTasks(planner, Completed, running)
	require.Equal(t, []Task{{Survey, 0}}, planner.StartTasks(startTime))
}

func TestFailedTaskIsRetriedAfterADelay(t *testing.T) {
	planner := newTestPlanner("a", newTestMap(1), 0)
	finishTasks(planner, Failed, planner.StartTasks(startTime))
	require.Empty(t, planner.StartTasks(startTime))
	require.Equal(t, []Task{{Survey, 0}}, planner.StartTasks(startTime.Add(minRetryDelay)))
}

func TestOnlyNonMembersWithBlocksHandOff(t *testing.T) {
	require.Empty(t, newTestPlanner("d", newTestMap(1), 0).StartTasks(startTime))
	for _, nodeID := range []string{"d", "not-a-holder"} {
		require.Equal(t, []Task{{HandOff, 0}}, newTestPlanner(nodeID, newTestMap(1), 1).StartTasks(startTime))
	}
}

func TestNewMapCostsNothingForUnchangedPartitionsOfOtherNodes(t *testing.T) {
	clusterMap, callCount := newTestMap(100), 0
	for _, entry := range clusterMap.Table {
		entry.Standbys = nil
	}
	planner := NewPlanner("d", func(placement.PartitionID) int { callCount++; return 0 })
	planner.Update(clusterMap, startTime, Intervals{})

	next := *clusterMap
	next.Table = slices.Clone(next.Table)
	next.Table[7] = new(*next.Table[7])
	next.Table[7].Members, callCount = []string{"a", "b", "d"}, 0
	planner.Update(&next, startTime, Intervals{})
	require.Zero(t, callCount)
	require.Equal(t, []Task{{Survey, 7}}, planner.StartTasks(startTime))
}
