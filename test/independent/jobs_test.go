package independent

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

// keptJobCount is the number of ended jobs that docs/repair.md promises to keep.
const keptJobCount = 32

// probeJobs starts an fsck, interrupts the request, and follows the job. It must succeed without its caller,
// and it must find no lost block, because every fault leaves one copy.
func (w *workload) probeJobs(ctx context.Context, t *testing.T) {
	admin := w.cluster.newDevice(t, w.cluster.AdminToken)
	listJobs := func() []api.Job {
		var list api.JobList
		require.NoError(t, json.Unmarshal(admin.requireStatus(t, 200, "GET", "/v1/jobs", nil).body, &list))
		return list.Jobs
	}
	isFollowed, jobCount, blockCount := map[string]bool{}, 0, uint64(0)
	for round := 0; ctx.Err() == nil; round++ {
		admin.sendOnce(newRequest("POST", "/v1/fsck", object{"quick": round%2 == 0}), 2*retryInterval)
		for _, job := range listJobs() {
			if job.Kind != "fsck" || isFollowed[job.ID] {
				continue
			}
			isFollowed[job.ID] = true
			isEvicted := false
			// The timeout applies to each step, because the total depends on the stored bytes, the disk and the injected outages.
			for hasEnded := false; !hasEnded; hasEnded = isEvicted || job.State != api.JobRunning {
				waitUntil(t, "job "+job.ID+" advanced", func() bool {
					reply := admin.sendWithRetries(newRequest("GET", "/v1/jobs/"+job.ID, nil))
					if isEvicted = reply.status == 404; isEvicted {
						require.GreaterOrEqual(t, len(listJobs()), keptJobCount, "job %+v disappeared", job)
						return true
					}
					require.Equal(t, 200, reply.status, "%s", reply.body)
					previousCount := job.DonePartitions
					require.NoError(t, json.Unmarshal(reply.body, &job))
					require.GreaterOrEqual(t, job.DonePartitions, previousCount, "the progress of job %s decreased", job.ID)
					return job.State != api.JobRunning || job.DonePartitions > previousCount
				})
			}
			if !isEvicted {
				require.Equal(t, api.JobSucceeded, job.State, "%+v", job)
				require.Zero(t, job.FsckReport.LostBlocks, "at %s: %.3000s", w.getTime(), fmt.Sprintf("%+v", *job.FsckReport))
				jobCount, blockCount = jobCount+1, blockCount+job.FsckReport.CheckedBlocks
			}
		}
		time.Sleep(20 * *writeInterval)
	}
	t.Logf("%d fsck jobs checked %d blocks", jobCount, blockCount)
}
