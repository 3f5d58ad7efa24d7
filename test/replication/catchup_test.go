package replication

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/fault/powerloss"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
)

func listArchiveSegments(t *testing.T, voter *localcluster.Node) []string {
	paths, err := filepath.Glob(filepath.Join(voter.DataDirectory, multiraft.StateDirectory, multiraft.ArchiveDirectory, "*"))
	require.NoError(t, err)
	return paths
}

func TestVoterCatchesUpFromTheArchiveUnlessThatIsDamaged(t *testing.T) {
	f := startFixture(t, 3)
	absent, others := f.voters[0], f.voters[1:]
	// stayAway returns once the others' memory has lost the entries that absent lacks.
	stayAway := func() {
		require.NoError(t, absent.Kill())
		require.NoError(t, powerloss.RevertUnsyncedWrites(absent.DataDirectory, powerloss.GetLogPath(absent.GetFaultFile()), 0.5))
		for _, other := range others {
			for segmentCount := len(listArchiveSegments(t, other)) + 4; len(listArchiveSegments(t, other)) < segmentCount; {
				f.saveFiles(10)
			}
		}
	}
	countSnapshotsAfterReturn := func() float64 {
		f.StartNodes(absent)
		f.WaitUntilHealthy()
		return readMetric(t, absent, "tessera_raft_received_snapshots_total")
	}
	f.injectUnderLoad(func() {
		stayAway()
		require.Zero(t, countSnapshotsAfterReturn())
		require.Positive(t, readMetric(t, others[0], "tessera_raft_archive_read_entries_total")+readMetric(t, others[1], "tessera_raft_archive_read_entries_total"))

		stayAway()
		for _, other := range others {
			for _, path := range listArchiveSegments(t, other) {
				require.NoError(t, os.WriteFile(path, make([]byte, 1<<16), 0o600))
			}
		}
		require.Positive(t, countSnapshotsAfterReturn())
	})
	for _, voter := range f.voters {
		require.NotContains(t, voter.ReadLogTail(1000), hashAlarm)
		require.Zero(t, readMetric(t, voter, "tessera_raft_storage_failures_total"))
	}
}
