package formats

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestUpgradeThatIsKilledRepeatedlyKeepsEveryRevision(t *testing.T) {
	fixture := filepath.Join("testdata", "version-1.zip")
	directory := extractFixture(t, fixture)
	var recorded recording
	require.NoError(t, atomicfile.ReadJSON(filepath.Join(directory, recordingName), &recorded))

	// The first start only yields the nodes' commands. Their data then returns to version 1.
	cluster := startCluster(t, directory, nil)
	require.NoError(t, localcluster.ForEachNode(cluster.Nodes, (*localcluster.Node).Kill))
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "nodes")))
	require.NoError(t, os.Rename(filepath.Join(extractFixture(t, fixture), "nodes"), filepath.Join(directory, "nodes")))

	for delay := 10 * time.Millisecond; delay < 2*time.Second; delay += delay / 2 {
		require.NoError(t, localcluster.ForEachNode(cluster.Nodes, (*localcluster.Node).Start))
		time.Sleep(delay)
		for _, member := range cluster.Nodes {
			require.True(t, member.IsRunning(), "%s exited within %v: %s", member.ID, delay, member.ReadLogTail(3))
		}
		require.NoError(t, localcluster.ForEachNode(cluster.Nodes, (*localcluster.Node).Kill))
	}
	cluster.StartNodes(cluster.Nodes...)
	cluster.WaitUntilHealthy()
	replayExchanges(t, cluster, slices.Concat(recorded.Revisions, recorded.Queries))
	runCLI(t, cluster, "fsck")
}
