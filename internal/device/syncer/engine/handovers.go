package engine

import (
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// One save does not prove that every application here has loaded another device's revision. So that revision
// stays recorded as a statedb.Handover, for the file and for its path, while the saves here have a part of its change.

// findHandover returns the handover that applies once the file with keys has the content contentID, or nil. The last key has priority.
func (l *predecessorLog) findHandover(contentID block.Hash, keys ...statedb.PredecessorKey) *statedb.Handover {
	for _, key := range slices.Backward(keys) {
		if record, _ := l.database.FindPredecessors(key); record.Handovers != (statedb.Handovers{}) {
			return record.Handovers.Select(contentID)
		}
	}
	return nil
}

// setHandovers stores handovers for the file node and for its path.
func (l *predecessorLog) setHandovers(node *tree.Node, handovers statedb.Handovers) {
	if handovers.Current == nil && handovers.Next == nil {
		handovers = statedb.Handovers{}
	}
	for _, key := range l.listKeys(node) {
		if record, _ := l.database.FindPredecessors(key); record.Handovers != handovers {
			record.Handovers = handovers
			l.database.SetPredecessors(key, record)
		}
	}
}
