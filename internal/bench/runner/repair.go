package runner

import (
	"context"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/bench/report"
	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

// DefaultRepairTimeout is the default of Options.RepairTimeout.
const DefaultRepairTimeout = 2 * time.Minute

// lossActions take a storage node's copies out of service.
var lossActions = []workload.Action{workload.Kill, workload.Wipe, workload.Rollback, workload.PowerLoss, workload.Pause, workload.Partition}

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

// isLossUndetected reports whether status shows a stopped storage node as up, which it can until the node's heartbeat times out.
func (r *run) isLossUndetected(status api.Cluster) bool {
	return slices.ContainsFunc(r.injector.ListEvents(), func(event report.FaultEvent) bool {
		return event.RecoveredAtSeconds == nil && slices.Contains(lossActions, workload.Action(event.Action)) &&
			slices.ContainsFunc(status.Nodes, func(member api.Node) bool {
				return member.Role == string(node.RoleStorage) && member.State == "up" && slices.Contains(event.Nodes, member.ID)
			})
	})
}

func (r *run) measureRepair(ctx context.Context, loadEnd time.Time) {
	firstLoss := r.Workload.Duration
	for _, fault := range r.Workload.Faults {
		if isStorageFault(fault, lossActions...) {
			firstLoss = min(firstLoss, fault.At)
		}
	}
	var timer repairTimer
	r.isRepaired = firstLoss == r.Workload.Duration
	for now := r.injector.Origin.Add(firstLoss.Duration()); now.Before(loadEnd) || !r.isRepaired; now = time.Now() {
		if now.After(loadEnd.Add(r.RepairTimeout)) || !SleepUntil(ctx, now.Add(statusInterval)) {
			return
		}
		if status, err := r.cluster.Administrator.GetCluster(ctx); err == nil && !status.IsStale {
			timer.observeStatus(time.Now(), status)
			r.isRepaired = status.Partitions.Healthy == status.Partitions.Total && !r.isLossUndetected(status)
		}
	}
	if !timer.end.IsZero() {
		r.repairSeconds = new(timer.end.Sub(timer.start).Seconds())
	}
}
