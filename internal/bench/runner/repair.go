package runner

import (
	"context"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/node"
)

// repairTimeout is how long after the load a run waits for a repair in progress.
const repairTimeout = 2 * time.Minute

// repairTimer measures from the first storage node that is out, or back without
// its data, until every partition is healthy for the last time.
type repairTimer struct {
	start, end time.Time
}

func (t *repairTimer) observeStatus(now time.Time, status api.Cluster) {
	isOut := slices.ContainsFunc(status.Nodes, func(member api.Node) bool {
		return member.Role == string(node.RoleStorage) && member.State == "out"
	})
	switch partitions := status.Partitions; {
	case partitions.Healthy < partitions.Total:
		if t.end = (time.Time{}); t.start.IsZero() && (isOut || partitions.Degraded+partitions.Critical == 0) {
			t.start = now
		}
	case t.isRunning():
		t.end = now
	}
}

func (t *repairTimer) isRunning() bool { return !t.start.IsZero() && t.end.IsZero() }

func (r *run) measureRepair(ctx context.Context, loadEnd time.Time) {
	firstLoss := r.Workload.Duration
	for _, fault := range r.Workload.Faults {
		if isStorageFault(fault, workload.Kill, workload.Wipe, workload.Rollback, workload.PowerLoss, workload.Pause, workload.Partition) {
			firstLoss = min(firstLoss, fault.At)
		}
	}
	var timer repairTimer
	for now := r.injector.Origin.Add(firstLoss.Duration()); now.Before(loadEnd) || timer.isRunning(); now = time.Now() {
		if now.After(loadEnd.Add(repairTimeout)) || !SleepUntil(ctx, now.Add(statusInterval)) {
			return
		}
		if status, err := r.cluster.Administrator.GetCluster(ctx); err == nil && !status.IsStale {
			timer.observeStatus(time.Now(), status)
		}
	}
	if !timer.end.IsZero() {
		r.repairSeconds = new(timer.end.Sub(timer.start).Seconds())
	}
}
