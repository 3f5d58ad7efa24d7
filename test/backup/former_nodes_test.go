package backup_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestRestoredClusterKnowsItsGatewaysAndCanRemoveLaterNodes(t *testing.T) {
	t.Parallel()
	f, ctx := newFixtureWithOptions(t, localcluster.Options{StorageNodeCount: 3, GatewayCount: 1}), t.Context()
	gateway, saved := f.ListNodes(node.RoleGateway)[0], f.requireRevision("file", 0, 1, 100)
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
	later, err := f.AddNode(ctx, node.RoleGateway, "")
	require.NoError(t, err)
	require.NoError(t, f.Kill())
	f.emptyMetadataNodes()
	f.runRestore(0, f.backupPath)

	require.NoError(t, f.ListNodes(node.RoleMetadata)[0].Kill())
	f.StartNodes(append(f.ListNodes(node.RoleStorage), gateway)...)
	f.requireReadable(f.alice.Client, saved)
	require.Contains(t, f.requireExitCode(1, f.AdminToken, "node", "remove", later.ID), "--force")
	f.requireExitCode(0, f.AdminToken, "node", "remove", later.ID, "--force")
	require.NoError(t, later.Start())
	testcluster.WaitUntil(t, "the gateway is refused", func() bool { return strings.Contains(later.ReadLogTail(20), "was removed") })
}
