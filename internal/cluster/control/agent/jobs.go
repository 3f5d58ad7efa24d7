package agent

import (
	"context"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

// ListJobs returns the running and the recently ended jobs, linearizably. Only the job with outputID has its Output.
// Unless knownVersion is 0, it first waits up to a second for a list with another version.
func (c *Client) ListJobs(ctx context.Context, knownVersion uint64, outputID string) (*controlpb.JobList, error) {
	list := &controlpb.JobList{}
	return list, c.router.Poll(ctx, control.GroupID, control.HeartbeatHoldTime, control.MethodListJobs, &controlpb.JobQuery{KnownVersion: knownVersion, Id: outputID}, list)
}

// StartJob stores a job with the Id, Kind, Arguments, User and DeviceId of job, unless one has that ID.
func (c *Client) StartJob(ctx context.Context, job *control.Job) error {
	return c.changeJob(ctx, &controlpb.Command{StartJob: job})
}

// UpdateJob stores the state, progress and output of job, unless it has ended or has an update with a later
// Term and Sequence. A running job keeps its checkpoint if Output is empty. event may be nil.
func (c *Client) UpdateJob(ctx context.Context, job *control.Job, event *accounts.AuditEvent) error {
	return c.changeJob(ctx, &controlpb.Command{UpdateJob: job, AuditEvent: event})
}

// changeJob needs no request ID, because a repetition has no further effect.
func (c *Client) changeJob(ctx context.Context, command *controlpb.Command) error {
	command.UnixMs = c.Clock.Now().UnixMilli()
	_, err := c.sendUserCommand(ctx, command, &controlpb.Receipt{})
	return err
}
