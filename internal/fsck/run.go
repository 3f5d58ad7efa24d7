package fsck

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/fsck/fsckpb"
	"github.com/tessera-drive/tessera/internal/repair"
	"github.com/tessera-drive/tessera/internal/rpc"
	"github.com/tessera-drive/tessera/internal/shard"
)

// Bounds of the number of partitions checked at once. Each occupies one disk at a time.
const (
	minWorkerCount = 16
	maxWorkerCount = 256
)

// CheckCluster runs a Check against the nodes of a live cluster.
func CheckCluster(ctx context.Context, controlClient *control.Client, shards *shard.Client, pool *rpc.Pool,
	request api.FsckRequest,
) (api.FsckReport, error) {
	startTime := time.Now()
	if _, err := controlClient.Refresh(ctx); err != nil {
		return api.FsckReport{}, err
	}
	check := &Check{
		Shards: shards, GetMap: controlClient.Map, IndexOnly: request.Quick,
		WorkerCount: min(max(len(controlClient.Map().ListNodes(control.RoleStorage)), minWorkerCount), maxWorkerCount),
		Inspect: func(ctx context.Context, nodeID string, request *fsckpb.InspectRequest) (*fsckpb.InspectResponse, error) {
			endpoint := repair.Endpoint{Pool: pool, GetMap: controlClient.Map, NodeID: nodeID}
			return repair.Call[fsckpb.InspectResponse](ctx, endpoint, methodInspect, request, repair.CallTimeout)
		},
	}
	report, err := check.Run(ctx)
	report.DurationSeconds = time.Since(startTime).Seconds()
	return report, err
}
