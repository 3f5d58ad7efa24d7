package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartitionsLeaveAFullMemberThatCannotReconcile(t *testing.T) {
	for seed := range uint64(4) {
		f := newFleet(t, seed, 128, makeNodes(8, 4), func(int) float64 { return 1000 })
		f.runUntilStable()
		full := &f.nodes[0]
		full.IsFull = true // Another program uses the space, so the node's own blocks give no reason to shed.
		for stepCount := 0; stepCount == 0 || slices.ContainsFunc(f.table, func(partition *Partition) bool { return !partition.IsReconciled() }); stepCount++ {
			require.Less(t, stepCount, 500, "partitions stay unreconciled")
			f.runStep()
			moveCount := 0
			for index, partition := range f.table {
				if partition.Move.Source == full.ID {
					moveCount++
				}
				if index%2 == 0 { // These partitions have blocks on standbys.
					next := *partition
					next.Reconciled = slices.DeleteFunc(slices.Clone(next.Reconciled), func(nodeID string) bool { return nodeID == full.ID })
					f.table[index] = &next
				}
			}
			require.LessOrEqual(t, moveCount, 16, "the first moves may free enough space")
		}
	}
}
