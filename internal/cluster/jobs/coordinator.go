package jobs

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

const (
	leadershipPollInterval = 100 * time.Millisecond
	listTimeout            = 3 * time.Second
	checkpointInterval     = 2 * time.Second
)

// Kind executes or resumes a job, and returns its result.
type Kind func(ctx context.Context, run *Run) (result any, err error)

// Coordinator runs the jobs while its node leads the control group.
type Coordinator struct {
	Runtime     *node.Runtime
	Control     Control
	Environment Environment
	Kinds       map[string]Kind
	// GetLeaderTerm returns the term in which this node leads the control group, or 0.
	GetLeaderTerm func() uint64
}

// runKey identifies the execution of a job in one term.
type runKey struct {
	jobID string
	term  uint64
}

// Run returns after ctx has ended and the jobs have stopped.
func (c Coordinator) Run(ctx context.Context) {
	progress := promauto.With(c.Runtime.Metrics).NewGaugeVec(prometheus.GaugeOpts{
		Name: "tessera_job_progress_ratio", Help: "Share of the partitions that a running job has finished, on the control group's leader.",
	}, []string{"kind", "job_id"})
	var runs sync.WaitGroup
	defer runs.Wait()
	cancels := map[runKey]context.CancelFunc{}
	for version := uint64(0); ctx.Err() == nil; {
		isRunning := map[runKey]bool{}
		if term := c.GetLeaderTerm(); term == 0 {
			version = 0
			progress.Reset()
			_ = wait.Sleep(ctx, leadershipPollInterval)
		} else {
			listContext, cancel := context.WithTimeout(ctx, listTimeout)
			list, err := c.Control.ListJobs(listContext, version, "")
			if cancel(); err != nil {
				_ = wait.Sleep(ctx, leadershipPollInterval)
				continue
			}
			version = list.Version
			progress.Reset()
			for _, job := range list.Jobs {
				if api.JobState(job.State) != api.JobRunning {
					continue
				}
				key := runKey{job.Id, term}
				isRunning[key] = true
				progress.WithLabelValues(job.Kind, job.Id).Set(float64(job.DonePartitions) / float64(max(job.TotalPartitions, 1)))
				if cancels[key] == nil {
					var runContext context.Context
					runContext, cancels[key] = context.WithCancel(ctx)
					runs.Go(func() { c.runJob(runContext, key) })
				}
			}
		}
		for key, cancel := range cancels {
			if !isRunning[key] {
				cancel()
				delete(cancels, key)
			}
		}
	}
}

// runJob returns once the job has ended or ctx has.
func (c Coordinator) runJob(ctx context.Context, key runKey) {
	run := &Run{Environment: c.Environment, control: c.Control, key: key}
	if retry.DoUntilSuccess(ctx, leadershipPollInterval, func() error { return run.acquireJob(ctx) }) != nil {
		return
	}
	result, err := c.executeKind(ctx, run)
	if ctx.Err() != nil {
		return
	}
	final := run.newUpdate(api.JobSucceeded)
	if err == nil {
		final.Output, err = json.Marshal(result)
	}
	if err != nil {
		final.State, final.Error, run.AuditEvent = string(api.JobFailed), err.Error(), nil
	}
	c.Runtime.Logger.Info("job ended", "kind", run.job.Kind, "job_id", key.jobID, "state", final.State, "error", final.Error)
	_ = retry.DoUntilSuccess(ctx, leadershipPollInterval, func() error { return c.Control.UpdateJob(ctx, final, run.AuditEvent) })
}

func (c Coordinator) executeKind(ctx context.Context, run *Run) (any, error) {
	execute := c.Kinds[run.job.Kind]
	if execute == nil {
		return nil, fmt.Errorf("job kind %q is unknown", run.job.Kind)
	}
	var current *clustermap.Map
	if retry.DoUntilSuccess(ctx, leadershipPollInterval, func() (err error) { current, err = c.Control.Refresh(ctx); return err }) != nil {
		return nil, ctx.Err()
	}
	if current.HistoryID != run.job.HistoryId {
		return nil, fmt.Errorf("the job belongs to history %q, and the current history is %q", run.job.HistoryId, current.HistoryID)
	}
	var saver sync.WaitGroup
	defer saver.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	saver.Go(func() {
		for wait.Sleep(ctx, checkpointInterval) == nil {
			if err := run.saveCheckpoint(ctx); err != nil && ctx.Err() == nil {
				c.Runtime.Logger.Warn("a job's checkpoint was not stored", "job_id", run.job.Id, "error", err)
			}
		}
	})
	return execute(ctx, run)
}
