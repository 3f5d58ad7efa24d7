package control

import (
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// MapEditor applies the leader's edits to Current without Raft, each in its own version.
type MapEditor struct{ Current *clustermap.Map }

func (e *MapEditor) commitEdit(apply func(*draft) error) error {
	next := newDraft(e.Current, time.Time{})
	err := apply(next)
	next.planAssignments()
	e.Current = &next.Map
	return err
}

func (e *MapEditor) ApplyUpdate(update *controlpb.MapUpdate) error {
	return e.commitEdit(func(d *draft) error { return d.applyUpdate(update) })
}

func (e *MapEditor) RegisterNode(heartbeat *controlpb.Heartbeat) error {
	return e.commitEdit(func(d *draft) error { return d.registerNode(heartbeat) })
}

func (e *MapEditor) SetNodeState(nodeID string, state placement.NodeState) error {
	return e.commitEdit(func(d *draft) error {
		d.updateNode(nodeID, func(node *clustermap.Node) { node.State = state })
		return nil
	})
}
