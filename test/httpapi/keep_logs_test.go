package httpapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestKeepLogsIsFalseUnlessStated(t *testing.T) {
	cluster, ctx := testcluster.Start(t, localcluster.Options{}), t.Context()
	namespace, err := cluster.Admin.GetNamespace(ctx, cluster.CreateNamespace(cluster.Admin, "films"))
	require.NoError(t, err)
	for _, path := range []string{"db", "db-journal"} {
		_, err := cluster.Admin.WriteFile(ctx, namespace.ID, path, 0, []byte(path))
		require.NoError(t, err)
	}
	_, err = cluster.Admin.Apply(ctx, namespace.ID, api.Operation{Op: api.OpDelete, Path: "db", BaseRevision: 1})
	require.NoError(t, err)
	// newPut gives target an mtime and new content that the namespace already has.
	newPut := func(target api.Operation) []api.Operation {
		name := client.NewIdempotencyKey()
		content := []byte("SQLite format 3\x00" + name)
		_, err := cluster.Admin.WriteFile(ctx, namespace.ID, name, 0, content)
		require.NoError(t, err)
		target.Op, target.Blocks, target.ModifiedTime = api.OpPut, []api.BlockClaim{{Ref: block.New(content).Ref}}, time.Now()
		return []api.Operation{target}
	}
	owner := newAdministrator(t, cluster)
	sendCommit := func(body object, target api.Operation) int {
		body["history_id"], body["operations"] = namespace.HistoryID, newPut(target)
		return owner.send("POST", "/v1/namespaces/"+namespace.ID.String()+"/commits", body).StatusCode
	}
	require.Equal(t, 412, sendCommit(object{}, api.Operation{Path: "db"}), "creation by path")
	require.Equal(t, 412, sendCommit(object{}, api.Operation{ParentID: api.RootID, Path: "db"}), "creation by parent_id")
	require.Equal(t, 200, sendCommit(object{"keep_logs": true}, api.Operation{ParentID: api.RootID, Path: "db"}), "creation with keep_logs")

	database, err := cluster.Admin.Stat(ctx, namespace.ID, client.Query{Path: "db"})
	require.NoError(t, err)
	edit := api.Operation{FileID: database.FileID, BaseRevision: database.Revision}
	assert.Equal(t, 412, sendCommit(object{}, api.Operation{ParentID: api.RootID, Path: "db", BaseRevision: database.Revision}), "edit with parent_id")
	assert.Equal(t, 412, sendCommit(object{"keep_logs": false}, edit), "keep_logs is false")
	_, err = cluster.Admin.Commit(ctx, namespace.ID, client.Commit{HistoryID: namespace.HistoryID, Operations: newPut(edit)})
	assert.Equal(t, api.CodeConflict, api.GetCode(err), "edit through the SDK")
	assert.Equal(t, 412, sendCommit(object{}, edit), "edit by file_id")
	assert.Equal(t, 200, sendCommit(object{"keep_logs": true}, edit), "edit with keep_logs")
	log, err := cluster.Admin.Stat(ctx, namespace.ID, client.Query{Path: "db-journal"})
	require.NoError(t, err)
	assert.Equal(t, api.Seq(2), log.Revision, "no commit may change the log")
}
