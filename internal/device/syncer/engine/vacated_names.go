package engine

import (
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// vacateName moves node to destination, a name that the engine has chosen in the same directory.
// It records that durably first, because after a crash the move would look like a user's.
func (w *diskWriter) vacateName(node *tree.Node, destination tree.Location) error {
	if err := w.usage.checkUnused(node); err != nil {
		return err
	}
	w.state.PendingRename = &statedb.PendingRename{NodeID: node.ID, Name: destination.Name}
	defer func() { w.state.PendingRename = nil }()
	if err := w.saveStateDurably(); err != nil {
		return err
	}
	return w.moveLocal(node, destination)
}

// finishPendingRename follows each scan. After a crash in vacateName, it lets the base follow the entry.
func (d *syncedDirectory) finishPendingRename() {
	pending := d.state.PendingRename
	if d.state.PendingRename = nil; pending == nil {
		return
	}
	if node := d.trees.FindByID(pending.NodeID); node != nil && node.IsMoved(tree.Local) && node.Local.Name == pending.Name {
		d.trees.SetSynced(node, node.Synced.WithLocation(node.Local.Location))
	}
}
