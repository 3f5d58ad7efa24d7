package multiraft

import "github.com/tessera-drive/tessera/internal/raft/group"

// Types shared with the inner layers; package group documents them.
type (
	GroupID             = group.ID
	Lineage             = group.Lineage
	Peer                = group.Peer
	Placement           = group.Placement
	StateMachine        = group.StateMachine
	Observer            = group.Observer
	StateMachineFactory = group.StateMachineFactory
	Role                = group.Role
	Member              = group.Member
	Status              = group.Status
	NotLeaderError      = group.NotLeaderError
)

// The roles of a replica.
const (
	RoleAbsent     = group.RoleAbsent
	RoleJoining    = group.RoleJoining
	RoleRecovering = group.RoleRecovering
	RoleLearner    = group.RoleLearner
	RoleFollower   = group.RoleFollower
	RoleLeader     = group.RoleLeader
)

// MaxCommandBytes is the size limit of one proposed command.
const MaxCommandBytes = 4 << 20

// Errors of proposals and reads, besides *NotLeaderError and context errors.
var (
	ErrOutcomeUnknown = group.ErrOutcomeUnknown
	ErrOverloaded     = group.ErrOverloaded
)

// ErrUnsupportedFormat is returned by Host.Run for data that another release wrote.
var ErrUnsupportedFormat = group.ErrUnsupportedFormat
