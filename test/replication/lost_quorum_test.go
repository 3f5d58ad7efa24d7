package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestForceRecoverIncludesRestartedSurvivor(t *testing.T) {
	f := startFixture(t, 5)
	f.killNodes(f.voters[2])
	f.saveFiles(3)
	f.killNodes(f.voters[:2]...)
	f.launchNodes(f.voters[2])
	f.waitForStatusText("wait for metadata-0, metadata-1\n")
	require.Contains(t, f.runCommand("cluster", "force-recover", "--yes"), "Recovered groups [0 1 2]")
	for _, group := range f.getStatus().Groups {
		require.NotEmpty(t, group.Leader)
	}
	f.requireSavesIntact()
}

func TestDestroyedNodeIsRemovedAfterWholeClusterRestart(t *testing.T) {
	f := startFixture(t, 5)
	f.saveFiles(3)
	historyID, destroyed := f.getStatus().HistoryID, f.voters[4]
	f.killNodes(f.Nodes...)
	for _, member := range f.Nodes {
		if member != destroyed {
			f.launchNodes(member)
		}
	}
	flags := f.buildDirectFlags(f.voters[1])
	f.waitForStatusText("tessera node remove metadata-4 --destroyed --yes", flags...)
	removeNode := func(arguments ...string) (exitCode int, message string) {
		result := f.RunCLI(f.AdminToken, append(append([]string{"node", "remove"}, arguments...), flags...)...)
		return result.ExitCode, result.Stderr
	}
	exitCode, message := removeNode(destroyed.ID, "--destroyed")
	require.Equal(t, 2, exitCode, message)
	exitCode, message = removeNode(f.voters[0].ID, "--destroyed", "--yes")
	require.Equal(t, 1, exitCode)
	require.Contains(t, message, "is running")

	exitCode, message = removeNode(destroyed.ID, "--destroyed", "--yes")
	require.Zero(t, exitCode, message)
	f.requireSavesIntact()
	status := f.getStatus()
	require.Equal(t, historyID, status.HistoryID)
	for _, node := range status.Nodes {
		require.True(t, node.ID != destroyed.ID || node.State == "removed", node.State)
	}
	f.waitForStatusText("missing_voter: 3 groups lack a voter since metadata-4 was removed")
	for _, group := range f.getStatus().Groups {
		require.NotContains(t, group.WaitingFor, destroyed.ID)
	}

	replacement, err := f.AddNode(t.Context(), destroyed.Role, destroyed.Domain)
	require.NoError(t, err)
	f.WaitUntilHealthy()
	require.Contains(t, f.getStatus().Groups[0].CurrentVoters, replacement.ID)
}

func TestDestroyedNodeIsRemovedOnlyOnceItIsTheLastMissingVoter(t *testing.T) {
	f := startFixture(t, 5)
	historyID := f.getStatus().HistoryID
	f.killNodes(f.voters[:2]...)
	f.saveFiles(3)
	f.killNodes(f.voters[2])
	f.launchNodes(f.voters[2])
	f.waitForStatusText("wait for metadata-0, metadata-1\n")
	refusal := f.RunCLI(f.AdminToken, "node", "remove", "metadata-0", "--destroyed", "--yes")
	require.Equal(t, 1, refusal.ExitCode, refusal.Stderr)
	require.Contains(t, refusal.Stderr, "force-recover")

	f.launchNodes(f.voters[1])
	f.waitForStatusText("tessera node remove metadata-0 --destroyed --yes")
	f.runCommand("node", "remove", "metadata-0", "--destroyed", "--yes")
	f.requireSavesIntact()
	require.Equal(t, historyID, f.getStatus().HistoryID)
}

func TestVotersRestartWithoutOneThatWasRemovedAsDestroyed(t *testing.T) {
	f := startFixture(t, 3)
	survivors, destroyed := f.voters[:2], f.voters[2]
	f.killNodes(destroyed)
	f.runCommand("node", "remove", destroyed.ID, "--destroyed", "--yes")
	f.saveFiles(3)
	f.killNodes(survivors...)
	f.StartNodes(survivors...)
	f.requireSavesIntact()
}

func TestGracefulStopRaisesNoAlarm(t *testing.T) {
	f := startFixture(t, 3)
	for _, voter := range f.voters {
		stopped := make(chan error, 1)
		go func(stopping *localcluster.Node) { stopped <- stopping.Stop() }(voter)
		for len(stopped) == 0 {
			status, err := f.Admin.GetCluster(t.Context())
			require.NoError(t, err)
			for _, alarm := range status.Alarms {
				require.NotEqualValues(t, "replica_fault", alarm.Kind, alarm.Message)
			}
		}
		require.NoError(t, <-stopped)
		f.StartNodes(voter)
		f.WaitUntilHealthy()
	}
}
