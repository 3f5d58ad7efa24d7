package agent

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

// ReportUnusable shows reason in the cluster's status until ctx ends, for a node that cannot start.
// It neither registers the process nor keeps the node up.
func ReportUnusable(ctx context.Context, runtime *node.Runtime, reason string) {
	client := NewClient(runtime)
	for ctx.Err() == nil {
		nextTime := time.Now().Add(control.HeartbeatHoldTime)
		_ = client.sendHeartbeat(ctx, &control.NodeStats{IsUnusable: true, SupportedVersion: api.LatestClusterVersion, Alarms: []string{reason}}) // The node's log has the reason too.
		wait.SleepUntil(ctx, nextTime)
	}
}
