package control

import (
	"cmp"
	"context"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	methodListJobs rpc.Method = 240

	keyJobVersion = "jv" // counter
	prefixJob     = "jj" // job ID: Job

	maxRunningJobs = 8
	maxEndedJobs   = 32
)

// Job is the stored state of long maintenance work.
type Job = controlpb.Job

func isJobRunning(job *Job) bool { return job.GetState() == string(api.JobRunning) }

// applyJobChange is Apply for a command that creates or updates a job. An ended job never changes.
func (m *stateMachine) applyJobChange(batch kv.ReadWriter, command *controlpb.Command) any {
	job := cmp.Or(command.StartJob, command.UpdateJob)
	stored := records.Read[Job](batch, prefixJob+job.Id)
	switch {
	case command.StartJob != nil && stored == nil:
		if err := makeRoomForJob(batch); err != nil {
			return err
		}
		stored = &Job{Id: job.Id, Kind: job.Kind, Arguments: job.Arguments, HistoryId: m.state.HistoryID, State: string(api.JobRunning), StartUnixMs: command.UnixMs}
		stored.User, stored.DeviceId = job.User, job.DeviceId
	case command.UpdateJob != nil && isJobRunning(stored) && !m.isSuperseded(job, stored):
		stored.Term, stored.Sequence = job.Term, job.Sequence
		if !isJobRunning(job) || len(job.Output) > 0 {
			stored.State, stored.Output, stored.Error = job.State, job.Output, job.Error
		}
		if job.TotalPartitions > 0 {
			// A later pass over some partitions does not take progress back.
			stored.DonePartitions, stored.TotalPartitions = max(stored.DonePartitions, job.DonePartitions), job.TotalPartitions
		}
		if !isJobRunning(stored) {
			stored.EndUnixMs = command.UnixMs
			auditIncompleteJob(batch, command, stored)
		}
	default:
		return &controlpb.Receipt{}
	}
	records.Write(batch, prefixJob+job.Id, stored)
	next := *m.state
	next.jobVersion++
	m.state = &next
	records.WriteCounter(batch, keyJobVersion, next.jobVersion)
	accounts.ApplyAuditEvents(batch, command)
	return &controlpb.Receipt{}
}

// auditIncompleteJob records a job that command has ended without success, because it may have had effects.
func auditIncompleteJob(batch kv.ReadWriter, command *controlpb.Command, job *Job) {
	if job.User != "" && job.State != string(api.JobSucceeded) {
		event := &accounts.AuditEvent{User: job.User, DeviceId: job.DeviceId, Action: job.Kind + ".run", Target: "job " + job.Id, Detail: job.State}
		accounts.ApplyAuditEvents(batch, &controlpb.Command{FormatVersion: command.FormatVersion, UnixMs: command.UnixMs, AuditEvent: event})
	}
}

// isSuperseded reports whether update precedes the last one of stored. The terms of two histories have no order.
func (m *stateMachine) isSuperseded(update, stored *Job) bool {
	return update.Term != 0 && stored.HistoryId == m.state.HistoryID &&
		cmp.Or(cmp.Compare(update.Term, stored.Term), cmp.Compare(update.Sequence, stored.Sequence)) <= 0
}

func makeRoomForJob(batch kv.ReadWriter) error {
	jobs := records.Scan[Job](batch, prefixJob, prefixJob, records.NoLimit)
	jobCount := len(jobs)
	ended := slices.DeleteFunc(jobs, isJobRunning)
	if jobCount-len(ended) >= maxRunningJobs {
		return rpc.Errorf(rpc.FailedPrecondition, "%d jobs are running; wait, or use \"tessera job cancel\"", maxRunningJobs)
	}
	slices.SortStableFunc(ended, func(a, b *Job) int { return cmp.Compare(b.EndUnixMs, a.EndUnixMs) })
	for _, job := range ended[min(len(ended), maxEndedJobs):] {
		batch.Delete([]byte(prefixJob + job.Id))
	}
	return nil
}

func (s *Service) listJobs(ctx context.Context, query *controlpb.JobQuery) (*controlpb.JobList, error) {
	if _, err := s.getLeader(); err != nil {
		return nil, err
	}
	hold, cancel := context.WithTimeout(ctx, heartbeatHoldTime)
	defer cancel()
	if query.KnownVersion > 0 {
		_, _ = s.state.WaitUntil(hold, func(state *appliedState) bool { return state.jobVersion+1 != query.KnownVersion })
	}
	if err := s.replica.ReadIndex(ctx); err != nil {
		return nil, err
	}
	list := &controlpb.JobList{}
	return list, s.replica.View(func(stored kv.Reader) error {
		list.Version, list.Jobs = records.ReadCounter(stored, keyJobVersion)+1, records.Scan[Job](stored, prefixJob, prefixJob, records.NoLimit)
		for _, job := range list.Jobs {
			if job.Id != query.Id {
				job.Output = nil
			}
		}
		return stored.Err()
	})
}

// ListJobs returns the running and the recently ended jobs, linearizably. Only the job with outputID has its Output.
// Unless knownVersion is 0, it first waits up to a second for a list with another version.
func (c *Client) ListJobs(ctx context.Context, knownVersion uint64, outputID string) (*controlpb.JobList, error) {
	list := &controlpb.JobList{}
	return list, c.router.Poll(ctx, GroupID, heartbeatHoldTime, methodListJobs, &controlpb.JobQuery{KnownVersion: knownVersion, Id: outputID}, list)
}

// StartJob stores a job with the Id, Kind, Arguments, User and DeviceId of job, unless one has that ID.
func (c *Client) StartJob(ctx context.Context, job *Job) error {
	return c.changeJob(ctx, &controlpb.Command{StartJob: job})
}

// UpdateJob stores the state, progress and output of job, unless it has ended or has an update with a later
// Term and Sequence. A running job keeps its checkpoint if Output is empty. event may be nil.
func (c *Client) UpdateJob(ctx context.Context, job *Job, event *accounts.AuditEvent) error {
	return c.changeJob(ctx, &controlpb.Command{UpdateJob: job, AuditEvent: event})
}

// changeJob needs no request ID, because a repetition has no further effect.
func (c *Client) changeJob(ctx context.Context, command *controlpb.Command) error {
	command.UnixMs = c.Clock.Now().UnixMilli()
	return c.sendUserCommand(ctx, command, &controlpb.Receipt{})
}
