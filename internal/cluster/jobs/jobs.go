// Package jobs runs maintenance that visits every partition and can take days. The control group stores
// each job with its checkpoint. Its leader coordinates, and every metadata node works on slices of partitions.
//
// After a leader change, or while an old leader has not yet noticed it, a slice can run twice. Its result counts once.
package jobs

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

// Control is the part of *agent.Client that stores the jobs.
type Control interface {
	Map() *clustermap.Map
	Refresh(ctx context.Context) (*clustermap.Map, error)
	ListJobs(ctx context.Context, knownVersion uint64, outputID string) (*controlpb.JobList, error)
	StartJob(ctx context.Context, job *controlpb.Job) error
	UpdateJob(ctx context.Context, job *controlpb.Job, event *controlpb.AuditEvent) error
}

// Start stores job with the encoded arguments, unless a job has its ID.
func Start(ctx context.Context, controlClient Control, job *controlpb.Job, arguments any) (err error) {
	if job.Arguments, err = json.Marshal(arguments); err != nil {
		return err
	}
	return controlClient.StartJob(ctx, job)
}

// Cancel ends a job, unless it has ended.
func Cancel(ctx context.Context, controlClient Control, id string, event *controlpb.AuditEvent) error {
	return controlClient.UpdateJob(ctx, &controlpb.Job{Id: id, State: string(api.JobCancelled)}, event)
}

// Get returns the job with id, and its output.
func Get(ctx context.Context, controlClient Control, id string) (*controlpb.Job, error) {
	list, err := controlClient.ListJobs(ctx, 0, id)
	if err != nil {
		return nil, err
	}
	return findJob(list.Jobs, id)
}

func findJob(jobs []*controlpb.Job, id string) (*controlpb.Job, error) {
	index := slices.IndexFunc(jobs, func(job *controlpb.Job) bool { return job.Id == id })
	if index < 0 {
		return nil, api.NewProblem(api.CodeNotFound, "no running or recent job has ID %q", id)
	}
	return jobs[index], nil
}

// Wait returns the job with id once it has succeeded. A job that ended otherwise is returned with
// api.CodeInvalidState, which clients do not retry.
func Wait(ctx context.Context, controlClient Control, id string) (*controlpb.Job, error) {
	for version := uint64(0); ; {
		list, err := controlClient.ListJobs(ctx, version, id)
		if err != nil {
			return nil, err
		}
		job, err := findJob(list.Jobs, id)
		if err != nil {
			return nil, err
		}
		switch api.JobState(job.State) {
		case api.JobSucceeded:
			return job, nil
		case api.JobCancelled:
			return job, api.NewProblem(api.CodeInvalidState, "job %s was cancelled", id)
		case api.JobFailed:
			return job, api.NewProblem(api.CodeInvalidState, "job %s failed: %s", id, job.Error)
		}
		version = list.Version
	}
}

// Describe converts job without its report.
func Describe(job *controlpb.Job) api.Job {
	described := api.Job{
		ID: job.Id, Kind: job.Kind, State: api.JobState(job.State), StartedAt: time.UnixMilli(job.StartUnixMs).UTC(),
		DonePartitions: int(job.DonePartitions), TotalPartitions: int(job.TotalPartitions), Error: job.Error,
	}
	if job.EndUnixMs != 0 {
		described.EndedAt = time.UnixMilli(job.EndUnixMs).UTC()
	}
	return described
}

// GetDurationSeconds returns the time from the start to the end of job.
func GetDurationSeconds(job *controlpb.Job) float64 {
	return float64(job.EndUnixMs-job.StartUnixMs) / float64(time.Second.Milliseconds())
}
