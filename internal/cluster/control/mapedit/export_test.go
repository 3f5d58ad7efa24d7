package mapedit

import (
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// MapEditor applies the leader's edits to Current without Raft, each in its own version.
type MapEditor struct{ Current *clustermap.Map }

func (e *MapEditor) commitEdit(apply func(*Builder) error) error {
	next := NewBuilder(e.Current, time.Time{})
	err := apply(next)
	next.PlanAssignments()
	e.Current = &next.Map
	return err
}

func (e *MapEditor) ApplyUpdate(update *controlpb.MapUpdate) error {
	return e.commitEdit(func(b *Builder) error { return b.ApplyUpdate(update) })
}

func (e *MapEditor) RegisterNode(heartbeat *controlpb.Heartbeat) error {
	return e.commitEdit(func(b *Builder) error { return b.RegisterNode(heartbeat) })
}

func (e *MapEditor) SetNodeState(nodeID string, state placement.NodeState) error {
	return e.commitEdit(func(b *Builder) error {
		b.updateNode(nodeID, func(node *clustermap.Node) { node.State = state })
		return nil
	})
}

const NewHistoryVersionGap, NewHistoryEpochGap = newHistoryVersionGap, newHistoryEpochGap

func (b *Builder) UpdateNode(nodeID string, modify func(*clustermap.Node)) {
	b.updateNode(nodeID, modify)
}

func (b *Builder) ApplyReports(batch *controlpb.ReportBatch) { b.applyReports(batch) }
