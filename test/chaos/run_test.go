package chaos_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/bench/report"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func runBench(t *testing.T, expectedExitCode int, arguments ...string) testcluster.CommandResult {
	t.Helper()
	testcluster.BuildCommand(t, "tessera")
	result := testcluster.RunCommand(t, localcluster.NewChildCommand(t.Context(), testcluster.BuildCommand(t, "tessera-bench"), arguments...))
	require.Equal(t, expectedExitCode, result.ExitCode, result.Stdout+result.Stderr)
	return result
}

func readReport(t *testing.T, path string) (outcome report.Report) {
	t.Helper()
	require.NoError(t, atomicfile.ReadJSON(path, &outcome))
	return outcome
}

func TestRunReportsEveryMeasurementAndRemovesItsCluster(t *testing.T) {
	directory, profileDirectory, reportPath := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "report.json")
	runBench(t, 0, "run", workloadPath, "--workers=2", "--storage-nodes=5", "--metadata-nodes=3", "--shards=2",
		"--dir", directory, "--report", reportPath, "--profile-directory", profileDirectory)
	outcome := readReport(t, reportPath)
	require.Equal(t, 15, outcome.DeviceCount)
	require.Len(t, outcome.Timeline, 6)
	require.Len(t, outcome.Faults, 1)
	require.InDelta(t, 40, outcome.OfferedSavesPerSecond, 10)
	for name, value := range map[string]any{
		"acked": outcome.AckedSavesPerSecond, "visible": outcome.Visible.Count, "downloaded": outcome.Downloaded.Count,
		"offline": outcome.OfflineSave.Count, "read back": outcome.ReadBackCount, "checked on disk": outcome.CheckedBlockCount,
	} {
		require.Positive(t, value, name)
	}
	require.FileExists(t, filepath.Join(profileDirectory, "worker-1.cpu"))
	require.FileExists(t, filepath.Join(profileDirectory, "gateway-0.cpu"))
	remaining, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestRunFailsOnAViolation(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{Environment: []string{fault.DefectsVariable + "=" + string(fault.AcknowledgeTwoCopies)}})
	result := runBench(t, 1, "run", workloadPath, "--duration=500ms", "--cluster", filepath.Join(cluster.Directory, localcluster.ManifestFileName))
	require.Contains(t, result.Stdout, "VIOLATION P1")
}

func TestSeparatelyStartedWorkersMerge(t *testing.T) {
	cluster, directory := testcluster.Start(t, localcluster.Options{}), t.TempDir()
	paths := []string{filepath.Join(directory, "0.json"), filepath.Join(directory, "1.json")}
	for index, path := range paths {
		runBench(t, 0, "worker", workloadPath, "--duration=500ms", "--count=2", fmt.Sprint("--index=", index), "--result", path,
			fmt.Sprint("--start-at=", time.Now().Unix()), "--cluster", filepath.Join(cluster.Directory, localcluster.ManifestFileName))
	}
	require.Contains(t, runBench(t, 1, "merge", paths[0]).Stderr, "worker 1 of 2 is missing")
	reportPath := filepath.Join(directory, "report.json")
	runBench(t, 0, "merge", paths[0], paths[1], "--report", reportPath)
	require.Equal(t, 15, readReport(t, reportPath).DeviceCount)
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	require.Contains(t, runBench(t, 2, "run", workloadPath, "--scale=-1").Stderr, "--scale")
	require.Contains(t, runBench(t, 1, "chaos", "--defect=unknown").Stderr, `defect is "unknown"`)
	require.Contains(t, runBench(t, 1, "chaos", "--scenarios=unknown").Stderr, `scenario is "unknown"`)
}
