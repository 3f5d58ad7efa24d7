package control

import (
	"time"

	"github.com/tessera-drive/tessera/internal/control/controlpb"
	"github.com/tessera-drive/tessera/internal/rpc"
)

const (
	methodHeartbeat rpc.Method = 200 + iota
	methodReadChanges
	methodExecute
	methodUpdateMap
	methodListAudit
	methodListNodeReports
	methodReadLocalMap
	methodListShareLinks
	methodRelayChanges
	methodReadRecentAccounts
	methodConfirmAccounts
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
	// User is a user's record. Callers must not modify it.
	User = controlpb.User
	// Device is a device's record. Callers must not modify it.
	Device = controlpb.Device
	// ShareLink is the record of a read-only link.
	ShareLink = controlpb.ShareLink
	// AuditEvent is one entry of the audit log.
	AuditEvent = controlpb.AuditEvent
)
