package mapedit_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/control/mapedit"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestReportInTheVersionOfAReturnDoesNotClearTheReturningNode(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		base := mapedit.NewBuilder(h.GetMap(), time.Now())
		partition := *base.Table[0]
		partition.Reconciled, partition.Lost = []string{"storage-0", "storage-2"}, []string{"storage-0", "storage-1"}
		base.Table[0] = &partition
		base.UpdateNode("storage-2", func(node *clustermap.Node) { node.State = placement.Down })

		next := mapedit.NewBuilder(&base.Map, time.Now())
		next.UpdateNode("storage-2", func(node *clustermap.Node) { node.State = placement.Up })
		next.ApplyReports(&controlpb.ReportBatch{
			NodeId: "storage-1", Incarnation: h.GetMap().Nodes["storage-1"].Incarnation, Reports: []*controlpb.PartitionReport{{Version: partition.Version}},
		})
		require.True(t, next.Table[0].IsReconciled())
		require.Equal(t, partition.Lost, next.Table[0].Lost)
	})
}
