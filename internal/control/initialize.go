package control

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/tessera-drive/tessera/internal/control/controlpb"
	"github.com/tessera-drive/tessera/internal/route"
	"github.com/tessera-drive/tessera/internal/rpc"
)

// AdministratorName is the user that Initialize creates.
const AdministratorName = "admin"

// ErrAlreadyInitialized refuses a second bootstrap. Across RPC only its code is preserved.
var ErrAlreadyInitialized = rpc.Errorf(rpc.AlreadyExists, "the cluster is already bootstrapped")

// Initialize commits the first map and the administrator to an empty control group, atomically.
// first must have Nodes, Groups, Settings, ExpectedStorageNodes and PartitionCount.
func Initialize(ctx context.Context, router *route.Router, first Map, administratorToken string) error {
	now := time.Now()
	first.Version, first.HistoryID, first.GCEpoch, first.GCEpochTime = 1, generateID(), 1, now
	first.UploadTokenKey = make([]byte, 32)
	rand.Read(first.UploadTokenKey)
	return router.Call(ctx, GroupID, methodExecute, &controlpb.Command{
		RequestId:    rand.Text(),
		UnixMs:       now.UnixMilli(),
		MapDelta:     first.computeDelta(&Map{}),
		CreateUser:   &User{Name: AdministratorName, IsAdministrator: true},
		CreateDevice: newDevice(AdministratorName, "bootstrap", administratorToken),
		AuditEvent:   &AuditEvent{User: AdministratorName, Action: "cluster.bootstrap", Target: first.HistoryID},
	}, nil)
}
