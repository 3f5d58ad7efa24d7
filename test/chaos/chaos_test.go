// Package chaos_test runs the load generator and the fault injector against real processes.
package chaos_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/bench/chaos"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/report"
	"github.com/tessera-drive/tessera/internal/bench/runner"
	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const workloadPath = "testdata/small.json"

func newChaosOptions(t *testing.T, duration workload.Seconds, scenarios ...string) chaos.Options {
	t.Helper()
	small, err := workload.Load(workloadPath)
	require.NoError(t, err)
	small.Duration = duration
	return chaos.Options{
		Workload: small, Scenarios: scenarios, RecoveryTimeout: testcluster.Timeout,
		Cluster: runner.ClusterOptions{Options: localcluster.Options{
			Executable: testcluster.BuildCommand(t, "tessera"), Directory: t.TempDir(),
			StorageNodeCount: 5, GatewayCount: 2, ShardCount: 2, PartitionCount: 16,
		}},
	}
}

func TestRandomFaultsBreakNoPromise(t *testing.T) {
	outcome, err := chaos.Run(t.Context(), newChaosOptions(t, 25))
	require.NoError(t, err)
	require.False(t, outcome.HasSafetyViolation(), "%s\nfaults: %+v", outcome.FormatText(), outcome.Faults)
	// P7 assumes spare CPU time, so the longest time for which this process had none is subtracted.
	t.Logf("slowest delivery %.0f ms; longest scheduling delay %.0f ms", outcome.MaxDeliveryDelayMilliseconds, outcome.SchedulingDelay.Max)
	delay := time.Duration(outcome.MaxDeliveryDelayMilliseconds-outcome.SchedulingDelay.Max) * time.Millisecond
	require.LessOrEqual(t, delay, history.MaxDeliveryDelay, outcome.FormatText())
	isSplit := func(event report.FaultEvent) bool { return event.Action == "split" }
	require.True(t, slices.ContainsFunc(outcome.Faults, isSplit))
	require.NotEmpty(t, slices.DeleteFunc(outcome.Faults, isSplit))
	require.Positive(t, outcome.ReadBackCount)
	require.Positive(t, outcome.CheckedBlockCount)
}

func TestDeliberateDefectIsDetected(t *testing.T) {
	for _, testCase := range []struct {
		defect   fault.Defect
		scenario string
		expected history.Promise
	}{
		{fault.SkipFsync, "power-loss", history.ThreeCopies},
		{fault.AcknowledgeTwoCopies, "delayed-commits", history.ThreeCopies},
		{fault.SkipBaseCheck, "delayed-commits", history.BaseCheck},
		{fault.SkipGCFence, "delayed-commits", history.ThreeCopies},
		{fault.SkipRestartRecovery, "stale-majority", history.DurableCommit},
		{fault.DropWatchEvent, "delayed-commits", history.TotalOrder},
	} {
		t.Run(string(testCase.defect), func(t *testing.T) {
			options := newChaosOptions(t, 3, testCase.scenario)
			options.Defect = testCase.defect
			if testCase.defect == fault.SkipRestartRecovery {
				options.RecoveryTimeout = time.Minute // After this defect the cluster never recovers, so the run waits for the whole timeout.
			}
			if testCase.defect == fault.SkipGCFence {
				if runtime.NumCPU() < 8 {
					t.Skip("a GC cycle must finish within 1.4 s, which needs 8 CPUs; test/repairsim detects this defect deterministically")
				}
				// This race needs a sweep within the delay, which can take several rounds. The run ends at the first violation.
				options.Workload.Duration, options.Workload.Groups[0].Bursts = workload.Seconds(testcluster.Timeout.Seconds()), nil
			}
			outcome, err := chaos.Run(t.Context(), options)
			require.NoError(t, err)
			require.Contains(t, outcome.Violations, string(testCase.expected), outcome.FormatText())
		})
	}
}
