package backup_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestAuditCursorOfALostEventMissesNothingAfterARestore(t *testing.T) {
	t.Parallel()
	f, ctx := newFixtureWithOptions(t, localcluster.Options{StorageNodeCount: 3, GatewayCount: 1}), t.Context()
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
	for index := range 5 {
		f.CreateDevice(fmt.Sprint("lost-", index), "laptop")
	}
	exported, err := f.Admin.ReadAudit(ctx, 0, 1)
	require.NoError(t, err)
	stopped := slices.Concat(f.ListNodes(node.RoleStorage), f.ListNodes(node.RoleGateway))
	require.NoError(t, localcluster.ForEachNode(stopped, (*localcluster.Node).Kill))
	f.emptyMetadataNodes()
	f.runRestore(0, f.backupPath)
	f.StartNodes(stopped...)

	page, err := f.Admin.ReadAudit(ctx, exported.LastSeq, 1)
	require.NoError(t, err)
	require.Len(t, page.Events, 1)
	require.Equal(t, "cluster.restore", page.Events[0].Action)
	require.Positive(t, page.PreviousSeq)
	require.Less(t, page.PreviousSeq, exported.LastSeq)
}
