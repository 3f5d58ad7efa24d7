package placement

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The assumptions of docs/operators/capacity.md.
const (
	machineCount, rackCount = 400, 20
	storedBytes             = 3e15
	receiveRate, sendRate   = 50e6, 100e6
	diskFailuresPerYear     = 0.03
	bitErrorRate            = 1e-15
	// Each kind of correlated event destroys this share of the machines, or of the disks, at once.
	correlatedShare, correlatedEventsPerYear = 0.01, 0.1
	secondsPerYear                           = 365 * 24 * 3600
)

// simulateRepair returns the seconds that the slowest receiver or sender needs after the loss of one disk.
func simulateRepair(table Table, input Input, lostIndex int) float64 {
	nodes := slices.Clone(input.Nodes)
	input.Nodes, input.Version = nodes, 2
	nodes[lostIndex].State = Out
	partitionBytes, busySeconds, longest := storedBytes/float64(len(table)), map[string]float64{}, 0.0
	for index, repaired := range table.Plan(input) {
		if !table[index].IsMember(nodes[lostIndex].ID) {
			continue
		}
		for _, nodeID := range repaired.Members {
			if table[index].IsMember(nodeID) {
				busySeconds[nodeID] += partitionBytes / (MemberCount - 1) / sendRate
			} else {
				busySeconds[nodeID] += partitionBytes / receiveRate
			}
			longest = max(longest, busySeconds[nodeID])
		}
	}
	return longest
}

// countCopysets returns the number of distinct member sets after mapping each disk with getUnit.
func countCopysets(table Table, getUnit func(nodeID string) string) float64 {
	sets := map[[MemberCount]string]bool{}
	for _, partition := range table {
		set := [MemberCount]string{getUnit(partition.Members[0]), getUnit(partition.Members[1]), getUnit(partition.Members[2])}
		slices.Sort(set[:])
		sets[set] = true
	}
	return float64(len(sets))
}

// computeCorrelatedLoss returns the yearly probability that a correlated event covers a copyset.
func computeCorrelatedLoss(copysetCount float64, unitCount int) float64 {
	countTriples := func(count float64) float64 { return count * (count - 1) * (count - 2) }
	coveredShare := countTriples(correlatedShare*float64(unitCount)) / countTriples(float64(unitCount))
	return correlatedEventsPerYear * -math.Expm1(-copysetCount*coveredShare)
}

// BenchmarkRepairTimeAgainstCopysets reports figures of the real planner's tables; its duration means nothing.
func BenchmarkRepairTimeAgainstCopysets(b *testing.B) {
	for _, diskCount := range []int{1, 4, 12} {
		nodes, hosts := makeNodes(machineCount*diskCount, rackCount), map[string]string{}
		for index := range nodes {
			nodes[index].Host = fmt.Sprint("machine-", index%machineCount)
			hosts[nodes[index].ID] = nodes[index].Host
		}
		for _, size := range [][2]int{{4096, 4096}, {16384, 16384}, {32768, 32768}, {65536, 65536}, {32768, 4096}, {65536, 8192}} {
			b.Run(fmt.Sprintf("disks=%d/partitions=%d/copysets=%d", diskCount, size[0], size[1]), func(b *testing.B) {
				input := Input{Nodes: nodes, Version: 1, PartitionsPerCopyset: size[0] / size[1]}
				table, err := NewTable(size[0], input)
				require.NoError(b, err)
				var repairSeconds []float64
				for lostIndex := range 5 {
					repairSeconds = append(repairSeconds, simulateRepair(table, input, lostIndex*len(nodes)/5))
				}
				slices.Sort(repairSeconds)
				exposure := diskFailuresPerYear * repairSeconds[2] / secondsPerYear
				diskSets := countCopysets(table, func(nodeID string) string { return nodeID })
				machineSets := countCopysets(table, func(nodeID string) string { return hosts[nodeID] })
				// A third disk fails during the repair of two, or the last copy has an unreadable sector.
				independentLoss := 3*diskSets*diskFailuresPerYear*exposure*exposure + 6*diskFailuresPerYear*exposure*storedBytes*8/2*bitErrorRate
				correlatedLoss := computeCorrelatedLoss(diskSets, len(nodes)) + computeCorrelatedLoss(machineSets, machineCount)
				counts, maxCount := countMemberships(table), 0
				for _, count := range counts {
					maxCount = max(maxCount, count)
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(repairSeconds[2]/3600, "median-repair-h")
				b.ReportMetric(repairSeconds[4]/3600, "worst-repair-h")
				b.ReportMetric(1e6*independentLoss, "independent-ppm/year")
				b.ReportMetric(1e6*correlatedLoss, "correlated-ppm/year")
				b.ReportMetric(100*float64(MemberCount*len(table))/float64(maxCount*len(nodes)), "usable-%")
			})
		}
	}
}

func TestRepairSpreadsACopysetAndMovesReuniteIt(t *testing.T) {
	nodes := makeNodes(220, 10)
	input := Input{Nodes: nodes[:200], Version: 1, PartitionsPerCopyset: 8}
	table, err := NewTable(4096, input)
	require.NoError(t, err)
	requireReunited := func() {
		table = finishMoves(table, input)
		require.LessOrEqual(t, countCopysets(table, func(nodeID string) string { return nodeID }), 512.0)
	}
	requireReunited()

	nodes[0].State, input.Version = Out, 100
	repaired, receivedCounts := table.Plan(input), map[string]int{}
	for index, partition := range repaired {
		for _, nodeID := range partition.Members {
			if !table[index].IsMember(nodeID) {
				receivedCounts[nodeID]++
			}
		}
	}
	require.Greater(t, len(receivedCounts), countMemberships(table)["node-0"]*8/10)
	table = repaired
	requireReunited()

	before := table
	input.Nodes, nodes[1].IsDraining = nodes, true
	requireReunited()
	require.Zero(t, countMemberships(table)["node-1"])
	require.LessOrEqual(t, countMoves(before, table), 21*64, "the new nodes' share and the drained node's")
}
