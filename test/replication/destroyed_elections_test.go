package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestDestroyedNodeIsRemovedAfterRepeatedElections(t *testing.T) {
	const electionPeriod = 18 * time.Second // It exceeds the down delay plus the timeout of a declaration.
	f := startFixture(t, 5)
	f.runCommand("cluster", "set", "control.down_delay=6s")
	restarted, destroyed := f.voters[3], f.voters[4]
	f.killNodes(destroyed)
	results := make(chan testcluster.CommandResult, 1)
	restartVoter := func() { // Its recovery causes an election.
		f.killNodes(restarted)
		f.StartNodes(restarted)
	}
	restartVoter()
	go func() {
		results <- f.RunCLI(f.AdminToken, append([]string{"node", "remove", destroyed.ID, "--destroyed", "--yes"}, f.buildDirectFlags(f.voters[0])...)...)
	}()
	for endTime := time.Now().Add(electionPeriod); time.Now().Before(endTime) && len(results) == 0; time.Sleep(time.Second) {
		restartVoter()
	}
	result := <-results
	require.Zero(t, result.ExitCode, result.Stderr)
}
