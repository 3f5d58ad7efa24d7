package httpapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/jobs"
	"github.com/tessera-drive/tessera/internal/storage/fsck"
	"github.com/tessera-drive/tessera/internal/storage/gc"
)

func init() {
	registerEndpoint(endpoint{pattern: "POST /v1/gc/runs", access: accessAdministrator, isLongRunning: true, handle: bindHandler(clusterEndpoints.runGC)})
	registerEndpoint(endpoint{pattern: "POST /v1/gc/resume", access: accessAdministrator, hasNoBody: true, handle: bindHandler(clusterEndpoints.resumeGC)})
	registerEndpoint(endpoint{pattern: "POST /v1/fsck", access: accessAdministrator, isLongRunning: true, handle: bindHandler(clusterEndpoints.runFsck)})
	registerEndpoint(endpoint{pattern: "GET /v1/jobs", access: accessAdministrator, handle: bindHandler(clusterEndpoints.listJobs)})
	registerEndpoint(endpoint{pattern: "GET /v1/jobs/{job}", access: accessAdministrator, isLongRunning: true, handle: bindHandler(clusterEndpoints.getJob)})
	registerEndpoint(endpoint{pattern: "DELETE /v1/jobs/{job}", access: accessAdministrator, handle: bindHandler(clusterEndpoints.cancelJob)})
}

func (c *call) readOptionalJSON(options any) error {
	if c.request.ContentLength == 0 {
		return nil
	}
	return c.readJSON(options)
}

// runJob starts a job and waits for its report. A retry with the same idempotency key and options waits for the same job.
func (h clusterEndpoints) runJob(ctx context.Context, call *call, job *control.Job, options, arguments any) (api.Job, error) {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %v", call.identity.DeviceID, cmp.Or(call.getIdempotencyKey(), rand.Text()), job.Kind, options))
	job.Id = hex.EncodeToString(digest[:8])
	// A retry joins a running or cancelled GC cycle. Any other says nothing of the garbage since, so it gets a successor.
	for job.Kind == gc.JobKind {
		earlier, err := jobs.Get(ctx, h.control, job.Id)
		if api.GetCode(err) == api.CodeNotFound || err == nil && api.JobState(earlier.State) != api.JobSucceeded && api.JobState(earlier.State) != api.JobFailed {
			break
		} else if err != nil {
			return api.Job{}, err
		}
		digest = sha256.Sum256(digest[:])
		job.Id = hex.EncodeToString(digest[:8])
	}
	if err := jobs.Start(ctx, h.control, job, arguments); err != nil {
		return api.Job{}, err
	}
	job, err := jobs.Wait(ctx, h.control, job.Id)
	if err != nil {
		return api.Job{}, err
	}
	return h.describeJob(ctx, job)
}

// describeJob includes the report of a job that has succeeded.
func (h clusterEndpoints) describeJob(ctx context.Context, job *control.Job) (described api.Job, err error) {
	switch described = jobs.Describe(job); {
	case described.State != api.JobSucceeded:
	case job.Kind == gc.JobKind:
		if err = json.Unmarshal(job.Output, &described.GCReport); err == nil {
			described.GCReport.DurationSeconds = jobs.GetDurationSeconds(job)
		}
	case job.Kind == fsck.JobKind:
		if err = json.Unmarshal(job.Output, &described.FsckReport); err == nil {
			described.FsckReport.DurationSeconds = jobs.GetDurationSeconds(job)
			err = fsck.NameDamagedRevisions(ctx, h.shards, described.FsckReport)
		}
	}
	return described, err
}

func (h clusterEndpoints) runGC(ctx context.Context, call *call) (err error) {
	var options api.GCRequest
	if err := call.readOptionalJSON(&options); err != nil {
		return err
	}
	arguments := gc.JobArguments{GracePeriod: clustermap.GCGracePeriod.Get(h.runtime.Settings), IsQuick: options.Quick, Caller: call.identity}
	if options.GracePeriod != "" {
		if arguments.GracePeriod, err = time.ParseDuration(options.GracePeriod); err != nil || arguments.GracePeriod < 0 {
			return api.NewProblem(api.CodeInvalidRequest, "grace_period %q is not a non-negative duration such as 10m", options.GracePeriod)
		}
	}
	job, err := h.runJob(ctx, call, &control.Job{Kind: gc.JobKind, User: call.identity.User, DeviceId: call.identity.DeviceID}, options, arguments)
	return call.writeResult(job.GCReport, err)
}

func (h clusterEndpoints) resumeGC(ctx context.Context, call *call) error {
	event := call.identity.NewEvent("gc.resume", "cluster", "")
	if err := h.admin.UpdateSettings(ctx, map[string]string{clustermap.GCSuspended.Key: "false"}, event); err != nil {
		return err
	}
	return call.writeNoContent()
}

func (h clusterEndpoints) runFsck(ctx context.Context, call *call) error {
	var options api.FsckRequest
	if err := call.readOptionalJSON(&options); err != nil {
		return err
	}
	job, err := h.runJob(ctx, call, &control.Job{Kind: fsck.JobKind}, options, options)
	return call.writeResult(job.FsckReport, err)
}

func (h clusterEndpoints) listJobs(ctx context.Context, call *call) error {
	stored, err := h.control.ListJobs(ctx, 0, "")
	list := api.JobList{Jobs: []api.Job{}}
	for _, job := range stored.Jobs {
		list.Jobs = append(list.Jobs, jobs.Describe(job))
	}
	slices.SortStableFunc(list.Jobs, func(a, b api.Job) int { return a.StartedAt.Compare(b.StartedAt) })
	return call.writeResult(list, err)
}

func (h clusterEndpoints) getJob(ctx context.Context, call *call) error {
	job, err := jobs.Get(ctx, h.control, call.request.PathValue("job"))
	if err != nil {
		return err
	}
	return call.writeResult(h.describeJob(ctx, job))
}

func (h clusterEndpoints) cancelJob(ctx context.Context, call *call) error {
	job, err := jobs.Get(ctx, h.control, call.request.PathValue("job"))
	if err == nil {
		err = jobs.Cancel(ctx, h.control, job.Id, call.identity.NewEvent("job.cancel", job.Id, job.Kind))
	}
	if err != nil {
		return err
	}
	return call.writeNoContent()
}
