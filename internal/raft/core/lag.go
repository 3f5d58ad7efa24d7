package core

import (
	"time"

	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// flowControl delays proposals while the load exceeds what a working voter can apply.
//
// A quorum alone would let that voter fall behind without limit. The leader waits only while its own
// state machine is saturated, so a slow voter delays nothing under a load that the leader carries easily.
// A voter that is silent, or behind the memory log, delays nothing either.
type flowControl struct {
	// appliedIndexes holds this replica's applied index at the last ticks, as a ring.
	appliedIndexes [maxVoterLagTicks]uint64
	isDelaying     bool
}

func (r *replica) advanceFlowControl() {
	oldest := &r.flowControl.appliedIndexes[r.node.tick%maxVoterLagTicks]
	isLagging := false
	for _, member := range r.membership.Members {
		if other := r.getRemote(member); other.id == r.id || other.appliedIndex >= *oldest {
			other.currentTick = r.node.tick
		} else if member.IsVoter && r.node.tick-other.appliedTick < leaseTicks && other.appliedIndex >= r.log.base.index {
			isLagging = true
		}
	}
	r.flowControl.isDelaying = r.isLeader() && isLagging && r.node.IsApplySaturated(r.group)
	*oldest = r.applied.index
}

// measureLag returns how far member is behind this leader.
func (r *replica) measureLag(member *replicapb.Member) group.Lag {
	other := r.getRemote(member)
	lag := group.Lag{NodeID: member.NodeId}
	if other.id != r.id {
		lag.EntryCount = r.applied.index - min(other.appliedIndex, r.applied.index)
		lag.Duration = time.Duration(r.node.tick-max(other.currentTick, r.election.changeTick)) * TickInterval
	}
	return lag
}
