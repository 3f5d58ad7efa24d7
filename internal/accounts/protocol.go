package accounts

import (
	"context"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Methods of the control group's replicas. Package control declares the other numbers from 200.
const (
	methodListAudit      rpc.Method = 204
	methodListShareLinks rpc.Method = 207
	methodListOutbox     rpc.Method = 220
	methodListDeviceUses rpc.Method = 226
)

// ForwardedMethods are the methods that a gateway sends through a relay.
var ForwardedMethods = []rpc.Method{methodListAudit, methodListShareLinks, methodListOutbox, methodListDeviceUses}

// Methods that gateways and metadata nodes serve to each other.
const (
	MethodReadRecentAccounts rpc.Method = 209
	methodConfirmAccounts    rpc.Method = 210
)

// Wire types that callers use directly.
type (
	// User is a user's record. Callers must not modify it.
	User = controlpb.User
	// Device is a device's record. Callers must not modify it.
	Device = controlpb.Device
	// Group is a group's record. Callers must not modify it.
	Group = controlpb.UserGroup
	// ShareLink is the record of a share link.
	ShareLink = controlpb.ShareLink
	// AuditEvent is one entry of the audit log.
	AuditEvent = controlpb.AuditEvent
)

// Replica is the local replica of the control group.
type Replica interface {
	ReadIndex(ctx context.Context) error
	View(read func(kv.Reader) error) error
}

type queryService struct {
	replica      Replica
	getHistoryID func() string
}

// HandleQueries serves the audit log, the share links and the outbox from replica.
func HandleQueries(server *rpc.Server, replica Replica, getHistoryID func() string) {
	service := queryService{replica, getHistoryID}
	rpc.HandleUnary(server, methodListOutbox, service.listOutbox)
	rpc.HandleUnary(server, methodListDeviceUses, service.listDeviceUses)
	rpc.HandleUnary(server, methodListAudit, service.listAudit)
	rpc.HandleUnary(server, methodListShareLinks, service.listShareLinks)
}
