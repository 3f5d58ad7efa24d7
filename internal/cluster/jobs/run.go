package jobs

import (
	"bytes"
	"context"
	"encoding/json"
	"math/bits"
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// Run is the execution of one job by one leader.
type Run struct {
	Environment
	// AuditEvent, if the job sets it, is logged with the job's success.
	AuditEvent *controlpb.AuditEvent

	// control is nil for a run that is not stored.
	control Control
	key     runKey
	job     *controlpb.Job

	// mutex guards checkpoint and the state to which it points.
	mutex      sync.Mutex
	checkpoint checkpoint
	lastSaved  []byte
	// sequence counts the updates.
	sequence uint64
}

// checkpoint is stored as JSON.
type checkpoint struct {
	// Pending has a bit for each partition that the current pass has yet to finish.
	Pending    []byte
	TotalCount uint32
	State      any
}

// NewUnstoredRun returns a run without checkpoints, for work whose caller can repeat it. arguments is what Load returns.
func NewUnstoredRun(environment Environment, arguments any) (*Run, error) {
	encoded, err := json.Marshal(arguments)
	return &Run{Environment: environment, job: &controlpb.Job{Arguments: encoded}}, err
}

// GetID returns the job's ID, which is empty if it is not stored.
func (r *Run) GetID() string { return r.job.Id }

// Load decodes the job's arguments, and its last checkpoint into state, which later checkpoints store.
// It reports whether a pass had begun. The caller then changes state only in Update, BeginPass or a merge of Distribute.
func (r *Run) Load(arguments, state any) (isResumed bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.checkpoint.State, r.lastSaved = state, r.job.Output
	if err = json.Unmarshal(r.job.Arguments, arguments); err == nil && len(r.job.Output) > 0 {
		err = json.Unmarshal(r.job.Output, &r.checkpoint)
	}
	return r.checkpoint.Pending != nil, err
}

// Update calls change, which may modify the state.
func (r *Run) Update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

// BeginPass makes the partitions for which isSelected is true pending, and calls change, in one checkpoint.
func (r *Run) BeginPass(isSelected func(placement.PartitionID) bool, change func()) {
	r.Update(func() {
		partitionCount := len(r.Map().Table)
		r.checkpoint.Pending, r.checkpoint.TotalCount = make([]byte, partitionCount/8+1), uint32(partitionCount)
		for partition := range partitionCount {
			if isSelected(placement.PartitionID(partition)) {
				r.checkpoint.Pending[partition/8] |= 1 << (partition % 8)
			}
		}
		change()
	})
}

func (r *Run) listPending() (partitions []placement.PartitionID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for partition := range 8 * len(r.checkpoint.Pending) {
		if r.checkpoint.Pending[partition/8]&(1<<(partition%8)) != 0 {
			partitions = append(partitions, placement.PartitionID(partition))
		}
	}
	return partitions
}

func (r *Run) finishSlice(partitions []placement.PartitionID, merge func()) {
	r.Update(func() {
		for _, partition := range partitions {
			r.checkpoint.Pending[partition/8] &^= 1 << (partition % 8)
		}
		merge()
	})
}

// newUpdate returns the next update of the job, with its progress and without output.
func (r *Run) newUpdate(state api.JobState) *controlpb.Job {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sequence++
	update := &controlpb.Job{
		Id: r.key.jobID, Term: r.key.term, Sequence: r.sequence, State: string(state),
		DonePartitions: r.checkpoint.TotalCount, TotalPartitions: r.checkpoint.TotalCount,
	}
	for _, pending := range r.checkpoint.Pending {
		update.DonePartitions -= uint32(bits.OnesCount8(pending))
	}
	return update
}

// acquireJob fences the leaders of earlier terms, and then reads their last checkpoint.
func (r *Run) acquireJob(ctx context.Context) (err error) {
	if err = r.control.UpdateJob(ctx, r.newUpdate(api.JobRunning), nil); err == nil {
		r.job, err = Get(ctx, r.control, r.key.jobID)
	}
	return err
}

// saveCheckpoint is called by one goroutine at a time.
func (r *Run) saveCheckpoint(ctx context.Context) (err error) {
	update := r.newUpdate(api.JobRunning)
	var isChanged bool
	r.Update(func() {
		update.Output, err = json.Marshal(r.checkpoint)
		isChanged = r.checkpoint.Pending != nil && !bytes.Equal(update.Output, r.lastSaved)
	})
	if err != nil || !isChanged {
		return err
	}
	if err := r.control.UpdateJob(ctx, update, nil); err != nil {
		return err
	}
	r.Update(func() { r.lastSaved = update.Output })
	return nil
}
