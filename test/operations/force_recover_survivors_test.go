package operations

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func (f *fixture) listDirectFlags(seeds ...*localcluster.Node) []string {
	var addresses []string
	for _, seed := range seeds {
		addresses = append(addresses, seed.Address)
	}
	return []string{"--seeds", strings.Join(addresses, ","), "--credentials", filepath.Dir(f.CAFile)}
}

// forceRecovery repeats the command after a refusal, which a node that starts or answers slowly causes.
func (f *fixture) forceRecovery(seeds ...*localcluster.Node) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, "force-recover succeeds", func() bool {
		result := f.RunCLI("", append([]string{"cluster", "force-recover", "--yes"}, f.listDirectFlags(seeds...)...)...)
		f.t.Log(result.Stdout, result.Stderr)
		return result.ExitCode == 0
	})
}

// requireRecoveryRefusal requires that every attempt fails, until one gives message as its reason.
func (f *fixture) requireRecoveryRefusal(message string, seeds ...*localcluster.Node) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, "force-recover prints "+message, func() bool {
		result := f.RunCLI("", append([]string{"cluster", "force-recover", "--yes"}, f.listDirectFlags(seeds...)...)...)
		require.NotZero(f.t, result.ExitCode, result.Stdout)
		return strings.Contains(result.Stderr, message)
	})
}

// startFixtureWithStaleVoter returns three stopped voters, of which stale lacks the last file.
func startFixtureWithStaleVoter(t *testing.T) (f *fixture, stale *localcluster.Node, current []*localcluster.Node) {
	f = startFixture(t, localcluster.Options{MetadataNodeCount: 3})
	voters := f.ListNodes(node.RoleMetadata)
	require.NoError(t, voters[0].Stop())
	require.NoError(t, f.saveNextFile())
	require.NoError(t, localcluster.ForEachNode(voters[1:], (*localcluster.Node).Kill))
	return f, voters[0], voters[1:]
}

func TestForceRecoverRefusesWhileASurvivorCannotShowItsReplicas(t *testing.T) {
	f, stale, current := startFixtureWithStaleVoter(t)
	logPath := filepath.Join(current[0].DataDirectory, "raft-0.log")
	require.NoError(t, os.Rename(logPath, logPath+".saved"))
	require.NoError(t, os.Mkdir(logPath, 0o700))
	require.NoError(t, stale.Start())
	require.NoError(t, current[0].Start())
	f.requireRecoveryRefusal("node metadata-1 is running, but cannot show its replicas", current[0])

	require.NoError(t, current[0].Pause())
	require.NoError(t, os.Remove(logPath))
	require.NoError(t, os.Rename(logPath+".saved", logPath))
	f.requireRecoveryRefusal("accept connections, but do not answer", stale)

	require.NoError(t, current[0].Resume())
	f.forceRecovery(stale)
	f.verifyFiles()
}

func TestReplicasAheadOfAForcedRecoveryAreKeptAndUsable(t *testing.T) {
	f, stale, current := startFixtureWithStaleVoter(t)
	require.NoError(t, stale.Start())
	f.forceRecovery(stale)
	f.StartNodes(current...)
	f.WaitUntilHealthy()
	f.waitForStatusText("metadata-1 keeps commits that a restore or forced recovery may have discarded")

	require.NoError(t, localcluster.ForEachNode(f.ListNodes(node.RoleMetadata), (*localcluster.Node).Kill))
	directories, err := filepath.Glob(filepath.Join(current[0].DataDirectory, "displaced-*"))
	require.NoError(t, err)
	for _, name := range []string{"state", "raft-0.log", "raft-1.log"} {
		require.NoError(t, os.RemoveAll(filepath.Join(current[0].DataDirectory, name)))
		require.NoError(t, os.Rename(filepath.Join(directories[0], name), filepath.Join(current[0].DataDirectory, name)))
	}
	require.NoError(t, current[0].Start())
	f.forceRecovery(current[0])
	f.verifyFiles()
}

func TestSavesResumeAfterASecondForcedRecoveryFromOtherReplicas(t *testing.T) {
	f, first, others := startFixtureWithStaleVoter(t)
	require.NoError(t, first.Start())
	f.forceRecovery(first)
	for index := range 20 {
		f.runCommand("cluster", "set", "repair.max_block_rate="+strconv.Itoa(8001+index))
	}
	require.NoError(t, first.Kill())
	require.NoError(t, first.Wipe())
	// With the empty node's answers the other two elect leaders, in the history from before the recovery.
	require.NoError(t, localcluster.ForEachNode(f.ListNodes(node.RoleMetadata), (*localcluster.Node).Start))
	f.forceRecovery(others...)
	require.NoError(t, f.saveNextFile())
	f.verifyFiles()
	direct := runJSONCommand[api.ForceRecoverResult](f, append([]string{"cluster", "force-recover", "--yes"}, f.listDirectFlags(others...)...)...)
	f.waitForCluster("the gateway has the new history", func(cluster api.Cluster) bool { return cluster.HistoryID == direct.HistoryID })
}
