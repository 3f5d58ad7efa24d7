package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestStagedPagesOfABackupAreNoLostBlocks(t *testing.T) {
	t.Parallel()
	f, staged := newFixture(t), block.New([]byte("an abandoned upload"))
	tokens, err := f.alice.UploadBlocks(t.Context(), f.namespace, []block.Block{staged})
	require.NoError(t, err)
	_, err = f.alice.StagePage(t.Context(), f.namespace, []api.BlockClaim{{Ref: staged.Ref, Token: tokens[0]}})
	require.NoError(t, err)
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
	// The only block vanishes, as in a GC cycle after the backup.
	require.NoError(t, localcluster.ForEachNode(f.ListNodes(node.RoleStorage), (*localcluster.Node).Kill))
	require.NoError(t, localcluster.ForEachNode(f.ListNodes(node.RoleStorage), (*localcluster.Node).Wipe))

	f.emptyMetadataNodes()
	f.restoreCluster()
	f.requireExitCode(0, f.AdminToken, "fsck")
}
