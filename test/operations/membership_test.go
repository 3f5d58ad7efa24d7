package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/storage/segment"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func (f *fixture) addNode(role node.Role, domain string) *localcluster.Node {
	f.t.Helper()
	added, err := f.AddNode(f.t.Context(), role, domain)
	require.NoError(f.t, err)
	return added
}

// removeNode removes a node, waits for its process to exit and deletes its data.
func (f *fixture) removeNode(nodeID string) {
	f.t.Helper()
	f.runCommand("node", "remove", nodeID)
	testcluster.WaitUntil(f.t, nodeID+" exits", func() bool { return !f.FindNode(nodeID).IsRunning() })
	require.NoError(f.t, f.FindNode(nodeID).Wipe())
}

// destroyNode kills a node, deletes its data and waits until the failure is detected.
func (f *fixture) destroyNode(nodeID string) {
	f.t.Helper()
	require.NoError(f.t, f.FindNode(nodeID).Wipe())
	f.waitForCluster(nodeID+" is down", func(cluster api.Cluster) bool {
		return slices.ContainsFunc(cluster.Nodes, func(node api.Node) bool { return node.ID == nodeID && node.State != "up" })
	})
}

// listDomainsOnDisk returns the domains in whose segment files each block appears.
func (f *fixture) listDomainsOnDisk() map[block.Hash][]string {
	domains := make(map[block.Hash][]string)
	for _, storage := range f.ListNodes(node.RoleStorage) {
		paths, err := filepath.Glob(filepath.Join(storage.DataDirectory, segment.FileGlob))
		require.NoError(f.t, err)
		for _, path := range paths {
			file, err := os.Open(path)
			require.NoError(f.t, err)
			_, err = segment.ScanFile(file, 0, func(hash block.Hash, _ int64, _ int) {
				if !slices.Contains(domains[hash], storage.Domain) {
					domains[hash] = append(domains[hash], storage.Domain)
				}
			})
			require.NoError(f.t, err)
			require.NoError(f.t, file.Close())
		}
	}
	return domains
}

func TestCopiesOnDiskSpanThreeDomainsAfterRepeatedRebalancing(t *testing.T) {
	f := startFixture(t, localcluster.Options{StorageNodeCount: 6, DomainCount: 3})
	f.runUnderLoad(func() {
		for index := range 3 {
			f.addNode(node.RoleStorage, fmt.Sprintf("rack-%d", index))
			f.removeNode(fmt.Sprintf("storage-%d", index))
		}
		require.Zero(t, runJSONCommand[api.Node](f, "node", "drain", "storage-3", "--wait").AssignmentCount)
		f.requireRefusal(f.AdminToken, 1, "span 2 failure domains", "node", "drain", "storage-6")
		require.Positive(t, runJSONCommand[api.Node](f, "node", "drain", "storage-3", "--cancel").AssignmentCount)
		f.destroyNode("storage-4")
		f.removeNode("storage-4")
	})
	f.WaitUntilHealthy()
	require.NoError(t, localcluster.ForEachNode(f.ListNodes(node.RoleStorage), (*localcluster.Node).Kill))
	domains := f.listDomainsOnDisk()
	for index := range f.fileCount {
		require.Len(t, domains[block.Sum(testcluster.GenerateContent(index, fileSize))], 3, "file %d", index)
	}
}

func TestEveryMetadataNodeIsReplacedWithoutFailedSave(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.requireRefusal(f.AdminToken, 1, "add a node first", "node", "remove", "metadata-0")
	f.runUnderLoad(func() {
		for _, original := range f.ListNodes(node.RoleMetadata) {
			f.addNode(node.RoleMetadata, original.Domain)
			f.removeNode(original.ID)
		}
		f.WaitUntilHealthy()
	})
}

func TestDeadVoterIsReplacedAutomatically(t *testing.T) {
	f := startFixture(t, localcluster.Options{MetadataNodeCount: 4, Settings: map[string]string{"repair.out_delay": "2s"}})
	f.runUnderLoad(func() {
		deadID := runJSONCommand[api.Cluster](f, "cluster", "status").Groups[0].Voters[0]
		f.destroyNode(deadID)
		f.waitForCluster("every group has replaced "+deadID, func(cluster api.Cluster) bool {
			return cluster.Healthy && !slices.ContainsFunc(cluster.Groups, func(group api.Group) bool { return slices.Contains(group.Voters, deadID) })
		})
		f.destroyNode(runJSONCommand[api.Cluster](f, "cluster", "status").Groups[0].Voters[0])
	})
}

func TestGatewayIsAddedDrainedAndRemoved(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.requireRefusal(f.AdminToken, 1, "last gateway", "node", "remove", "gateway-0")
	f.requireRefusal(f.AdminToken, 1, "not in the cluster", "node", "remove", "gateway-1")
	f.addNode(node.RoleGateway, "")
	f.Admin = f.Connect(f.AdminToken)
	f.runUnderLoad(func() {
		f.runCommand("node", "drain", "gateway-0")
		testcluster.WaitUntil(t, "gateway-0 is not ready", func() bool {
			status, _ := f.readMonitoringEndpoint(f.FindNode("gateway-0"), "/readyz")
			return status == http.StatusServiceUnavailable
		})
		f.removeNode("gateway-0")
	})
}
