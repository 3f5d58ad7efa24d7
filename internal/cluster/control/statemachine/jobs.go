package statemachine

import (
	"cmp"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	keyJobVersion = "jv" // counter
	prefixJob     = "jj" // job ID: Job

	maxRunningJobs = 8
	maxEndedJobs   = 32
)

func isJobRunning(job *control.Job) bool { return job.GetState() == string(api.JobRunning) }

// applyJobChange is Apply for a command that creates or updates a job. An ended job never changes.
func (m *Machine) applyJobChange(batch kv.ReadWriter, command *controlpb.Command) any {
	job := cmp.Or(command.StartJob, command.UpdateJob)
	stored := records.Read[control.Job](batch, prefixJob+job.Id)
	switch {
	case command.StartJob != nil && stored == nil:
		if err := makeRoomForJob(batch); err != nil {
			return err
		}
		stored = &control.Job{Id: job.Id, Kind: job.Kind, Arguments: job.Arguments, HistoryId: m.state.HistoryID, State: string(api.JobRunning), StartUnixMs: command.UnixMs}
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
	next.JobVersion++
	m.state = &next
	records.WriteCounter(batch, keyJobVersion, next.JobVersion)
	accounts.ApplyAuditEvents(batch, command)
	return &controlpb.Receipt{}
}

// auditIncompleteJob records a job that command has ended without success, because it may have had effects.
func auditIncompleteJob(batch kv.ReadWriter, command *controlpb.Command, job *control.Job) {
	if job.User != "" && job.State != string(api.JobSucceeded) {
		event := &accounts.AuditEvent{User: job.User, DeviceId: job.DeviceId, Action: job.Kind + ".run", Target: "job " + job.Id, Detail: job.State}
		accounts.ApplyAuditEvents(batch, &controlpb.Command{FormatVersion: command.FormatVersion, UnixMs: command.UnixMs, AuditEvent: event})
	}
}

// isSuperseded reports whether update precedes the last one of stored. The terms of two histories have no order.
func (m *Machine) isSuperseded(update, stored *control.Job) bool {
	return update.Term != 0 && stored.HistoryId == m.state.HistoryID &&
		cmp.Or(cmp.Compare(update.Term, stored.Term), cmp.Compare(update.Sequence, stored.Sequence)) <= 0
}

func makeRoomForJob(batch kv.ReadWriter) error {
	jobs := records.Scan[control.Job](batch, prefixJob, prefixJob, records.NoLimit)
	jobCount := len(jobs)
	ended := slices.DeleteFunc(jobs, isJobRunning)
	if jobCount-len(ended) >= maxRunningJobs {
		return rpc.Errorf(rpc.FailedPrecondition, "%d jobs are running; wait, or use \"tessera job cancel\"", maxRunningJobs)
	}
	slices.SortStableFunc(ended, func(a, b *control.Job) int { return cmp.Compare(b.EndUnixMs, a.EndUnixMs) })
	for _, job := range ended[min(len(ended), maxEndedJobs):] {
		batch.Delete([]byte(prefixJob + job.Id))
	}
	return nil
}

// ReadJobs returns State.JobVersion and all jobs in stored. The caller must check stored.Err.
func ReadJobs(stored kv.Reader) (version uint64, jobs []*control.Job) {
	return records.ReadCounter(stored, keyJobVersion), records.Scan[control.Job](stored, prefixJob, prefixJob, records.NoLimit)
}
