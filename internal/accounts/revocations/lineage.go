package revocations

import (
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// A restore from a repository undoes the purges and the changes of members after its point, but a node of the former cluster may keep
// its data directory or still run. Each holder therefore discards those grants when its map has a new clustermap.RevocationLineage,
// and grants move only between nodes whose maps have the same one.

// lineageField is the part of a request that names the sender's lineage.
type lineageField struct {
	// Lineage is nil from a release without lineages.
	Lineage *string `json:"lineage,omitempty"`
}

func newLineageField(current *clustermap.Map) lineageField {
	return lineageField{new(current.GetRevocationLineage())}
}

// enterLineage returns the lineage of the node's map. The store then has only the earlier grants that outlast a restore point.
func (h *Holder) enterLineage() lineageField {
	h.lineageMutex.Lock()
	defer h.lineageMutex.Unlock()
	return h.enterLineageLocked()
}

func (h *Holder) enterLineageLocked() lineageField {
	current := h.getMap()
	discardedCount, hasChanged := h.store.enterLineage(current.GetRevocationLineage(), current.HistoryID)
	if hasChanged {
		wait.SendSignal(h.flushRequested)
	}
	if discardedCount > 0 {
		h.logger.Warn("the cluster was restored from a repository, so the former cluster's purges and removals of members were discarded", "count", discardedCount)
	}
	return newLineageField(current)
}

// runInLineage calls transfer if the node is in the expected lineage, which it cannot leave during the call.
func (h *Holder) runInLineage(expected lineageField, transfer func()) error {
	h.lineageMutex.Lock()
	defer h.lineageMutex.Unlock()
	if actual := h.enterLineageLocked(); expected.Lineage != nil && *expected.Lineage != *actual.Lineage {
		return rpc.Errorf(rpc.Unavailable, "the node's map has the revocation lineage %q, expected %q", *actual.Lineage, *expected.Lineage)
	}
	transfer()
	return nil
}
