package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestSupersededUpdatesDoNotChangeAJob(t *testing.T) {
	store := kv.NewMemory()
	machine, err := Load(store, func(*State) {})
	require.NoError(t, err)
	machine.applyJobChange(store, &controlpb.Command{StartJob: &control.Job{Id: "job"}})
	for _, step := range []struct {
		description, output, expectedOutput string
		term, sequence                      uint64
		state                               api.JobState
	}{
		{"a checkpoint", "first", "first", 2, 2, api.JobRunning},
		{"a delayed checkpoint of the same leader", "delayed", "first", 2, 1, api.JobRunning},
		{"the next leader acquires the job", "", "first", 3, 1, api.JobRunning},
		{"a checkpoint of the old leader", "old", "first", 2, 9, api.JobRunning},
		{"a failure of the old leader", "", "first", 2, 10, api.JobFailed},
		{"a checkpoint of the next leader", "second", "second", 3, 2, api.JobRunning},
		{"a cancellation", "", "", 0, 0, api.JobCancelled},
	} {
		update := &control.Job{Id: "job", Term: step.term, Sequence: step.sequence, State: string(step.state), Output: []byte(step.output)}
		machine.applyJobChange(store, &controlpb.Command{UpdateJob: update})
		stored := records.Read[control.Job](store, prefixJob+"job")
		require.Equal(t, step.expectedOutput, string(stored.Output), step.description)
		require.Equal(t, step.state != api.JobCancelled, isJobRunning(stored), step.description)
	}
}
