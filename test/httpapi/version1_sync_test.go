package httpapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestVersion1SyncClientRecreatesADatabaseBesideItsJournal(t *testing.T) {
	cluster, ctx := testcluster.Start(t, localcluster.Options{}), t.Context()
	namespace, err := cluster.Admin.GetNamespace(ctx, cluster.CreateNamespace(cluster.Admin, "films"))
	require.NoError(t, err)
	for _, path := range []string{"db", "db-journal"} {
		_, err := cluster.Admin.WriteFile(ctx, namespace.ID, path, 0, []byte(path))
		require.NoError(t, err)
	}
	_, err = cluster.Admin.Apply(ctx, namespace.ID, api.Operation{Op: api.OpDelete, Path: "db", BaseRevision: 1})
	require.NoError(t, err)
	createDatabase := func(parentID api.FileID) error {
		attached := block.New([]byte("SQLite format 3\x00"))
		put := api.Operation{Op: api.OpPut, ParentID: parentID, Path: "db", Blocks: []api.BlockClaim{{Ref: attached.Ref}}}
		put.ModifiedTime = time.Now()
		_, err := cluster.Admin.Commit(ctx, namespace.ID, client.Commit{HistoryID: namespace.HistoryID, Blocks: []block.Block{attached}, Operations: []api.Operation{put}})
		return err
	}
	require.Equal(t, api.CodeConflict, api.GetCode(createDatabase(0)))
	require.NoError(t, createDatabase(api.RootID))
}
