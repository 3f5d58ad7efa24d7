// Package control implements the control group (Raft group 0) and the client that every node runs.
//
// The group stores the cluster map, the jobs and the records of package accounts. Its leader plans each
// change of the map and proposes the result as a delta against the version that it read; the state
// machine only applies deltas whose base version is current. Nodes receive the same deltas in the
// replies to their heartbeats.
package control

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// GroupID is the Raft group of the control service.
const GroupID = clustermap.ControlGroupID

// Package accounts declares the methods with the omitted numbers.
const (
	methodHeartbeat rpc.Method = node.MethodHeartbeat + iota
	methodReadChanges
	methodExecute
	methodUpdateMap
	_
	methodListNodeReports
	methodReadLocalMap
	_
	methodRelayChanges
)

// methodExecuteUserCommand is methodExecute without changes of the map, which need the authority that a relay holds.
const methodExecuteUserCommand rpc.Method = 211

// ForwardedMethods are the methods that a gateway or a survey sends through a relay.
var ForwardedMethods = slices.Concat(accounts.ForwardedMethods, []rpc.Method{
	MethodGetHostStatus, methodReadChanges, methodReadLocalMap, methodListNodeReports, methodCheckDisks,
	methodExecuteUserCommand, methodUpdateMap, methodListJobs,
})

// Methods of probe.go, which storage nodes serve too.
const (
	methodProbe rpc.Method = 250 + iota
	methodRelayProbe
)

// Methods of disk_check.go. Storage nodes serve the second.
const (
	methodCheckDisks rpc.Method = 245
	methodCheckDisk  rpc.Method = 255
)

// Methods that package metadata serves on every metadata node, with or without a quorum.
const (
	MethodGetHostStatus rpc.Method = 601
	MethodForceRecover  rpc.Method = 602
)

const (
	// heartbeatHoldTime is how long the leader holds a heartbeat while there is no change to send.
	heartbeatHoldTime = time.Second
	// minHeartbeatInterval coalesces changes: a node receives at most 10 deltas per second.
	minHeartbeatInterval = 100 * time.Millisecond
)

// Wire types that callers use directly.
type (
	// NodeStats is the part of a heartbeat that the node's role fills in.
	NodeStats = controlpb.NodeStats
)
