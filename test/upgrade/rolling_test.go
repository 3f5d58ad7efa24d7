// Package upgrade rolls a cluster of the previous release to this one and back.
package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// shardCount lets each of the three metadata nodes lead a shard.
	shardCount = 3
	blockSize  = 256
	ownerName  = "ana"
)

type fixture struct {
	*testcluster.Cluster
	t                               *testing.T
	previousRelease, currentRelease string
	pool                            *rpc.Pool
	owner                           testcluster.Device
	// namespaces has one element for each shard.
	namespaces []api.NamespaceID
	// saveMutex is locked exclusively to pause the continuous saves.
	saveMutex                                     sync.RWMutex
	roundCount, restartCount, ungatedRefusalCount int
	// previousVersion is the highest cluster version of previousRelease, and clusterVersion that of the running cluster.
	previousVersion, clusterVersion uint32
}

func startPreviousCluster(t *testing.T, previousRelease string, previousVersion uint32) *fixture {
	f := &fixture{
		t: t, previousRelease: previousRelease, currentRelease: testcluster.BuildReleaseCommand(t, "tessera"),
		previousVersion: previousVersion, clusterVersion: previousVersion,
	}
	f.Cluster = testcluster.Start(t, localcluster.Options{
		Executable: f.previousRelease, ClusterVersion: previousVersion, StorageNodeCount: 4, GatewayCount: 2, ShardCount: shardCount, PartitionCount: 16,
		Settings: map[string]string{"purge.enabled": "true", "block.size": fmt.Sprint(blockSize), "metadata.hash_interval": "1s"},
	})
	f.Executable = f.currentRelease
	var err error
	f.pool, err = f.NewPool()
	require.NoError(t, err)
	t.Cleanup(f.pool.Close)
	f.owner = f.CreateDevice(ownerName, "laptop")
	f.namespaces = f.createNamespaces("commands")
	f.WaitUntilHealthy()
	return f
}

// createNamespaces returns a new namespace of each shard.
func (f *fixture) createNamespaces(prefix string) []api.NamespaceID {
	namespaces := make([]api.NamespaceID, shardCount)
	for index := 0; slices.Contains(namespaces, 0); index++ {
		namespace := f.CreateNamespace(f.owner.Client, fmt.Sprint(prefix, "-", index))
		namespaces[uint64(namespace)%shardCount] = namespace
	}
	return namespaces
}

// restartNode follows step 3 of the procedure in docs/operators/deployment.md. Every second node is killed instead of stopped.
func (f *fixture) restartNode(member *localcluster.Node, release string) {
	f.restartCount++
	require.NoError(f.t, []func() error{member.Stop, member.Kill}[f.restartCount%2]())
	member.Command[0] = release
	f.StartNodes(member)
	f.WaitUntilHealthy()
}

// rollMetadataNodes runs every kind of command while the replicas have different releases.
func (f *fixture) rollMetadataNodes(release string) {
	members := f.ListNodes(node.RoleMetadata)
	for index, member := range members {
		f.restartNode(member, release)
		if index < len(members)-1 {
			f.runCommands(f.Gateways[index])
			f.sendUngatedCommands()
			f.runJobs()
		}
		if index == 0 { // The node receives snapshots from the other release.
			require.NoError(f.t, member.Wipe())
			f.StartNodes(member)
			f.WaitUntilHealthy()
			f.requireEqualReplicas()
		}
	}
}

func (f *fixture) rollNodes(role node.Role, release string) {
	for _, member := range f.ListNodes(role) {
		f.restartNode(member, release)
	}
}

// rollCluster replaces every node, and runs every kind of command while the gateways have different releases.
func (f *fixture) rollCluster(release string) {
	f.rollMetadataNodes(release)
	f.rollNodes(node.RoleStorage, release)
	gateways := f.ListNodes(node.RoleGateway)
	f.restartNode(gateways[0], release)
	for _, url := range f.Gateways {
		f.runCommands(url)
	}
	f.restartNode(gateways[1], release)
}

// sendUngatedCommands sends a field of the next cluster version straight to the leader of each shard, as a gateway with a bug would.
// A leader of this release refuses it. One of the previous release commits it, and then every replica must ignore the field.
func (f *fixture) sendUngatedCommands() {
	const methodExecute rpc.Method = 300
	for shard, namespace := range f.namespaces {
		file, err := f.owner.WriteFile(f.t.Context(), namespace, fmt.Sprint("ungated-", f.roundCount), 0, nil)
		require.NoError(f.t, err)
		command := &journalpb.Command{Namespace: uint64(namespace), User: ownerName, IdempotencyId: fmt.Appendf(nil, "%016d", f.roundCount)}
		switch fileID, revision := uint64(file.FileID), uint64(file.Revision); f.clusterVersion + 1 {
		case 4:
			mark := &journalpb.Operation{Op: string(api.OpPut), FileId: fileID, BaseRevision: revision, SupersededRevision: revision}
			command.Action = &journalpb.Command_Commit{Commit: &journalpb.Commit{Operations: []*journalpb.Operation{mark}}}
		case 5:
			command.Action = &journalpb.Command_Webdav{Webdav: &journalpb.WebDAVCommand{FileId: fileID, FailedUploadRevision: revision}}
		default:
			require.Fail(f.t, "no command has a field of the next version", "cluster version %d", f.clusterVersion)
		}
		encoded, err := command.MarshalVT()
		require.NoError(f.t, err)
		for _, member := range f.ListNodes(node.RoleMetadata) {
			var result journalpb.Result
			err := f.pool.Call(f.t.Context(), member.Address, methodExecute, &shardpb.ExecuteRequest{Group: uint32(shard) + 1, Namespace: uint64(namespace), Command: encoded}, &result)
			if member.Command[0] == f.previousRelease {
				require.Nil(f.t, result.Refusal) // The error of a follower is NotLeader.
			} else if rpc.GetCode(err) != rpc.Unavailable {
				require.NoError(f.t, err)
				require.EqualValues(f.t, api.CodeUpgradePending, result.Refusal.GetCode())
				f.ungatedRefusalCount++
			}
		}
	}
}

// startNewHistory runs a forced recovery that loses nothing. Gateways then repeat the revocations of earlier histories.
func (f *fixture) startNewHistory() {
	_, err := f.Admin.ForceRecover(f.t.Context(), api.ForceRecoverRequest{AcceptDataLoss: true, Force: true})
	require.NoError(f.t, err)
	f.WaitUntilHealthy()
	require.NoError(f.t, f.Admin.ResumeGC(f.t.Context()))
}

// requireMarkers checks the format version of every data directory.
func (f *fixture) requireMarkers(version uint32) {
	for _, member := range f.Nodes {
		paths, err := filepath.Glob(filepath.Join(member.DataDirectory, "identity+*"))
		require.NoError(f.t, err)
		require.Len(f.t, paths, 1)
		require.Contains(f.t, paths[0], fmt.Sprintf("identity+%d+", version))
	}
}

// finalizeUpgrade kills the control leader during a first attempt, and repeats the command as the manual says.
func (f *fixture) finalizeUpgrade() {
	status, err := f.Admin.GetCluster(f.t.Context())
	require.NoError(f.t, err)
	interrupted := f.NewCommand(f.AdminToken, "cluster", "finalize")
	require.NoError(f.t, interrupted.Start())
	testcluster.WaitUntil(f.t, "a data directory is raised", func() bool {
		paths, _ := filepath.Glob(filepath.Join(f.Directory, "nodes", "*", fmt.Sprintf("identity+%d+*", api.LatestClusterVersion)))
		return len(paths) > 0
	})
	for _, nodeID := range []string{status.Groups[0].Leader, "storage-0"} {
		require.NoError(f.t, f.FindNode(nodeID).Kill())
	}
	f.StartNodes(f.FindNode(status.Groups[0].Leader), f.FindNode("storage-0"))
	f.WaitUntilHealthy()
	_ = interrupted.Wait() // The kills may or may not have preceded its end.

	result := f.RunCLI(f.AdminToken, "cluster", "finalize", "--json")
	require.Zero(f.t, result.ExitCode, result.Stderr)
	var version api.ClusterVersionStatus
	require.NoError(f.t, json.Unmarshal([]byte(result.Stdout), &version))
	require.EqualValues(f.t, api.LatestClusterVersion, version.Current)
	require.Contains(f.t, f.RunCLI(f.AdminToken, "audit").Stdout, "cluster.finalize")
	f.clusterVersion = version.Current
}

// requirePreviousReleaseExits starts member with the previous release, and then again with this one.
func (f *fixture) requirePreviousReleaseExits(member *localcluster.Node, expectedMessage string) {
	result := testcluster.RunCommand(f.t, f.newPreviousCommand("", member.Command[1:]...))
	require.Equal(f.t, 1, result.ExitCode)
	require.Contains(f.t, result.Stderr, expectedMessage)
	f.StartNodes(member)
	f.WaitUntilHealthy()
}

func TestClusterRollsForwardBackAndForwardUnderLoad(t *testing.T) {
	t.Parallel()
	startPreviousCluster(t, testcluster.BuildPreviousRelease(t), api.LatestClusterVersion-1).rollForwardBackAndForward()
}

func TestClusterOfTheBaseVersionRollsForwardBackAndForwardUnderLoad(t *testing.T) {
	t.Parallel()
	startPreviousCluster(t, testcluster.BuildBaseRelease(t), api.BaseClusterVersion).rollForwardBackAndForward()
}

func (f *fixture) rollForwardBackAndForward() {
	t := f.t
	stopAndCheckSaves, exchangeFiles := f.startSaves(), f.startPreviousClients()
	f.runCommands(f.Gateways[0])
	f.startNewHistory()
	require.Contains(t, f.RunCLI(f.AdminToken, "cluster", "finalize").Stderr, "upgrade every node")

	f.rollCluster(f.currentRelease)
	require.Contains(t, f.RunCLI(f.AdminToken, "cluster", "status").Stdout, "wait for `tessera cluster finalize`")
	f.runJobs()
	exchangeFiles()
	f.requireMarkers(f.previousVersion)

	f.rollCluster(f.previousRelease)
	f.runJobs()
	exchangeFiles()

	// This time the gateways come first, so that they meet leaders of the previous release.
	f.rollNodes(node.RoleGateway, f.currentRelease)
	f.startNewHistory()
	f.runCommands(f.Gateways[0])
	f.rollMetadataNodes(f.currentRelease)
	f.startNewHistory()
	require.Contains(t, f.RunCLI(f.AdminToken, "cluster", "finalize").Stderr, "storage-0, storage-1, storage-2, storage-3")
	f.rollNodes(node.RoleStorage, f.currentRelease)
	f.requireMarkers(f.previousVersion)
	require.NotZero(t, f.ungatedRefusalCount)

	f.finalizeUpgrade()
	f.requireMarkers(api.LatestClusterVersion)
	f.runCommands(f.Gateways[1])
	for _, nodeID := range []string{"metadata-0", "storage-1"} {
		require.NoError(t, f.FindNode(nodeID).Kill())
		f.requirePreviousReleaseExits(f.FindNode(nodeID), fmt.Sprint("this release reads up to version ", f.previousVersion))
	}
	gateway := f.FindNode("gateway-0")
	require.NoError(t, gateway.Wipe())
	require.NoError(t, os.Mkdir(gateway.DataDirectory, 0o700))
	f.requirePreviousReleaseExits(gateway, fmt.Sprint("the cluster was finalized at version ", api.LatestClusterVersion))
	f.runJobs()
	exchangeFiles()
	stopAndCheckSaves()
}
