package core

import "github.com/tessera-drive/tessera/internal/raft/replicapb"

// DeclareDestroyed lets each recovery that waits only for nodeID continue as if
// that node had answered with an empty disk. The declaration covers the replica ID
// that the recovery waits for, and ends with that recovery.
func (n *Node) DeclareDestroyed(nodeID string) {
	for _, local := range n.replicas {
		voter := local.findDestroyableVoter()
		if voter == nil || voter.NodeId != nodeID {
			continue
		}
		local.markDirty()
		local.getLogger().Warn("recovering without a node that was declared destroyed", "destroyed_node", nodeID)
		destroyed := local.getRemote(voter)
		if previous := local.recovery.destroyed; previous != nil && previous != destroyed {
			local.recovery.fenceTerm, local.incarnation = 0, 0 // the first round may rest on the previous declaration
			local.recovery.destroyed = destroyed
			local.startRecoveryRound()
			continue
		}
		local.recovery.destroyed = destroyed
		local.advanceRecovery()
	}
}

// findDestroyableVoter returns the voter whose declaration would complete the recovery quorum, or nil.
func (r *replica) findDestroyableVoter() *replicapb.Member {
	if r.recovery == nil || r.recovery.copy != nil || r.isReplacingState || r.node.tick-r.recovery.startTick < responseTimeoutTicks {
		return nil
	}
	for _, voter := range r.recovery.listOtherVoters(r.id) {
		if r.recovery.reports[voter.ReplicaId] == nil && r.hasRecoveryQuorum(r.getRemote(voter)) {
			return voter
		}
	}
	return nil
}
