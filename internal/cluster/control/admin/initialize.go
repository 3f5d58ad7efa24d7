package admin

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/transport/route"
)

// Initialize commits the first map and the administrator to an empty control group, atomically.
// first must have Nodes, Groups, Settings, ExpectedStorageNodes and PartitionCount.
func Initialize(ctx context.Context, router *route.Router, first clustermap.Map, administratorToken string) error {
	now := time.Now()
	first.Version, first.HistoryID, first.GCEpoch, first.GCEpochTime = 1, control.GenerateHistoryID(), 1, now
	first.PartitionsPerCopyset = placement.ChoosePartitionsPerCopyset(first.PartitionCount)
	first.Secret = clustermap.NewSecret()
	return router.Call(ctx, control.GroupID, control.MethodExecute, &controlpb.Command{
		RequestId:    rand.Text(),
		UnixMs:       now.UnixMilli(),
		MapDelta:     first.ComputeDelta(&clustermap.Map{}),
		CreateUser:   &accounts.User{Name: accounts.AdministratorName, IsAdministrator: true},
		CreateDevice: accounts.NewDevice(accounts.AdministratorName, accounts.OperatorDeviceName, administratorToken),
		AuditEvent:   &accounts.AuditEvent{User: accounts.AdministratorName, Action: "cluster.bootstrap", Target: first.HistoryID},
	}, nil)
}
