// Package control holds what the packages of the control group (Raft group 0) share: RPC method numbers,
// timeouts, settings, errors and the wire form of map deltas. It imports none of those packages.
//
// The group stores the cluster map, the jobs and the records of package accounts. Its leader plans each
// change of the map and proposes the result as a delta against the version that it read; the state
// machine only applies deltas whose base version is current. Nodes receive the same deltas in the
// replies to their heartbeats.
//
// Each package imports only earlier ones of this list, and test/layout has the exact imports:
//
//   - statemachine applies the group's Raft entries.
//   - mapedit computes the next version of the map.
//   - leader serves the group's RPC methods, detects failures and commits map edits.
//   - clusterstatus surveys the metadata nodes and describes the cluster.
//   - agent runs on every node, sends its heartbeats and caches the map.
//   - admin bootstraps, restores, recovers and reconfigures the cluster.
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
	MethodHeartbeat rpc.Method = node.MethodHeartbeat + iota
	MethodReadChanges
	MethodExecute
	MethodUpdateMap
	_
	MethodListNodeReports
	MethodReadLocalMap
	_
	MethodRelayChanges
)

// MethodExecuteUserCommand is MethodExecute without changes of the map, which need the authority that a relay holds.
const MethodExecuteUserCommand rpc.Method = 211

// ForwardedMethods are the methods that a gateway or a survey sends through a relay.
var ForwardedMethods = slices.Concat(accounts.ForwardedMethods, []rpc.Method{
	MethodGetHostStatus, MethodReadChanges, MethodReadLocalMap, MethodListNodeReports, MethodCheckDisks,
	MethodExecuteUserCommand, MethodUpdateMap, MethodListJobs,
})

// Further methods of the control group's replicas.
const (
	MethodListJobs rpc.Method = 240
	// MethodIsolateNamespace is served by package resharding.
	MethodIsolateNamespace rpc.Method = 247
	MethodReadClock        rpc.Method = 290
)

// Methods that package agent serves.
const (
	MethodAnnounceGateway   rpc.Method = 230
	MethodReadCachedMap     rpc.Method = 231
	MethodReadWitnessReport rpc.Method = 275
)

// Methods of the leader's probes, which storage nodes serve too.
const (
	MethodProbe rpc.Method = 250 + iota
	MethodRelayProbe
)

// Methods of the last phase of a survey. Storage nodes serve the second.
const (
	MethodCheckDisks rpc.Method = 245
	MethodCheckDisk  rpc.Method = 255
)

// Methods that package metadata serves on every metadata node, with or without a quorum.
const (
	MethodGetHostStatus rpc.Method = 601
	MethodForceRecover  rpc.Method = 602
	// MethodRemoveDestroyed takes a MapUpdate with a RemoveUpdate.
	MethodRemoveDestroyed rpc.Method = 604
)

const (
	// HeartbeatHoldTime is how long the leader holds a heartbeat while there is no change to send.
	HeartbeatHoldTime = time.Second
	// MinHeartbeatInterval coalesces changes: a node receives at most 10 deltas per second.
	MinHeartbeatInterval = 100 * time.Millisecond
	// ProbeTimeout bounds a relay's call to the probed node.
	ProbeTimeout = 2 * time.Second
	// SurveyTimeout bounds each phase of a survey.
	SurveyTimeout = time.Second
	// DiskCheckTimeout bounds the leader's wait for the storage nodes.
	DiskCheckTimeout = 2 * SurveyTimeout
)

// Wire types that callers use directly.
type (
	// NodeStats is the part of a heartbeat that the node's role fills in.
	NodeStats = controlpb.NodeStats
	// Job is the stored state of long maintenance work.
	Job = controlpb.Job
)
