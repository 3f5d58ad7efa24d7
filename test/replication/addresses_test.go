package replication

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	metadata "github.com/tessera-drive/tessera/internal/metadata/server"
)

func (f *fixture) allocateAddress() string {
	address, err := f.Ports.AllocateAddress()
	require.NoError(f.t, err)
	return address
}

// moveNodes gives nodes new addresses, from their next start on.
func (f *fixture) moveNodes(nodes ...*localcluster.Node) {
	for _, member := range nodes {
		member.Address = f.allocateAddress()
		setFlag(member, "--listen", member.Address)
	}
}

// setSeeds applies to each node's next start.
func (f *fixture) setSeeds(seeds ...*localcluster.Node) {
	var addresses []string
	for _, seed := range seeds {
		addresses = append(addresses, seed.Address)
	}
	for _, member := range f.Nodes {
		setFlag(member, "--seeds", strings.Join(addresses, ","))
	}
}

func TestVotersKeepTheHistoryAtNewAddresses(t *testing.T) {
	f := startFixture(t, 5)
	f.saveFiles(3)
	historyID := f.getStatus().HistoryID
	restartCluster := func() {
		f.killNodes(f.Nodes...)
		f.StartNodes(f.Nodes...)
		f.WaitUntilHealthy()
		f.requireSavesIntact()
	}
	for _, voter := range f.voters[:3] { // one by one
		f.killNodes(voter)
		f.moveNodes(voter)
		f.setSeeds(f.voters...)
		f.StartNodes(voter)
		f.WaitUntilHealthy()
	}
	restartCluster()

	f.killNodes(f.voters...) // all together, with one seed, and one of them empty
	f.moveNodes(f.voters...)
	f.setSeeds(f.voters[1])
	require.NoError(t, f.voters[4].Wipe())
	restartCluster()
	require.Equal(t, historyID, f.getStatus().HistoryID)
}

func TestRunningGatewayFollowsVotersThatMoveTogether(t *testing.T) {
	f := startFixture(t, 5)
	f.killNodes(f.voters[:4]...)
	f.moveNodes(f.voters[:4]...)
	f.setSeeds(f.voters...)
	f.launchNodes(f.voters[:4]...)
	f.requireSavesIntact()
	f.WaitUntilHealthy()
}

// The seed's new address stands for a DNS name that follows its node.
func TestRunningNodesFindMovedVotersThroughTheirSeeds(t *testing.T) {
	f := startFixture(t, 3)
	previousSeed := &localcluster.Node{Address: f.voters[0].Address}
	f.moveNodes(f.voters...)
	f.setSeeds(previousSeed, f.voters[0])
	others := slices.Concat(f.ListNodes(node.RoleStorage), f.ListNodes(node.RoleGateway))
	f.killNodes(others...)
	f.StartNodes(others...)
	f.killNodes(f.voters...)
	f.launchNodes(f.voters...)
	f.WaitUntilHealthy()
	f.requireSavesIntact()
}

func TestSeedWithoutControlReplicaSuffices(t *testing.T) {
	f := startFixture(t, 10)
	controlVoters := f.getStatus().Groups[0].Voters
	f.setSeeds(f.voters[slices.IndexFunc(f.voters, func(member *localcluster.Node) bool { return !slices.Contains(controlVoters, member.ID) })])
	f.killNodes(f.Nodes...)
	f.StartNodes(f.Nodes...)
	f.WaitUntilHealthy()
	f.requireSavesIntact()

	// A new cluster on the same nodes has the same control voters.
	require.NoError(t, localcluster.ForEachNode(f.Nodes, (*localcluster.Node).Wipe))
	f.launchNodes(f.Nodes...)
	spec := metadata.BootstrapSpec{ShardCount: 2, PartitionCount: 16, AdministratorToken: f.AdminToken}
	for _, member := range f.voters {
		spec.Nodes = append(spec.Nodes, metadata.BootstrapNode{ID: member.ID, Address: member.Address, Domain: member.Domain})
	}
	pool, err := f.NewPool()
	require.NoError(t, err)
	defer pool.Close()
	require.NoError(t, metadata.Bootstrap(t.Context(), pool, spec))
	f.WaitUntilHealthy()
	require.Equal(t, controlVoters, f.getStatus().Groups[0].Voters)
}

// cloneNode copies the disk of original, which it restarts for that. The copy is not started.
func (f *fixture) cloneNode(original *localcluster.Node) *localcluster.Node {
	f.killNodes(original)
	directory := f.t.TempDir()
	clone := &localcluster.Node{
		ID: original.ID, Role: original.Role, Command: original.Command, MonitoringAddress: f.allocateAddress(),
		DataDirectory: filepath.Join(directory, "data"), LogFile: filepath.Join(directory, "clone.log"),
	}
	require.NoError(f.t, os.CopyFS(clone.DataDirectory, os.DirFS(original.DataDirectory)))
	setFlag(clone, "--data-directory", clone.DataDirectory)
	setFlag(clone, "--monitoring-listen", clone.MonitoringAddress)
	f.moveNodes(clone)
	f.t.Cleanup(func() {
		f.killNodes(clone)
		require.NotContains(f.t, clone.ReadLogTail(1000), "panic: ")
	})
	f.StartNodes(original)
	f.WaitUntilHealthy()
	return clone
}

func (f *fixture) waitForDuplicateAlarm(admitted, refused *localcluster.Node) {
	f.waitForStatus("an alarm names both processes", func(status api.Cluster) bool {
		require.True(f.t, admitted.IsRunning(), admitted.ReadLogTail(30))
		return slices.ContainsFunc(status.Alarms, func(alarm api.Alarm) bool {
			return strings.Contains(alarm.Message, admitted.Address+" is in use") && strings.Contains(alarm.Message, refused.Address+" is refused")
		})
	})
}

func TestCopyOfRunningNodeIsRefused(t *testing.T) {
	f := startFixture(t, 5)
	original := f.voters[4]
	clone := f.cloneNode(original)
	f.injectUnderLoad(func() {
		f.launchNodes(clone)
		f.waitForDuplicateAlarm(original, clone)
		f.saveFiles(10)
		require.Equal(t, original.Address, findNodeStatus(f.getStatus(), original.ID).Address)
		f.killNodes(clone)
	})
}

func TestPausedNodeIsRefusedAfterItsCopyReplacedIt(t *testing.T) {
	f := startFixture(t, 5)
	original := f.voters[4]
	clone := f.cloneNode(original)
	f.injectUnderLoad(func() {
		require.NoError(t, original.Pause())
		f.StartNodes(clone)
		f.WaitUntilHealthy()
		require.NoError(t, original.Resume())
		f.waitForDuplicateAlarm(clone, original)
		f.saveFiles(10)
		f.killNodes(clone) // the original recovers what the copy acknowledged
	})
}

func TestWrongDomainIsCorrectedByRestart(t *testing.T) {
	f := startFixture(t, 5)
	f.injectUnderLoad(func() {
		for _, member := range []*localcluster.Node{f.voters[0], f.ListNodes(node.RoleStorage)[0]} {
			f.killNodes(member)
			setFlag(member, "--domain", "corrected")
			f.StartNodes(member)
			require.Equal(t, "corrected", findNodeStatus(f.getStatus(), member.ID).Domain)
		}
	})
}
