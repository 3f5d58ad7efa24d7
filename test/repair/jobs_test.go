package repair

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const jobBlockCount = 2000

// startSlowJobCluster returns a cluster whose jobs read references slowly until their setting is reset.
func startSlowJobCluster(t *testing.T) *testcluster.Cluster {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Options{
		PartitionCount: 256, Settings: map[string]string{"gc.grace_period": "0s", "jobs.max_references_per_s": "30"},
	})
	namespace, commit := cluster.CreateNamespace(cluster.Admin, "films"), client.Commit{}
	for index := range jobBlockCount {
		attached := block.New(testcluster.GenerateContent(index, 32))
		commit.Blocks = append(commit.Blocks, attached)
		commit.Operations = append(commit.Operations, api.Operation{Op: api.OpPut, Path: fmt.Sprint(index), Blocks: []api.BlockClaim{{Ref: attached.Ref}}})
	}
	_, err := cluster.Admin.Commit(t.Context(), namespace, commit)
	require.NoError(t, err)
	cluster.WaitUntilHealthy()
	return cluster
}

func waitForJob(t *testing.T, cluster *testcluster.Cluster, kind string, condition func(api.Job) bool) (job api.Job) {
	testcluster.WaitUntil(t, "the "+kind+" job reaches the expected state", func() bool {
		jobs, _ := cluster.Admin.ListJobs(t.Context())
		index := slices.IndexFunc(jobs, func(candidate api.Job) bool { return candidate.Kind == kind && condition(candidate) })
		if index >= 0 {
			job = jobs[index]
		}
		return index >= 0
	})
	return job
}

func isPartlyDone(job api.Job) bool { return job.State == api.JobRunning && job.DonePartitions > 0 }

func TestJobsResumeFromTheirCheckpointsWithoutTheirCallerAndLeader(t *testing.T) {
	cluster := startSlowJobCluster(t)
	callerContext, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	go func() { _, _ = cluster.Admin.RunGC(callerContext, api.GCRequest{}) }()
	go func() { _, _ = cluster.Admin.RunFsck(callerContext, api.FsckRequest{}) }()
	before := []api.Job{waitForJob(t, cluster, "gc", isPartlyDone), waitForJob(t, cluster, "fsck", isPartlyDone)}
	interrupt()
	status, err := cluster.Admin.GetCluster(t.Context())
	require.NoError(t, err)
	require.NoError(t, cluster.FindNode(status.Groups[0].Leader).Kill())
	_, err = cluster.Admin.UpdateSettings(t.Context(), map[string]string{"jobs.max_references_per_s": ""})
	require.NoError(t, err)

	for _, started := range before {
		waitForJob(t, cluster, started.Kind, func(job api.Job) bool {
			require.GreaterOrEqual(t, job.DonePartitions, started.DonePartitions, "the %s job restarted", job.Kind)
			return job.State != api.JobRunning
		})
	}
	collected, err := cluster.Admin.GetJob(t.Context(), before[0].ID)
	require.NoError(t, err)
	require.Equal(t, api.JobSucceeded, collected.State, collected.Error)
	require.EqualValues(t, jobBlockCount, collected.GCReport.ReferencedBlocks)
	require.Equal(t, status.GCEpoch, collected.GCReport.Epoch, "a restarted cycle would have begun another epoch")
	require.Contains(t, cluster.RunCLI(cluster.AdminToken, "audit").Stdout, "gc.run")
	require.Regexp(t, fmt.Sprintf(`Checked blocks: +%d\nLost blocks: +0\n`, jobBlockCount), cluster.RunCLI(cluster.AdminToken, "job", "show", before[1].ID).Stdout)
}

func TestCancelledJobFailsItsCaller(t *testing.T) {
	cluster := startSlowJobCluster(t)
	errs := make(chan error, 1)
	go func() {
		_, err := cluster.Admin.RunGC(t.Context(), api.GCRequest{})
		errs <- err
	}()
	job := waitForJob(t, cluster, "gc", isPartlyDone)
	require.Zero(t, cluster.RunCLI(cluster.AdminToken, "job", "cancel", job.ID).ExitCode)
	require.ErrorContains(t, <-errs, "was cancelled")
	require.Regexp(t, job.ID+` +gc +cancelled`, cluster.RunCLI(cluster.AdminToken, "job", "list").Stdout)
	require.Equal(t, 1, cluster.RunCLI(cluster.AdminToken, "job", "cancel", "unknown").ExitCode)
}
