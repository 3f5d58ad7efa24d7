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
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
	"github.com/tessera-drive/tessera/internal/transport/route"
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

	f.requireShardRefusesHistory(cursor.HistoryID)
	cutOffGateway(shardVoters[0]) // The gateway reaches the control group only through the recovered shard's node.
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

// requireShardRefusesHistory sends the only shard the requests of a gateway whose map has oldHistoryID.
// A real gateway does that only until its account lease expires or any node relays the new map.
func (f *fixture) requireShardRefusesHistory(oldHistoryID string) {
	pool, err := f.NewPool()
	require.NoError(f.t, err)
	defer pool.Close()
	var addresses []string
	for _, member := range f.ListNodes(node.RoleMetadata) {
		addresses = append(addresses, member.Address)
	}
	router := route.New(pool, func(uint32) []string { return addresses })
	shards := shard.NewClient(pool, router, func() shard.Cluster { return shard.Cluster{ShardCount: 1, HistoryID: oldHistoryID} })
	ctx, cancel := context.WithTimeout(f.t.Context(), testcluster.Timeout)
	defer cancel()
	scope := shard.Scope{Namespace: f.namespace, User: "admin", HistoryID: oldHistoryID}
	_, err = shards.ReadJournal(ctx, scope, 1, 1, 1<<20)
	require.ErrorContains(f.t, err, "disagree on the history")
	_, err = shards.Commit(ctx, scope, shard.Commit{Operations: []api.Operation{{Op: api.OpMkdir, Path: "stale"}}})
	require.ErrorContains(f.t, err, "disagree on the history")
}
