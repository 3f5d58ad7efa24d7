package operations

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestGatewayThatMissedAForcedRecoveryServesNoOldCursor(t *testing.T) {
	f := startFixture(t, localcluster.Options{GatewayCount: 2, StorageNodeCount: 3, MetadataNodeCount: 6, VoterCount: 3, ShardCount: 1, DomainCount: 3})
	status, gateway := runJSONCommand[api.Cluster](f, "cluster", "status"), f.ListNodes(node.RoleGateway)[1]
	controlVoters, shardVoters := status.Groups[0].Voters, status.Groups[1].Voters
	require.NotContains(t, controlVoters, shardVoters[0])
	cutOffGateway := func(reachableID string) {
		var conditions fault.Conditions
		for _, other := range f.Nodes {
			if other.ID != reachableID && other.Role != node.RoleStorage {
				conditions.BlockedAddresses = append(conditions.BlockedAddresses, other.Address)
			}
		}
		for _, other := range f.Nodes {
			if other == gateway {
				require.NoError(t, other.SetConditions(conditions))
			} else if other.ID == reachableID || other.Role == node.RoleStorage {
				require.NoError(t, other.SetConditions(fault.Conditions{}))
			} else {
				require.NoError(t, other.SetConditions(fault.Conditions{BlockedAddresses: []string{gateway.Address}}))
			}
		}
	}
	stale, cursor := f.Connect(f.AdminToken, f.Gateways[1]), api.Cursor{Namespace: f.namespace, Seq: 1, HistoryID: status.HistoryID}
	useOldHistory := func() (readError, commitError error) {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		readErrors := make(chan error)
		go func() {
			_, err := stale.ReadJournal(ctx, cursor, 1)
			readErrors <- err
		}()
		_, commitError = stale.Commit(ctx, f.namespace, client.Commit{HistoryID: cursor.HistoryID, Operations: []api.Operation{{Op: api.OpMkdir, Path: "stale"}}})
		return <-readErrors, commitError
	}
	_, err := stale.ReadJournal(t.Context(), cursor, 1)
	require.NoError(t, err)

	cutOffGateway("")
	for _, nodeID := range shardVoters[1:] {
		require.NoError(t, f.FindNode(nodeID).Kill())
	}
	flags := f.listDirectFlags(f.FindNode(controlVoters[0]))
	f.waitForStatusText("no leader")
	require.Contains(t, f.runCommand(append([]string{"cluster", "force-recover", "--yes", "--assume-stopped"}, flags...)...), "Recovered groups")
	require.NoError(t, f.saveNextFile())

	cutOffGateway(shardVoters[0]) // The gateway reaches the recovered shard, but not the control group.
	readError, commitError := useOldHistory()
	require.Error(t, readError)
	require.Error(t, commitError)
	require.NoError(t, localcluster.ForEachNode(f.Nodes, func(other *localcluster.Node) error { return other.SetConditions(fault.Conditions{}) }))
	testcluster.WaitUntil(t, "the gateway reports the new history", func() bool {
		readError, commitError := useOldHistory()
		require.Error(t, readError)
		require.Error(t, commitError)
		return api.GetCode(readError) == api.CodeHistoryMismatch && api.GetCode(commitError) == api.CodeHistoryMismatch
	})
	_, err = f.Admin.Stat(t.Context(), f.namespace, client.Query{Path: "stale"})
	require.Equal(t, api.CodeNotFound, api.GetCode(err))
}
