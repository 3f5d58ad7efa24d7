package runner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/bench/report"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestSearchConvergesFromBothSides(t *testing.T) {
	for _, capacity := range []float64{0.2, 1, 3.7} {
		best, _, err := SearchRate(0.05, func(rateScale float64) (*report.Report, error) {
			trial := &report.Report{Parameters: report.Parameters{SavesPerSecond: rateScale}}
			if rateScale > capacity {
				trial.SLOFailures = []string{"save_ms.p99"}
			}
			return trial, nil
		})
		require.NoError(t, err)
		require.LessOrEqual(t, best.SavesPerSecond, capacity)
		require.GreaterOrEqual(t, best.SavesPerSecond*1.05, capacity)
	}
}

func TestSearchStopsAtASafetyViolation(t *testing.T) {
	best, trials, err := SearchRate(0.05, func(float64) (*report.Report, error) {
		return &report.Report{Summary: report.Summary{ViolationCount: 1}}, nil
	})
	require.NoError(t, err)
	require.Nil(t, best)
	require.Len(t, trials, 1)
}

func TestSecondStorageFaultChoosesTheNodeThatSharesMostPartitions(t *testing.T) {
	nodes := []*localcluster.Node{{ID: "a"}, {ID: "b"}, {ID: "c"}, {ID: "d"}}
	partitions := []api.Partition{{Members: []string{"a", "b", "d"}}, {Members: []string{"a", "c", "d"}}, {Members: []string{"b", "c"}}}
	activeCounts := map[string]int{"a": 1}
	require.Equal(t, "d", chooseNodes(nodes, 1, activeCounts, countSharedPartitions(partitions, activeCounts))[0].ID)
}

func TestRepairIsTimedFromOutUntilHealthy(t *testing.T) {
	var timer repairTimer
	for second, status := range []api.Cluster{
		{Nodes: []api.Node{{Role: "storage", State: "down"}}, Partitions: api.PartitionSummary{Total: 1, Degraded: 1}},
		{Nodes: []api.Node{{Role: "storage", State: "out"}}, Partitions: api.PartitionSummary{Total: 1, Reconciling: 1}},
		{Partitions: api.PartitionSummary{Total: 1, Reconciling: 1}},
		{Partitions: api.PartitionSummary{Total: 1, Healthy: 1}},
		{Partitions: api.PartitionSummary{Total: 1, Healthy: 1}},
	} {
		timer.observeStatus(time.Unix(int64(second), 0), status)
	}
	require.Equal(t, 2*time.Second, timer.end.Sub(timer.start))
}
