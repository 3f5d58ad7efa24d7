package chaos_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/bench/workload"
)

func TestRunMissesTheSLOIfADeadStorageNodeIsNotRepaired(t *testing.T) {
	small, err := workload.Load(workloadPath)
	require.NoError(t, err)
	small.Duration, small.Faults = 2, []workload.Fault{{At: 0.5, Action: workload.Kill, Role: "storage", Count: 1}}
	directory := t.TempDir()
	path, reportPath := filepath.Join(directory, "workload.json"), filepath.Join(directory, "report.json")
	require.NoError(t, atomicfile.WriteJSON(path, small))
	runBench(t, 0, "run", path, "--storage-nodes=5", "--metadata-nodes=3", "--shards=2", "--dir", directory, "--report", reportPath,
		"--set", "repair.out_delay=1h", "--repair-timeout=2s")
	outcome := readReport(t, reportPath)
	require.Contains(t, outcome.FormatSLO(), "not repaired")
	require.Zero(t, outcome.CheckedBlockCount)
}
