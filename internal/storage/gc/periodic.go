package gc

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/jobs"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

const (
	scheduleInterval = time.Second
	retryDelay       = time.Minute
)

// RunPeriodically starts a cycle every gc.interval while isLeader reports true, until ctx ends.
func (c Collector) RunPeriodically(ctx context.Context, runtime *node.Runtime, jobControl jobs.Control, isLeader func() bool) {
	var retryTime, cancellationTime time.Time
	for wait.Sleep(ctx, scheduleInterval) == nil {
		clusterMap := c.Control.Map()
		interval, gracePeriod := cycleInterval.Get(runtime.Settings), clustermap.GCGracePeriod.Get(runtime.Settings)
		isDue := c.getEpochAge(clusterMap) >= max(interval, gracePeriod)
		if !retryTime.IsZero() {
			isDue = time.Now().After(retryTime)
		}
		isDue = isDue && time.Since(cancellationTime) >= interval
		if !isDue || interval == 0 || len(clusterMap.Table) == 0 || clusterMap.GCSuspended || !isLeader() {
			continue
		}
		job, err := runPeriodicJob(ctx, jobControl, gracePeriod)
		if api.JobState(job.GetState()) == api.JobCancelled {
			retryTime, cancellationTime = time.Time{}, time.Now()
			continue
		}
		if err != nil {
			retryTime = time.Now().Add(min(interval, retryDelay))
			runtime.Logger.Warn("GC cycle aborted", "error", err)
			continue
		}
		retryTime = time.Time{}
		runtime.Logger.Info("GC cycle completed", "report", string(job.Output))
	}
}

// runPeriodicJob waits for the periodic cycle of an earlier leader, if one is running, and otherwise for a new one.
func runPeriodicJob(ctx context.Context, jobControl jobs.Control, gracePeriod time.Duration) (*controlpb.Job, error) {
	const idPrefix = "periodic-"
	list, err := jobControl.ListJobs(ctx, 0, "")
	if err != nil {
		return nil, err
	}
	for _, job := range list.Jobs {
		if strings.HasPrefix(job.Id, idPrefix) && api.JobState(job.State) == api.JobRunning {
			return jobs.Wait(ctx, jobControl, job.Id)
		}
	}
	id := fmt.Sprint(idPrefix, list.Version)
	if err := jobs.Start(ctx, jobControl, &controlpb.Job{Id: id, Kind: JobKind}, JobArguments{GracePeriod: gracePeriod, IsPeriodic: true}); err != nil {
		return nil, err
	}
	return jobs.Wait(ctx, jobControl, id)
}
