package core

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// isDisplacedBy reports whether membership follows a forced recovery that did not inspect this replica, or whose source lacked
// some of its entries. The first case includes a replica that is behind, because a copy is usable only with all its groups.
func (r *replica) isDisplacedBy(membership *replicapb.Membership) bool {
	if !r.hasState() || membership.Epoch == r.membership.Epoch {
		return false
	}
	isSurvivor := slices.ContainsFunc(membership.Survivors, func(survivor *replicapb.Member) bool { return survivor.NodeId == r.node.Self.NodeID })
	return !isSurvivor || membership.SourceEpoch != r.membership.Epoch || r.log.getLastID().isAfter(entryID{membership.SourceTerm, membership.SourceIndex})
}

// runWhenCopied calls done once a copy of the storage holds the whole log of the replica, which must not change meanwhile.
// One copy covers all groups of the node.
func (r *replica) runWhenCopied(done func()) {
	node := r.node
	if r.copiedLog == r.log && r.copiedLastID == r.log.getLastID() || node.CopyStorage == nil {
		done()
		return
	}
	if node.copyWaiters = append(node.copyWaiters, func() { r.runWhenCopied(done) }); len(node.copyWaiters) > 1 {
		return
	}
	lastIDs := make(map[*replicaLog]entryID)
	for _, local := range node.replicas {
		if local.log != nil {
			lastIDs[local.log] = local.log.getLastID()
		}
	}
	node.writer.queueCheckpoint() // Every log is on the disk once this is.
	node.writer.pending.callbacks = append(node.writer.pending.callbacks, func() {
		node.CopyStorage(func() { node.finishCopy(lastIDs) })
	})
}

func (n *Node) finishCopy(lastIDs map[*replicaLog]entryID) {
	for _, local := range n.replicas {
		local.copiedLog, local.copiedLastID = local.log, lastIDs[local.log]
	}
	waiters := n.copyWaiters
	n.copyWaiters = nil
	for _, resume := range waiters {
		resume()
	}
}
