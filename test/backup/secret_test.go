package backup_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/statemachine"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestBackupSignsNoUploadTokenBeforeOrAfterItsRestore(t *testing.T) {
	f, private := newFixture(t), block.New([]byte("private"))
	_, err := f.Admin.WriteFile(t.Context(), f.CreateNamespace(f.Admin, "private"), "file", 0, private.Data)
	require.NoError(t, err)
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
	content, err := os.ReadFile(f.backupPath)
	require.NoError(t, err)
	controlState := kv.NewMemory()
	_, err = backup.ReadFile(bytes.NewReader(content), func(chunk *backup.Chunk) error {
		if chunk.Group == control.GroupID {
			backup.StoreChunk(controlState, chunk)
		}
		return nil
	})
	require.NoError(t, err)
	backedUp, err := statemachine.ReadStoredMap(controlState)
	require.NoError(t, err)
	claim := api.BlockClaim{Ref: private.Ref, Token: backedUp.Secret.NewUploadTokenSigner("alice").SignRef(private.Ref)}
	requireRefusal := func() {
		_, err := f.alice.Apply(t.Context(), f.namespace, api.Operation{Op: api.OpPut, Path: "claimed", Blocks: []api.BlockClaim{claim}})
		require.Equal(t, api.CodeMissingBlocks, api.GetCode(err))
	}
	requireRefusal()

	f.emptyMetadataNodes()
	f.restoreCluster()
	requireRefusal()
	require.NoError(t, f.writeRevision(1))
}
