package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func (f *fixture) killNodes(nodes ...*localcluster.Node) {
	f.t.Helper()
	require.NoError(f.t, localcluster.ForEachNode(nodes, (*localcluster.Node).Kill))
}

func (f *fixture) restartNodes(nodes ...*localcluster.Node) {
	f.t.Helper()
	f.killNodes(nodes...)
	f.StartNodes(nodes...)
}

func TestReadsSurviveAnyTwoDeadStorageNodes(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.saveRevisions("a", 20)
	storageNodes := f.ListNodes(node.RoleStorage)
	for index, first := range storageNodes {
		for _, second := range storageNodes[index+1:] {
			f.killNodes(first, second)
			f.restartNodes(f.ListNodes(node.RoleGateway)...) // Empties the block cache.
			f.verifyRevisions()
			f.StartNodes(first, second)
		}
	}
}

func TestNoSaveIsAcknowledgedWithTwoLiveDomains(t *testing.T) {
	f := startFixture(t, localcluster.Options{StorageNodeCount: 6, DomainCount: 3})
	f.saveFile("before", 0, 100)
	domain := []*localcluster.Node{f.FindNode("storage-0"), f.FindNode("storage-3")}
	f.killNodes(domain...)
	for path, content := range map[string][]byte{"new": []byte("new content"), "duplicate": f.revisions[0].content} {
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		_, err := f.Admin.WriteFile(ctx, f.namespace, path, 0, content)
		cancel()
		require.Error(t, err, path)
	}
	require.EqualValues(t, 1, f.getSeq())
	f.StartNodes(domain...)
	f.saveFile("after", 0, 100)
	f.verifyRevisions()
}

func TestSavesContinueAfterTwoLeadersAndAGatewayDie(t *testing.T) {
	f := startFixture(t, localcluster.Options{MetadataNodeCount: 5, GatewayCount: 2, ShardCount: 1})
	for round := range 2 {
		f.saveRevisions(fmt.Sprint("before-", round), 3)
		var leader *localcluster.Node
		testcluster.WaitUntil(t, "the shard reports a live leader", func() bool {
			status, err := f.Admin.GetCluster(t.Context())
			require.NoError(t, err)
			leader = f.FindNode(status.Groups[1].Leader)
			return leader != nil && leader.IsRunning()
		})
		f.killNodes(leader)
	}
	for _, gateway := range f.ListNodes(node.RoleGateway) {
		f.killNodes(gateway)
		f.saveRevisions("without-"+gateway.ID, 3)
		f.StartNodes(gateway)
	}
	require.EqualValues(t, len(f.revisions), f.getSeq())
	f.verifyRevisions()
}

func TestEverythingSurvivesKillingAllProcesses(t *testing.T) {
	f := startFixture(t, localcluster.Options{MetadataNodeCount: 5})
	for round := range 2 {
		f.saveRevisions(fmt.Sprint("round-", round), 10)
		f.restartNodes(f.Nodes...)
		f.verifyRevisions()
	}
	require.EqualValues(t, len(f.revisions), f.getSeq())
	f.WaitUntilHealthy()
}
