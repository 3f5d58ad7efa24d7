package chaos_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/bench/workload"
)

func TestRunAuditsCopiesAfterACorruption(t *testing.T) {
	small, err := workload.Load(workloadPath)
	require.NoError(t, err)
	small.Duration, small.Faults = 2, []workload.Fault{{At: 0.5, Action: workload.Corrupt, Role: "storage", Count: 1, RecoverAfter: new(workload.Seconds(0.5))}}
	directory := t.TempDir()
	path, reportPath := filepath.Join(directory, "workload.json"), filepath.Join(directory, "report.json")
	require.NoError(t, atomicfile.WriteJSON(path, small))
	runBench(t, 0, "run", path, "--storage-nodes=5", "--metadata-nodes=3", "--shards=2", "--dir", directory, "--report", reportPath)
	require.Positive(t, readReport(t, reportPath).CheckedBlockCount)
}
