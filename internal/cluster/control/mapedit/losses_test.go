package mapedit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestPartitionReportedDuringItsCheckStaysSuspect(t *testing.T) {
	current := &clustermap.Map{Table: placement.Table{{ID: 0}, {ID: 1}, {ID: 2}}, Settings: map[string]string{}}
	applyEdit := func(edit func(*Builder)) {
		next := NewBuilder(current, time.Time{})
		edit(next)
		next.Losses = current.WithDelta(next.ComputeDelta(current)).Losses
		current = &next.Map
	}
	applyEdit(func(b *Builder) { b.StartNewHistory("restored") })
	require.Len(t, current.Losses.Suspects, 3)

	report := &controlpb.LossReport{CheckedPartitions: []uint32{0, 1, 2}, MapVersion: current.Version}
	applyEdit(func(b *Builder) { b.addSuspects([]uint32{1, 3}) })
	expected := map[placement.PartitionID]uint64{1: current.Version}
	applyEdit(func(b *Builder) { b.applyLossReport(report) })
	require.Equal(t, expected, current.Losses.Suspects)

	report.MapVersion = current.Version
	applyEdit(func(b *Builder) { b.applyLossReport(report) })
	require.True(t, current.Losses.IsEmpty())
}
