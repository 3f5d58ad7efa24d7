// Package group holds the types that the layers of multiraft share. Package
// multiraft re-exports them.
package group

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// ID identifies a Raft group.
type ID uint32

// Peer is a metadata node.
type Peer struct {
	NodeID  string
	Address string
}

// Placement is the desired location of a group's voters.
type Placement struct {
	Nodes []Peer
	// PreferredLeader is a node ID from Nodes, or empty for no preference.
	PreferredLeader string
	// Sites holds the site of each metadata node by node ID, and is empty in a cluster without sites.
	Sites map[string]string
	// Spares are other nodes that may vote during a move. See PlanNextVoters.
	Spares []Peer
}

// Equal reports whether p and other have equal fields.
func (p Placement) Equal(other Placement) bool {
	return p.PreferredLeader == other.PreferredLeader && slices.Equal(p.Nodes, other.Nodes) && slices.Equal(p.Spares, other.Spares) && maps.Equal(p.Sites, other.Sites)
}

// StateMachine is the replicated logic of one group. Its methods are never
// called concurrently. It may cache state in memory: whenever the stored state
// changes other than through Apply, it is closed and a new one is created.
type StateMachine interface {
	// Apply executes one committed command. Its writes must depend only on
	// command and the stored state, byte for byte. The result goes to the
	// local proposer, if any. command is immutable and may be retained.
	// Entries are applied again after a restart if their batch was not flushed.
	Apply(batch kv.ReadWriter, index uint64, command []byte) (result any)
}

// Observer is optionally implemented by a StateMachine. Its methods must not block.
type Observer interface {
	// Publish reports that every Apply up to appliedIndex is visible to views.
	// It runs before proposers and ReadIndex callers are released.
	Publish(appliedIndex uint64)
	// Close reports that the state machine receives no further calls. The
	// effects of an Apply that was not published must be discarded.
	Close()
}

// StateMachineFactory creates the state machine of a group over its stored
// state: at start, at bootstrap and after a snapshot. state is valid during
// the call only. Calls for different groups may be concurrent.
type StateMachineFactory func(id ID, state kv.Reader) (StateMachine, error)

// Role is the activity of the local replica.
type Role string

// The roles of a replica. Only learners, followers and leaders serve reads.
const (
	RoleAbsent     Role = "absent"     // this node has no replica
	RoleJoining    Role = "joining"    // waiting for its first snapshot
	RoleRecovering Role = "recovering" // restarted and not yet trusted
	RoleLearner    Role = "learner"
	RoleFollower   Role = "follower"
	RoleLeader     Role = "leader"
)

// Member is a replica in a group's applied configuration.
type Member struct {
	Peer
	IsVoter bool
	// IsCurrent reports that the member responds and is caught up. Only the
	// leader sets it.
	IsCurrent bool
}

// Lag is how far a member trails its leader.
type Lag struct {
	NodeID string
	// EntryCount is the number of entries that only the leader has applied.
	EntryCount uint64
	// Duration is for how long the member's state has been more than a second behind, under this leader.
	Duration time.Duration
}

// Status is the local replica's view of its group.
type Status struct {
	Group ID
	Role  Role
	// Leader is the zero Peer while no leader is known.
	Leader       Peer
	Term         uint64
	AppliedIndex uint64
	// RecoveryEpoch is 0 for a new group, and increases with each forced recovery.
	RecoveryEpoch uint64
	Lineage       Lineage
	// Members lists a node twice while its lost replica is being replaced.
	Members []Member
	// Lags has one element for each of Members on the leader, and none elsewhere.
	Lags []Lag
	// IsConverged reports, on the leader, that the members are exactly the
	// placement's nodes and that all are current voters.
	IsConverged bool
	// WaitingFor lists the node IDs whose answers a recovery or an election lacks. On a
	// leader it lists the survivors of a forced recovery for which proposals wait.
	WaitingFor []string
	// DestroyableNode is the node whose declared destruction would end the recovery, or empty.
	DestroyableNode string
	// VerifiedIndex is the last index at which this replica's hash of one key range
	// matched that of a majority of voters.
	VerifiedIndex uint64
	// Alarm describes a state hash mismatch or a storage failure, or is empty.
	Alarm string
}

// IsServing reports whether the replica answers reads.
func (s Status) IsServing() bool {
	return s.Role == RoleLeader || s.Role == RoleFollower || s.Role == RoleLearner
}

// NotLeaderError reports that a request had no effect because this node does
// not lead the group or, for a read, has no serving replica that reaches a leader.
type NotLeaderError struct {
	Group ID
	// Leader is the zero Peer while no leader is known.
	Leader Peer
}

func (e *NotLeaderError) Error() string {
	if e.Leader.NodeID == "" {
		return fmt.Sprintf("group %d has no leader known to this node", e.Group)
	}
	return fmt.Sprintf("group %d is led by %s", e.Group, e.Leader.NodeID)
}

var (
	// ErrOutcomeUnknown reports that a proposal may or may not be committed.
	ErrOutcomeUnknown = errors.New("leadership was lost before the proposal was applied; its outcome is unknown")
	// ErrOverloaded reports that a request had no effect because a queue is full.
	ErrOverloaded = errors.New("the replication queue is full")
	// ErrUnsupportedFormat reports data that another release wrote.
	ErrUnsupportedFormat = errors.New("unsupported format version")
)
