package core

import "github.com/tessera-drive/tessera/internal/raft/replicapb"

// isAheadOfForcedRecovery reports whether membership follows a forced recovery whose source may have lacked entries of this replica.
func (r *replica) isAheadOfForcedRecovery(membership *replicapb.Membership) bool {
	return r.hasState() && membership.Epoch != r.membership.Epoch &&
		(membership.SourceEpoch != r.membership.Epoch || r.log.getLastID().isAfter(entryID{membership.SourceTerm, membership.SourceIndex}))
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
