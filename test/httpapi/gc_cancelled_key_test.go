package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestRetryOfACancelledGCRequestStartsNoCycle(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{StorageNodeCount: 3, MetadataNodeCount: 3, Settings: map[string]string{"gc.grace_period": "1m"}})
	owner, replies := newAdministrator(t, cluster), make(chan reply, 1)
	runCycle := func() reply {
		return owner.send("POST", "/v1/gc/runs", object{}, "Idempotency-Key", "nightly")
	}
	go func() { replies <- runCycle() }()
	testcluster.WaitUntil(t, "the cycle is cancelled in its grace period", func() bool {
		jobs, _ := cluster.Admin.ListJobs(t.Context())
		return len(jobs) > 0 && cluster.RunCLI(cluster.AdminToken, "job", "cancel", jobs[0].ID).ExitCode == 0
	})
	(<-replies).requireProblem(409, "invalid_state")
	_, err := cluster.Admin.UpdateSettings(t.Context(), map[string]string{"gc.grace_period": "0s"})
	require.NoError(t, err)
	runCycle().requireProblem(409, "invalid_state")
	jobs, err := cluster.Admin.ListJobs(t.Context())
	require.NoError(t, err)
	require.Len(t, jobs, 1)
}
