package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestMemberThatSkippedAHolderIsNotCompleteWhileItsPartitionIsSuspect(t *testing.T) {
	for name, testCase := range map[string]struct {
		downIDs                    []string
		isSuspect, expectsComplete bool
	}{
		"suspect, two holders skipped": {[]string{"b", "c"}, true, false},
		"suspect, one holder skipped":  {[]string{"c"}, true, false},
		"suspect, no holder skipped":   {nil, true, true},
		"not suspect":                  {[]string{"b", "c"}, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			current := &clustermap.Map{Version: 1, Nodes: map[string]*clustermap.Node{}, Table: placement.Table{{Version: 1, Members: []string{"a", "b", "c"}}}}
			for _, nodeID := range current.Table[0].Members {
				current.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID, Domain: nodeID}, Role: clustermap.RoleStorage}
			}
			for _, nodeID := range testCase.downIDs {
				current.Nodes[nodeID].State = placement.Down
			}
			applyEdit := func(edit func(*draft)) {
				next := newDraft(current, time.Time{})
				edit(next)
				current = &next.Map
			}
			if testCase.isSuspect {
				applyEdit(func(d *draft) { d.addSuspects([]uint32{0}) })
			}
			applyEdit(func(d *draft) {
				d.applyReports(&controlpb.ReportBatch{NodeId: "a", Reports: []*controlpb.PartitionReport{{Version: 1}}})
			})
			report := &controlpb.LossReport{CheckedPartitions: []uint32{0, 7}, MapVersion: 1} // This check began before the suspicion.
			applyEdit(func(d *draft) { d.applyLossReport(report) })
			require.Equal(t, []string{"a"}, current.Table[0].Reconciled)
			require.Equal(t, testCase.expectsComplete, current.Table[0].IsComplete("a"))

			report.MapVersion = current.Version
			applyEdit(func(d *draft) { d.applyLossReport(report) })
			require.Equal(t, []string{"a"}, current.Table[0].Complete)
		})
	}
}
